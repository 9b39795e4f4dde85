package turntable.catalog.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import turntable.catalog.api.Notice;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.Sighting;
import turntable.catalog.api.TableLog;
import turntable.catalog.host.Scheduler;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.catalog.raft.Replica;
import turntable.catalog.state.CatalogState;
import turntable.catalog.state.Command;
import turntable.catalog.state.StateChunk;
import turntable.net.RpcException;
import turntable.net.Transport;

/** Answers clients from a replica. */
public final class CatalogService {
  private static final Reply UNAVAILABLE = new Reply.Unavailable();

  /** Beyond this, a few long tails would hold up the many short ones in a relay's batch. */
  private static final long MAX_MERGED_TAIL_BYTES = 1 << 20;

  /** Updates over a longer stretch of the log may be too many to gather on a network thread. */
  private static final long FEW_POSITIONS = 4_096;

  /** Encoding or decoding this many takes under a millisecond. */
  private static final int FEW_VERSIONS = 1_000;

  private final Replica replica;
  private final Transport transport;
  private final Scheduler scheduler;
  private final FleetTracker fleet;
  private final StateExports exports;
  private final EntryPages entries;
  private final MemoryWatch memory;

  private CatalogService(Replica replica, Transport transport, Scheduler scheduler) {
    this.replica = replica;
    this.transport = transport;
    this.scheduler = scheduler;
    fleet = new FleetTracker(transport, scheduler, replica.address());
    memory = new MemoryWatch(replica, scheduler);
    exports = new StateExports(scheduler);
    entries = new EntryPages(scheduler, replica.standing().incarnation());
  }

  public static void serve(Replica replica, Transport transport, Scheduler scheduler) {
    CatalogService service = new CatalogService(replica, transport, scheduler);
    transport.serve(Protocol.ASK, request -> service.whileRunning(() -> service.answer(request)));
    transport.serve(
        Protocol.TERM, _ -> service.whileRunning(() -> completedFuture(replica.term())));
    transport.serve(
        Protocol.STANDING, _ -> service.whileRunning(() -> completedFuture(replica.standing())));
    service.tick();
  }

  private <T> CompletableFuture<T> whileRunning(Supplier<CompletableFuture<T>> answer) {
    return replica.isStopped()
        ? CompletableFuture.failedFuture(
            new RpcException(RpcException.Reason.NOT_SENT, "this member has stopped"))
        : answer.get();
  }

  private void tick() {
    if (!replica.isStopped()) {
      OptionalInt term = replica.servingTerm();
      term.ifPresent(leading -> fleet.tick(leading, replica.standing().majorityLag()));
      memory.tick();
      replica.setLimping(term.isPresent() && fleet.stallsAt(replica.address()));
      scheduler.schedule(this::tick, FleetTracker.TICK);
    }
  }

  private CompletableFuture<Reply> answer(Request request) {
    return switch (request) {
      case Request.Heads(long[] ids) -> completedFuture(confirmable(state -> state.readPoint(ids)));
      case Request.AllHeads _ -> slowly(() -> confirmable(CatalogState::allTables));
      case Request.EntriesSince(long since, long min) -> {
        Supplier<Reply> updates = () -> from(min, state -> entries.first(state, since));
        yield since == 0 || min - since > FEW_POSITIONS
            ? slowly(updates)
            : completedFuture(updates.get());
      }
      case Request.EntryPage page -> completedFuture(entries.page(page));
      case Request.FindEntry find ->
          completedFuture(
              from(
                  find.minPosition(),
                  state -> new Reply.Found(state.entry(find.name()).orElse(null))));
      case Request.ReadLog pull -> {
        Reply reply = log(pull);
        yield isLong(reply) && reply instanceof Reply.Log(TableLog log)
            ? slowly(() -> Reply.LongLog.of(log))
            : completedFuture(reply);
      }
      case Request.ReadLogs(long min, List<Request.ReadLog> pulls) ->
          completedFuture(from(min, _ -> logs(pulls)));
      case Request.PositionBefore(long millis, long min) ->
          slowly(() ->
              from(min, state -> new Reply.Position(state.find(millis, replica.clockMillis()))));
      case Request.FormerEntries(long at, long min, boolean onlyLasting) ->
          slowly(() ->
              from(
                  min,
                  state ->
                      new Reply.FormerEntries(state.formerEntries(at, onlyLasting).orElse(null))));
      case Request.FormerLog(long table, long at, long min) ->
          slowly(() -> from(min, state -> new Reply.Log(state.formerLog(table, at).orElse(null))));
      case Request.Export(long min) -> slowly(() -> from(min, state -> exports.begin(state, min)));
      case Request.ExportedChunk(long position, int index) ->
          slowly(() -> exports.chunk(position, index));
      case Request.ReadBatches(long after, long through) ->
          slowly(() ->
              from(through, _ -> replica.recent().between(after, through, replica.clockMillis())));
      case Request.LargestTails(int limit) ->
          slowly(() -> asLeader(_ -> new Reply.Tables(replica.state().largestTails(limit))));
      case Request.ReadZoneRules(long min) -> completedFuture(from(min, CatalogService::zoneRules));
      case Request.ReadAnnouncements(long after) ->
          completedFuture(
              from(after, state -> new Reply.Announced(state.announcementsAfter(after))));
      case Request.OneWriter(long[] tableIds) ->
          completedFuture(
              asLeader(term -> {
                fleet.join(term, tableIds);
                return new Reply.Position(0);
              }));
      case Request.OldestOpen _ ->
          completedFuture(asLeader(term -> new Reply.Position(fleet.oldestOpenPositions(term))));
      case Request.Submit submit when !replica.honours(submit.term(), submit.seen()) ->
          completedFuture(UNAVAILABLE);
      case Request.Submit submit ->
          replica
              .submit(submit.term(), submit.commands(), submit.hurried())
              .thenApply(reply -> afterNotices(submit, reply));
      case Request.Heartbeat heartbeat ->
          completedFuture(
              asLeader(term ->
                  fleet.heard(term, heartbeat, replica.state().edition(), replica.sighting())));
      case Request.Account asked -> completedFuture(asLeader(term -> account(term, asked)));
      case Request.Describe _ ->
          completedFuture(new Reply.Description(replica.standing(), replica.state().totals()));
      case Request.ChangeMembers change -> replica.changeMembers(change.subject(), change.add());
      case Request.AcceptLoss accept -> {
        replica.acceptLoss(accept.absent());
        yield completedFuture(new Reply.Done(null));
      }
    };
  }

