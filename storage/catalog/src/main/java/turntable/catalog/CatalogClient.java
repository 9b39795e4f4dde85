package turntable.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Announcements;
import turntable.catalog.api.CatalogStatus;
import turntable.catalog.api.Commit;
import turntable.catalog.api.Earlier;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryUpdates;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Horizons;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Member;
import turntable.catalog.api.Notice;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.Sighting;
import turntable.catalog.api.TableLog;
import turntable.catalog.api.Tails;
import turntable.catalog.client.Administration;
import turntable.catalog.client.CommandStream;
import turntable.catalog.client.EditionWatch;
import turntable.catalog.client.EntryReader;
import turntable.catalog.client.Heartbeats;
import turntable.catalog.client.LeaderLink;
import turntable.catalog.client.LogPulls;
import turntable.catalog.client.ReadPoints;
import turntable.catalog.client.Relay;
import turntable.catalog.client.Witness;
import turntable.catalog.host.Scheduler;
import turntable.catalog.host.ThreadScheduler;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.catalog.state.Command;
import turntable.catalog.state.StateChunk;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.EagerThreads;
import turntable.net.LoopQueues;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;

/**
 * The catalog over the network. A node needs one, for all its threads. No call blocks but export.
 */
public final class CatalogClient extends CommandCatalog implements AutoCloseable {
  private final Scheduler scheduler;
  private final LeaderLink link;
  private final CommandStream commands;
  private final ReadPoints readPoints;
  private final LogPulls logs;
  private final Heartbeats heartbeats;
  private final Runnable onClose;
  private volatile @Nullable Relay relay;

  private CatalogClient(
      Transport transport,
      List<Address> members,
      List<Address> relays,
      Scheduler scheduler,
      Runnable onClose) {
    this.scheduler = scheduler;
    this.onClose = onClose;
    link = new LeaderLink(transport, scheduler, members, relays);
    commands = new CommandStream(link);
    readPoints = new ReadPoints(link);
    logs = new LogPulls(link);
    heartbeats = new Heartbeats(link);
    scheduler.execute(this::tick);
    scheduler.execute(heartbeats::beat);
  }

  /** Returns at once. One of {@code members} is enough to learn the others from. */
  public static CatalogClient connect(Transport transport, List<Address> members) {
    return connect(transport, members, List.of());
  }

  /**
   * A client that goes through the first of {@code relays} that works, and through a member if none
   * does.
   */
  public static CatalogClient connect(
      Transport transport, List<Address> members, List<Address> relays) {
    if (members.isEmpty()) {
      throw new IllegalArgumentException("no catalog address was given");
    }
    ThreadScheduler scheduler = new ThreadScheduler("catalog-client");
    return new CatalogClient(
        transport,
        members,
        relays,
        scheduler,
        () ->
            scheduler.schedule(() -> Thread.startVirtualThread(scheduler::close), LeaderLink.TICK));
  }

  /** A client that runs on the given thread and clock. */
  public static CatalogClient connect(
      Transport transport, List<Address> members, List<Address> relays, Scheduler scheduler) {
    return new CatalogClient(transport, members, relays, scheduler, () -> {});
  }

  /**
   * Passes other nodes' requests on. Members do so too, for nodes that are cut off from the leader.
   */
  public void serveAsRelay() {
    heartbeats.keepInTouch();
    relay = new Relay(link, heartbeats);
  }

  /** Tells members that ask what this node has seen, which may be what it saw {@code earlier}. */
  public void testify(@Nullable Sighting earlier) {
    if (earlier != null) {
      witness().recall(earlier);
    }
    link.transport()
        .serve(
            Protocol.SEEN,
            _ -> CompletableFuture.completedFuture(new Protocol.Testimony(witness().seen())));
  }

  /** Whether the leader's log has all of that term that was seen, perhaps by another cluster. */
  public CompletableFuture<Boolean> holds(Sighting seen, Deadline deadline) {
    return link.ask(new Request.Account(seen, false), deadline)
        .thenApply(reply -> seen.index() <= ((Reply.Accounted) reply).end());
  }

  public Witness witness() {
    return link.witness();
  }

  private void tick() {
    if (!link.isClosed()) {
      scheduler.schedule(this::tick, LeaderLink.TICK);
    }
    heartbeats.tick();
    link.tick();
    expire();
  }

  private void expire() {
    commands.expire();
    readPoints.expire();
    logs.expire();
    Relay serving = relay;
    if (serving != null) {
      serving.expire();
    }
  }

