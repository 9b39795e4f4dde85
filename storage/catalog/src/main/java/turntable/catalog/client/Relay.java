package turntable.catalog.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.catalog.state.Command;
import turntable.net.Deadline;
import turntable.net.RpcException;

/**
 * Passes other nodes' requests on to the leader, merging those that wait together. It never keeps a
 * read point: each comes from a round that began after the request arrived here, and so after the
 * statement did. It holds nothing that a node would miss, so a node may change relays at any time.
 */
public final class Relay {

  /** As long as the node itself waits before it sends again. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(4);

  private final LeaderLink link;
  private final Heartbeats heartbeats;
  private final ReadPoints readPoints;
  private final CommandStream commands;
  private final LogPulls logs;
  private final EntryPulls entries;

  /** Starts serving. */
  public Relay(LeaderLink link, Heartbeats heartbeats) {
    this.link = link;
    this.heartbeats = heartbeats;
    readPoints = new ReadPoints(link);
    commands = new CommandStream(link);
    logs = new LogPulls(link);
    entries = new EntryPulls(link);
    link.transport()
        .serve(
            Protocol.REACHES_LEADER,
            _ -> whileDirect(() -> CompletableFuture.completedFuture(heartbeats.isInTouch())));
    link.transport()
        .serve(
            Protocol.RELAY,
            request -> whileDirect(() -> pass(request, link.scheduler().after(MAX_WAIT))));
  }

  /** A relay that needs a relay itself turns nodes away, so that requests cannot go in circles. */
  private <T> CompletableFuture<T> whileDirect(Supplier<CompletableFuture<T>> answer) {
    return link.view().relay() == null && !link.isClosed()
        ? answer.get()
        : CompletableFuture.failedFuture(
            new RpcException(RpcException.Reason.NOT_SENT, "this node cannot relay now"));
  }

  private CompletableFuture<Reply> pass(Request request, Deadline deadline) {
    return switch (request) {
      case Request.Heads(long[] ids) ->
          readPoints.of(ids, deadline).thenApply(point -> confirmed(only(ids, point)));
      case Request.AllHeads _ -> readPoints.ofAll(deadline).thenApply(this::confirmed);
      case Request.Submit submit when !link.witness().accountsFor(submit.seen()) ->
          CompletableFuture.completedFuture(new Reply.Unavailable());
      case Request.Submit submit -> submit(submit, deadline);
      case Request.Heartbeat heartbeat ->
          CompletableFuture.completedFuture(heartbeats.carry(heartbeat));
      case Request.Account _ -> link.attempt(link.view(), request, deadline);
      case Request.ReadLog pull -> logs.pull(pull, deadline);
      case Request.EntriesSince _, Request.EntryPage _ -> entries.pull(request, deadline);
      case Request.ReadLogs _,
          Request.FindEntry _,
          Request.PositionBefore _,
          Request.FormerEntries _,
          Request.FormerLog _,
          Request.Export _,
          Request.ExportedChunk _,
          Request.ReadBatches _,
          Request.LargestTails _,
          Request.OldestOpen _,
          Request.OneWriter _,
          Request.ReadZoneRules _,
          Request.ReadAnnouncements _,
          Request.Describe _,
          Request.ChangeMembers _,
          Request.AcceptLoss _ ->
          link.ask(request, deadline);
    };
  }

  private Reply confirmed(ReadPoint point) {
    return new Reply.Confirmable(
        0, List.of(), point, link.edition().newest(), link.witness().current().orElse(null));
  }

  private static ReadPoint only(long[] ids, ReadPoint merged) {
    return ReadPoint.of(
        merged.position(),
        merged.definitionsAt(),
        ids,
        merged.tables()::get,
        merged::locksOf,
        merged::lineageSince,
        question -> merged.keys().getOrDefault(question, Long.MAX_VALUE));
  }

  private CompletableFuture<Reply> submit(Request.Submit submit, Deadline deadline) {
    List<Command> batch = submit.commands().list();
    List<CompletableFuture<Command.Result>> results = new ArrayList<>(batch.size());
    for (int i = 0; i < batch.size(); i++) {
      results.add(
          commands.submit(batch.get(i), submit.notices().getOrDefault(i, List.of()), deadline));
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ ->
            new Reply.Results(
                results.stream().map(CompletableFuture::join).toList(),
                link.witness().current().orElse(null)));
  }

  /** Fails the requests whose deadlines have passed. */
  public void expire() {
    readPoints.expire();
    commands.expire();
    logs.expire();
  }
}