  private Reply account(int term, Request.Account asked) {
    Sighting now = replica.sighting();
    return now == null || (asked.witness() && !replica.honours(term, asked.seen()))
        ? UNAVAILABLE
        : new Reply.Accounted(asked.seen(), replica.endOf(asked.seen()), now);
  }

  private Reply afterNotices(Request.Submit submit, Reply reply) {
    if (!submit.notices().isEmpty()
        && reply instanceof Reply.Results(List<Command.Result> results, var _)) {
      for (int i = 0; i < results.size(); i++) {
        if (results.get(i) instanceof Command.Result.Ended(Outcome.Committed committed)) {
          for (Notice notice : submit.notices().getOrDefault(i, List.of())) {
            transport.send(
                notice.to(), Notice.COMMITTED, new Notice.Sent(notice.note(), committed));
          }
        }
      }
    }
    return reply;
  }

  /**
   * The term is read before the state, so the state holds every commit acknowledged in that term or
   * an earlier one.
   */
  private Reply confirmable(Function<CatalogState, ReadPoint> read) {
    return asLeader(term -> {
      CatalogState state = replica.state();
      // The edition is read last, so it covers whatever the read point shows.
      return new Reply.Confirmable(
          term, replica.members(), read.apply(state), state.edition(), replica.sighting());
    });
  }

  private static Reply zoneRules(CatalogState state) {
    StateChunk.InForce inForce = state.inForce();
    return new Reply.ZoneRules(inForce.edition().zoneRulesAt(), inForce.zoneRules());
  }

  private Reply log(Request.ReadLog pull) {
    return from(
        pull.minPosition(),
        state -> new Reply.Log(state.tableLog(pull.tableId(), pull.afterVersion()).orElse(null)));
  }

  private static boolean isLong(Reply reply) {
    return reply instanceof Reply.Log(TableLog log)
        && log != null
        && log.tail().size() > FEW_VERSIONS;
  }

  private Reply logs(List<Request.ReadLog> pulls) {
    List<Reply> logs = new ArrayList<>(pulls.size());
    long bytes = 0;
    for (Request.ReadLog pull : pulls) {
      Reply reply = log(pull);
      long size =
          reply instanceof Reply.Log(TableLog log) && log != null
              ? log.tail().stream().mapToLong(version -> version.change().length).sum()
                  + log.definition().length
                  + log.checkpoint().length
              : 0;
      boolean fits = !isLong(reply) && bytes + size <= MAX_MERGED_TAIL_BYTES;
      bytes += fits ? size : 0;
      logs.add(fits ? reply : UNAVAILABLE);
    }
    return new Reply.Logs(logs);
  }

  private Reply asLeader(IntFunction<Reply> answer) {
    OptionalInt term = replica.servingTerm();
    return term.isPresent() ? answer.apply(term.getAsInt()) : UNAVAILABLE;
  }

  private Reply from(long minPosition, Function<CatalogState, Reply> answer) {
    CatalogState state = replica.state();
    // Until a member is trusted, its state may be another cluster's.
    return replica.term().trusted() && state.position() >= minPosition
        ? answer.apply(state)
        : UNAVAILABLE;
  }

  private CompletableFuture<Reply> slowly(Supplier<Reply> answer) {
    return CompletableFuture.supplyAsync(answer, scheduler::background);
  }
}