  @Override
  CompletableFuture<Command.Result> submit(Command command, Deadline deadline) {
    return commands.submit(command, List.of(), deadline);
  }

  @Override
  public CompletableFuture<Outcome> commit(
      Commit commit, List<LockTrace> locks, List<Notice> notices, Deadline deadline) {
    return write(commit, locks, command -> commands.submit(command, notices, deadline));
  }

  @Override
  public CompletableFuture<Outcome> commitAwaited(
      Commit commit, List<LockTrace> locks, Deadline deadline) {
    return write(commit, locks, command -> commands.submitAwaited(command, deadline));
  }

  @Override
  public CompletableFuture<ReadPoint> readPoint(long[] tableIds, Deadline deadline) {
    return readPoints.of(tableIds, deadline);
  }

  @Override
  public CompletableFuture<ReadPoint> allTables(Deadline deadline) {
    return readPoints.ofAll(deadline);
  }

  @Override
  public CompletableFuture<Optional<Entry>> entry(Entry.Name name, Deadline deadline) {
    return askConfirmed(now -> new Request.FindEntry(name, now), deadline)
        .thenApply(reply -> Optional.ofNullable(((Reply.Found) reply).entry()));
  }

  @Override
  public CompletableFuture<Earlier> find(long millis, Deadline deadline) {
    return askConfirmed(now -> new Request.PositionBefore(millis, now), deadline)
        .thenApply(Reply.Position.class::cast)
        .thenApply(reply ->
            Objects.requireNonNullElse(
                reply.earlier(), new Earlier(reply.position(), false, false, 0)));
  }

  @Override
  public CompletableFuture<Optional<List<Entry>>> formerEntries(
      long position, boolean onlyLasting, Deadline deadline) {
    return askConfirmed(now -> new Request.FormerEntries(position, now, onlyLasting), deadline)
        .thenApply(reply -> Optional.ofNullable(((Reply.FormerEntries) reply).entries()));
  }

  @Override
  public CompletableFuture<Optional<TableLog>> formerLog(
      long tableId, long position, Deadline deadline) {
    return askConfirmed(now -> new Request.FormerLog(tableId, position, now), deadline)
        .thenApply(reply -> Optional.ofNullable(((Reply.Log) reply).log()));
  }

  /** Asks a member that has applied all that was acknowledged before this call. */
  private CompletableFuture<Reply> askConfirmed(
      LongFunction<Request> fromPosition, Deadline deadline) {
    return readPoint(new long[0], deadline)
        .thenCompose(point -> link.ask(fromPosition.apply(point.position()), deadline));
  }

  @Override
  public CompletableFuture<EntryUpdates> entriesSince(
      long definitionsAt, long minPosition, Deadline deadline) {
    return new EntryReader(
            link,
            new Request.EntriesSince(definitionsAt, Math.max(definitionsAt, minPosition)),
            deadline)
        .read();
  }

  @Override
  public CompletableFuture<Optional<TableLog>> tableLog(
      long tableId, long afterVersion, long minPosition, Deadline deadline) {
    Request.ReadLog pull = new Request.ReadLog(tableId, afterVersion, minPosition);
    return (link.slotNanos() == 0 ? link.ask(pull, deadline) : logs.pull(pull, deadline))
        .thenCompose(reply ->
            reply instanceof Reply.LongLog log
                ? unpack(log)
                : CompletableFuture.completedFuture(
                    Optional.ofNullable(((Reply.Log) reply).log())));
  }

  private static CompletableFuture<Optional<TableLog>> unpack(Reply.LongLog log) {
    return CompletableFuture.supplyAsync(
        () -> {
          EagerThreads.giveWay();
          return Optional.of(log.unpack());
        },
        EagerThreads::start);
  }

  @Override
  public CompletableFuture<Announcements> announcementsAfter(long position, Deadline deadline) {
    return link.ask(new Request.ReadAnnouncements(position), deadline)
        .thenApply(reply -> ((Reply.Announced) reply).announcements());
  }

  @Override
  public int version() {
    return edition().newest().version();
  }

  @Override
  public CompletableFuture<Tails> largestTails(int limit, Deadline deadline) {
    return link.ask(new Request.LargestTails(limit), deadline)
        .thenApply(reply -> ((Reply.Tables) reply).tails());
  }

  @Override
  public void askForOneWriter(long[] tableIds) {
    var _ = link.ask(new Request.OneWriter(tableIds), Deadline.after(TimeLimits.SILENCE));
  }

