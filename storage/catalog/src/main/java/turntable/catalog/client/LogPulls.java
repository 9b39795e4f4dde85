package turntable.catalog.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.net.Deadline;

/** Fetches the logs that many nodes ask for in one request, and each different one only once. */
final class LogPulls {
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

  LogPulls(LeaderLink link, Duration slot) {
    this.link = link;
    batcher =
        new Batcher<>(
            link,
            MAX_IN_FLIGHT,
            slot,
            new Batcher.Exchange<>() {
              @Override
              public CompletableFuture<Reply> send(List<Request.ReadLog> batch) {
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
  CompletableFuture<Reply> pull(Request.ReadLog pull, Deadline deadline) {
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
    return link.attempt(
            link.view(), new Request.ReadLogs(distinct), link.scheduler().after(MAX_WAIT))
        .thenApply(reply ->
            reply instanceof Reply.Logs(List<Reply> logs)
                ? new Reply.Logs(
                    batch.stream()
                        .map(pull -> logs.get(Objects.requireNonNull(places.get(Tail.of(pull)))))
                        .toList())
                : reply);
  }

  void expire() {
    batcher.expire();
  }
}
