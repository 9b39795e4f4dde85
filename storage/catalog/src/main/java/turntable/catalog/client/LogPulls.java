package turntable.catalog.client;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.net.Address;
import turntable.net.Deadline;

/**
 * Fetches the logs that many callers ask for in one request, and each different one only once. Any
 * member that has applied the position can answer. A follower hears of a commit with the next
 * entry, so it is asked while commits come quickly, which is also when the leader needs the relief.
 */
public final class LogPulls {
  /** How long the leader is asked after a follower was behind. */
  private static final Duration REST = Duration.ofMillis(200);

  private static final Duration FOLLOWER_WAIT = Duration.ofMillis(50);

  private static final int MAX_IN_FLIGHT = 2;
  private static final long PULL_WEIGHT = 1 << 10;
  private static final Duration MAX_WAIT = Duration.ofSeconds(10);

  private record Tail(long tableId, long afterVersion) {
    static Tail of(Request.ReadLog pull) {
      return new Tail(pull.tableId(), pull.afterVersion());
    }
  }

  private final LeaderLink link;
  private final Batcher<Request.ReadLog, Reply> batcher;

  private volatile Deadline followersRestUntil;
  private volatile int follower;

  public LogPulls(LeaderLink link) {
    this.link = link;
    follower = Long.hashCode(HashCommon.murmurHash3(link.scheduler().nanoTime()));
    followersRestUntil = link.scheduler().after(Duration.ZERO);
    batcher =
        new Batcher<>(
            link,
            MAX_IN_FLIGHT,
            new Batcher.Exchange<>() {
              @Override
              public CompletableFuture<Reply> send(List<Request.ReadLog> batch, boolean last) {
                return fetch(batch);
              }

              @Override
              public Reply result(Reply reply, int index) {
                return ((Reply.Logs) reply).logs().get(index);
              }

              @Override
              public long weight(Request.ReadLog pull) {
                return PULL_WEIGHT;
              }
            });
  }

  /** A log that did not fit the batch's reply is asked for by itself. */
  public CompletableFuture<Reply> pull(Request.ReadLog pull, Deadline deadline) {

    return batcher
        .add(pull, deadline)
        .thenCompose(reply ->
            reply instanceof Reply.Unavailable
                ? link.ask(pull, deadline)
                : CompletableFuture.completedFuture(reply));
  }

  private CompletableFuture<Reply> fetch(List<Request.ReadLog> batch) {
    long minPosition = batch.stream().mapToLong(Request.ReadLog::minPosition).max().orElse(0);
    Map<Tail, Integer> places = new HashMap<>();
    List<Request.ReadLog> distinct = new ArrayList<>();
    for (Request.ReadLog pull : batch) {
      if (places.putIfAbsent(Tail.of(pull), distinct.size()) == null) {
        distinct.add(new Request.ReadLog(pull.tableId(), pull.afterVersion(), minPosition));
      }
    }
    return ask(new Request.ReadLogs(minPosition, distinct))
        .thenApply(reply ->
            reply instanceof Reply.Logs(List<Reply> logs)
                ? new Reply.Logs(
                    batch.stream()
                        .map(pull -> logs.get(Objects.requireNonNull(places.get(Tail.of(pull)))))
                        .toList())
                : reply);
  }

  private CompletableFuture<Reply> ask(Request.ReadLogs request) {
    LeaderLink.View view = link.view();
    List<Address> followers =
        view.members().stream().filter(member -> !member.equals(view.leader())).toList();
    // Upkeep asks for all of a tail or none of it, and needs the newest checkpoint.
    boolean catchesUp =
        request.pulls().stream()
            .allMatch(pull -> pull.afterVersion() > 0 && pull.afterVersion() < Long.MAX_VALUE);
    if (!catchesUp
        || followers.isEmpty()
        || view.relay() != null
        || !link.scheduler().passed(followersRestUntil)) {
      return askLeader(request);
    }
    int turn = follower;
    return link.transport()
        .call(
            followers.get(Math.floorMod(turn, followers.size())),
            Protocol.ASK,
            request,
            link.scheduler().after(FOLLOWER_WAIT))
        .exceptionally(_ -> new Reply.Unavailable())
        .thenCompose(reply -> {
          if (!(reply instanceof Reply.Unavailable)) {
            return CompletableFuture.completedFuture(reply);
          }
          follower = turn + 1;
          followersRestUntil = link.scheduler().after(REST);
          return askLeader(request);
        });
  }

  private CompletableFuture<Reply> askLeader(Request request) {
    return link.attempt(link.view(), request, link.scheduler().after(MAX_WAIT));
  }

  public void expire() {
    batcher.expire();
  }
}