  /** Open work names no file by an earlier position. */
  public CompletableFuture<Horizons> oldestOpen(Deadline deadline) {
    return link.ask(new Request.OldestOpen(), deadline)
        .thenApply(Reply.Position.class::cast)
        .thenApply(
            reply -> Objects.requireNonNullElse(reply.open(), Horizons.allAt(reply.position())));
  }

  @Override
  public CompletableFuture<Horizons> advanceHorizons(long position, Deadline deadline) {
    return oldestOpen(deadline)
        .thenCompose(open -> advanceTo(open.atMost(Horizons.allAt(position)), deadline));
  }

  @Override
  public void joinHolding(Member self, Supplier<Horizons> open) {
    if (self.role() == Member.Role.PROXY) {
      link.serveSessions();
    }
    if (self.role() == Member.Role.ENGINE_A || self.role() == Member.Role.ENGINE_B) {
      // For nodes that reach this one, and no member of the catalog's majority.
      relay = new Relay(link, heartbeats);
    }
    heartbeats.join(self, () -> withHolds(open.get()));
  }

  /** Tells the leader how long these queues are, so that it does not take load for a limp. */
  public void report(LoopQueues queues) {
    heartbeats.report(queues);
  }

  @Override
  public void setUnreachable(Member node, boolean unreachable) {
    heartbeats.setUnreachable(node, unreachable);
  }

  @Override
  public void askForShare(int sixteenths) {
    heartbeats.askForShare(sixteenths);
  }

  @Override
  public Fleet fleet() {
    return heartbeats.fleet();
  }

  @Override
  public CompletableFuture<Fleet> currentFleet(Deadline deadline) {
    return heartbeats.currentFleet(deadline);
  }

  @Override
  public long roundTripNanos() {
    return heartbeats.roundTripNanos();
  }

  @Override
  public boolean keepsStalling() {
    return heartbeats.keepsStalling();
  }

  @Override
  public long leastRoundTripNanos() {
    return heartbeats.leastRoundTripNanos();
  }

  /** Never fails: members that do not answer are shown as down. */
  @Override
  public CompletableFuture<CatalogStatus> status(Deadline deadline) {
    return administration().status(deadline);
  }

  /**
   * Copies the whole state, with every commit acknowledged so far. It blocks, and starts again if
   * the leader changes.
   */
  public CatalogImage export(Deadline deadline) {
    List<StateChunk> chunks = new ArrayList<>();
    export(
        deadline,
        chunk -> {
          if (chunk instanceof StateChunk.Header) {
            chunks.clear();
          }
          chunks.add(chunk);
        });
    return new CatalogImage(chunks);
  }

  /** The same, chunk by chunk. Each header starts the copy again. */
  public void export(Deadline deadline, Consumer<StateChunk> reader) {
    long minPosition = Transport.await(readPoint(new long[0], deadline)).position();
    long position = 0;
    for (int index = 0; !deadline.passed(); ) {
      Request next =
          index == 0 ? new Request.Export(minPosition) : new Request.ExportedChunk(position, index);
      Reply.Exported reply = (Reply.Exported) Transport.await(link.ask(next, deadline));
      if (reply.chunk() == null) {
        index = 0;
        continue;
      }
      if (reply.chunk() instanceof StateChunk.Header header) {
        position = header.position();
      }
      reader.accept(reply.chunk());
      if (++index == reply.chunks()) {
        return;
      }
    }
    throw new RpcException(RpcException.Reason.TIMED_OUT, "could not copy the catalog in time");
  }

  /** The log's first commands between two positions, which members keep for a continuous backup. */
  public CompletableFuture<Reply.Batches> batches(long after, long through, Deadline deadline) {
    return link.ask(new Request.ReadBatches(after, through), deadline)
        .thenApply(Reply.Batches.class::cast);
  }

  public EditionWatch edition() {
    return link.edition();
  }

  /** The cluster's time-zone rules, at a confirmed position. */
  public CompletableFuture<Reply.ZoneRules> zoneRules(Deadline deadline) {
    return readPoint(new long[0], deadline)
        .thenCompose(point -> link.ask(new Request.ReadZoneRules(point.position()), deadline))
        .thenApply(Reply.ZoneRules.class::cast);
  }

  public Administration administration() {
    return new Administration(link);
  }

  /** Calls under way fail; the client's thread ends once it has told them. */
  @Override
  public void close() {
    link.close();
    expire();
    onClose.run();
  }
}
