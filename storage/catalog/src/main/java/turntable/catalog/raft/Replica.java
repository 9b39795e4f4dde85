package turntable.catalog.raft;

import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.message.RaftMessage;
import io.microraft.report.RaftTerm;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Absences;
import turntable.catalog.api.Sighting;
import turntable.catalog.host.Disk;
import turntable.catalog.protocol.Lag;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.catalog.protocol.Standing;
import turntable.catalog.protocol.Standing.Trust;
import turntable.catalog.raft.Message.Envelope;
import turntable.catalog.state.CatalogState;
import turntable.catalog.state.Command;
import turntable.catalog.state.StateChunk;
import turntable.catalog.store.Identity;
import turntable.catalog.store.Operation;
import turntable.catalog.store.SegmentedLog;
import turntable.catalog.store.Snapshot;
import turntable.catalog.store.StoredState;
import turntable.net.Address;
import turntable.net.Method;
import turntable.net.Transport;

/**
 * A running member: the library's node, wired to our parts. Its public methods are for any thread,
 * and never block.
 */
public final class Replica {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  private record Group(Object source, List<Address> members) {}

  private final Address self;
  private final long incarnation;
  private final Transport transport;
  private final Disk disk;
  private final RandomGenerator random;
  private final RaftThread thread;
  private final RaftNodeImpl node;
  private final RaftState state;
  private final DurableLog store;
  private final Snapshots snapshots;
  private final Applier applier;
  private final LogGuard guard;
  private final LoggedAbsences absences;
  private final Suspicion suspicion;
  private final Kinship kinship;
  private final Witnesses witnesses;
  private final Elections elections;
  private final Resignation resignation;
  private final Peers peers;
  private final CommonClock time;
  private final Proposals proposals;
  private final Succession succession;
  private final Attendance attendance;
  private final WiderReach widerReach;
  private final DiskSpace space;
  private final CompletableFuture<Method.Nothing> ready = new CompletableFuture<>();
  private final Set<Long> rejoining = new HashSet<>();
  private @Nullable Replication replication;

  private int announcedTerm;
  private volatile Identity identity;
  private volatile Lag majorityLag = Lag.NONE;
  private volatile List<Address> hears = List.of();
  private volatile boolean limping;
  private volatile BaseLogEntry logEnd;
  private volatile Group group = new Group(this, List.of());

  Replica(Machine machine, RaftThread thread, Identity identity, StoredState stored)
      throws IOException {
    this.self = machine.address();
    this.transport = machine.transport();
    this.disk = machine.disk();
    this.random = machine.random();
    this.thread = thread;
    this.identity = identity;
    incarnation = machine.random().nextLong();
    Tuning tuning = machine.tuning();
    // This also sizes the library's ring of entries, which must hold whatever was on disk.
    int period = 4 * Math.max(tuning.snapshotEntries(), stored.entries().size());
    TickClock clock = new TickClock();
    // Each member has its own sizes, so that a majority seldom starts a file or a snapshot at once.
    int percent = 100 - Math.floorMod(incarnation, 26);
    SegmentedLog log = stored.openLog(tuning.segmentBytes() * percent / 100);
    store = new DurableLog(thread, log, disk);
    snapshots =
        new Snapshots(
            tuning,
            period,
            percent,
            new SnapshotWriter(thread, log, disk),
            this::raftState,
            this::ownChunks);
    Snapshot snapshot = stored.snapshot();
    applier =
        new Applier(
            incarnation,
            snapshot,
            tuning.limits(),
            thread,
            snapshots,
            this::raftState,
            this::rejoined);
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(LibraryModel.GROUP)
                .setRestoredState(
                    LibraryModel.restored(
                        self,
                        snapshot == null ? identity.members() : snapshot.header().members(),
                        stored))
                .setConfig(
                    RaftConfig.newBuilder()
                        .setLeaderHeartbeatTimeoutSecs(TickClock.SILENCE_TICKS)
                        .setCommitCountToTakeSnapshot(period)
                        .setMaxPendingLogEntryCount(period)
                        .setTransferSnapshotsFromFollowersEnabled(false)
                        .build())
                .setExecutor(thread)
                .setTransport(new Outbound())
                .setStateMachine(applier)
                .setStore(store)
                .setClock(clock)
                .build();
    state = node.state();
    logEnd = state.log().lastLogOrSnapshotEntry();
    guard = new LogGuard(state, applier::reignsOfWholeLog);
    absences = new LoggedAbsences(state, applier::absences);
    suspicion = new Suspicion(incarnation, state);
    boolean hasLog = logEnd.getIndex() > Kinship.FOUNDERS_INDEX;
    kinship =
        new Kinship(
            disk, suspicion, hasLog, identity.whole() && !hasLog && stored.vote().term() == 0);
    witnesses = new Witnesses(machine, thread, node, kinship, applier::reignsOfWholeLog);
    elections = new Elections(node, clock, suspicion, witnesses, absences, random);
    resignation = new Resignation(thread.scheduler());
    time = new CommonClock(self, thread.scheduler());
    peers = new Peers(transport, thread, elections::gone, time::heard);
    proposals = new Proposals(node, thread, this::review, this::sighting, this::clockMillis);
    succession = new Succession(state, thread, peers, proposals, this::resign);
    attendance = new Attendance(peers, tuning);
    widerReach = new WiderReach(tuning);
    space = new DiskSpace(thread, disk);
  }

  /** The time that a commit would get now. Any thread may ask. */
  public long clockMillis() {
    return time.millis(members());
  }

  private RaftState raftState() {
    return state;
  }

  private List<StateChunk> ownChunks() {
    return applier.ownChunks();
  }

  private void rejoined(long named) {
    suspicion.rejoined(named);
  }

  void start() throws IOException {
    // The library makes a lone member leader as it starts.
    if (others().isEmpty() && !witnesses.allowRecovery(standing())) {
      thread.post(this::start, TickClock.TICK);
      return;
    }
    Transport.await(node.start());
    transport.serve(
        Envelope.METHOD,
        envelope -> {
          if (envelope.message().isQuick()) {
            thread.postOrRun(() -> receive(envelope));
          } else {
            thread.post(() -> receive(envelope));
          }
          return CompletableFuture.completedFuture(Method.NOTHING);
        });
    tick();
  }

  private void receive(Envelope arrived) throws IOException {
    if (!kinship.admits(arrived)) {
      return;
    }
    if (arrived.message() instanceof Message.Resigned resigned) {
      if (arrived.term() == state.term()) {
        elections.gone(arrived.from());
        if (self.equals(resigned.heir())) {
          elections.standAtOnce();
        }
      }
      return;
    }
    if (arrived.message() instanceof Message.PreVote && store.isStoringVote()) {
      // A new election would spoil the one that waits for this disk.
      return;
    }
    if (arrived.message() instanceof Message.Append) {
      RaftMessage append = LibraryModel.toLibrary(arrived.with(guard.admit(arrived)));
      store.deferringSyncs(() -> node.handle(append));
    } else if (!(arrived.message() instanceof Message.Answer answer)) {
      for (Envelope envelope : suspicion.admit(arrived, absences.now())) {
        node.handle(LibraryModel.toLibrary(envelope.with(guard.admit(envelope))));
      }
    } else if (arrived.term() > state.term()) {
      node.toFollower(arrived.term());
    } else if (arrived.term() == state.term() && replication != null && replication.isCurrent()) {
      proposals.awaited(arrived.from(), arrived.waited());
      replication.heard(arrived.from(), answer);
    }
    review();
  }

  /** If this member leads, sends out what is new in its log and has that synced. */
  private void replicate() throws IOException {
    if (state.leaderState() == null) {
      replication = null;
      return;
    }
    if (replication == null || !replication.isCurrent()) {
      replication =
          new Replication(node, absences, (to, message) -> send(to, state.term(), message));
    }
    Replication leading = replication;
    leading.spread();
    if (leading.takeGrowth()) {
      long index = state.log().lastLogOrSnapshotIndex();
      store
          .syncs()
          .then(waited -> {
            if (leading.isCurrent()) {
              proposals.awaited(self, waited);
              leading.synced(index);
              review();
            }
          });
    }
  }

  private void send(Address to, int term, Message message) {
    send(to, term, message, LogSyncs.Wait.NONE);
  }

  private void send(Address to, int term, Message message, LogSyncs.Wait waited) {
    if (!thread.isStopped()) {
      long previousLeader =
          message instanceof Message.Append append
              ? applier.reignsOfWholeLog().leaderOf(append.previousTerm())
              : Reigns.UNNAMED;
      transport.send(
          to,
          Envelope.METHOD,
          new Envelope(self, term, message, waited, kinship.origin(), previousLeader));
    }
  }

  private final class Outbound implements io.microraft.transport.Transport {
    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      Address to = Seat.addressOf(target);
      Message ours =
          LibraryModel.toMessage(
              message, state.log().lastLogOrSnapshotIndex(), state.commitIndex());
      Message released = ours == null ? null : suspicion.release(to, ours);
      if (released instanceof Message.Answer && store.syncs().areBehind()) {
        Replica.this.send(to, message.getTerm(), Message.Appended.SIGN_OF_LIFE);
      }
      if (released != null && released.restsOnDisk()) {
        thread.runOrThrow(() ->
            store
                .syncs()
                .then(waited -> Replica.this.send(to, message.getTerm(), released, waited)));
      } else if (released != null) {
        Replica.this.send(to, message.getTerm(), released);
      }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }
  }

  private void tick() throws IOException {
    logEnd = state.log().lastLogOrSnapshotEntry();
    var _ = absences.now();
    List<Address> others = others();
    List<Standing> answering =
        kinship.among(peers.of(others), Protocol.majorityOf(members().size()));
    hears = answering.stream().filter(each -> !each.isStuck()).map(Standing::address).toList();
    kinship.drawIfDue(standing(), answering, random);
    witnesses.shareObjections(answering);
    majorityLag = peers.lagOfQuickest(others, Protocol.majorityOf(members().size()) - 1);
    if (majorityLag.worstMillis() >= Lag.NOTICEABLE_MILLIS) {
      peers.ask(List.of(self));
    }
    makeWayIfDue(answering);
    if (replication != null && replication.isCurrent() && !replication.tick()) {
      LOG.warn("{} stops leading, since it does not hear from a majority", self);
      node.toFollower(state.term());
    }
    elections.tick(standing(), answering);
    if (servingTerm().isPresent()) {
      answering.stream().filter(each -> each.trust() == Trust.SUSPECT).forEach(this::offerRejoin);
    }
    takeAttendance(others);
    space.tick(state().totals().tailBytes(), standing(), answering);
    peers.ask(others);
    proposals.machineIs(thread.scheduler().machineLoad());
    review();
    thread.post(this::tick, TickClock.TICK);
  }

  private void makeWayIfDue(List<Standing> answering) {
    Replication leading = replication != null && replication.isCurrent() ? replication : null;
    resignation
        .due(standing(), answering, peers.lagOf(self), limping, leading)
        .ifPresent(why -> {
          LOG.warn("{} {}, and makes way for a quicker leader", self, why);
          resign(null);
        });
    widerReach
        .heirDue(standing(), answering)
        .ifPresent(heir -> {
          LOG.warn("{} makes way for {}, which reaches more members", self, heir);
          succession.beginFor(heir);
        });
  }

  private void takeAttendance(List<Address> others) {
    if (replication == null || !replication.isCurrent()) {
      attendance.rest(others);
      return;
    }
    attendance.tick(others, replication, state.commitIndex());
    // A step waits for an entry of this term, and for the last step, to be committed.
    if (servingTerm().isPresent()
        && absences.now().equals(applier.absences())
        && state().edition().version() >= Absences.SINCE_VERSION) {
      attendance.next(standing(), absences.now()).ifPresent(this::setAbsences);
    }
  }

  private void setAbsences(Absences next) {
    var _ = node.replicate(new Operation.SetAbsences(next));
  }

  /** An ordinary election follows, so nothing here bears on safety. */
  private void resign(@Nullable Address heir) {
    elections.standAside();
    others().forEach(other -> send(other, state.term(), new Message.Resigned(heir)));
  }

  private List<Address> others() {
    return members().stream().filter(member -> !member.equals(self)).toList();
  }

  /** For a member that is about to stop. Completes once another leads, or that seems unlikely. */
  public CompletableFuture<Method.Nothing> handOver() {
    CompletableFuture<Method.Nothing> done = new CompletableFuture<>();
    thread.post(() -> {
      succession.begin(done);
      review();
    });
    return done;
  }

  /**
   * Offered again for as long as the member is suspect, since it may pass the entry by in a
   * snapshot.
   */
  private void offerRejoin(Standing suspect) {
    if (rejoining.add(suspect.incarnation())) {
      var _ =
          node.replicate(new Operation.Rejoin(suspect.incarnation()))
              .whenComplete((_, _) -> rejoining.remove(suspect.incarnation()));
    }
  }

  private void review() throws IOException {
    suspicion.review();
    if (elections.leadsWithoutVoters()
        && applier.appliedTerm() < state.term()
        && !absences.now().equals(Absences.NONE)) {
      setAbsences(Absences.NONE);
    }
    thread.expectLongTasks(store.lastLargeIndex() > state.lastApplied());
    replicate();
    succession.review(replication);
    if (suspicion.trusted() && !identity.whole()) {
      store.flush();
      identity = new Identity(identity.members(), true);
      identity.write(disk);
    }
    if (!ready.isDone() && suspicion.trusted() && !absences.now().isOut(self)) {
      ready.complete(Method.NOTHING);
    }
    if (state.leader() != null && announcedTerm != state.term()) {
      announcedTerm = state.term();
      LOG.info("{} leads the catalog in term {}", Seat.addressOf(state.leader()), announcedTerm);
    }
    if (node.getStatus() == RaftNodeStatus.TERMINATED) {
      if (members().contains(self)) {
        throw new IllegalStateException(
            "the Raft library stopped after a failure that it has logged");
      }
      LOG.info("{} is no longer a member of the catalog", self);
      thread.stop();
    }
  }

  /** Completes once this member is above suspicion, and among the voters. */
  CompletableFuture<Method.Nothing> ready() {
    return ready;
  }

  /** Completes once a restart would replay little. The member works on meanwhile. */
  CompletableFuture<Method.Nothing> shortenReplay() {
    if (!recent().isEmpty()) {
      // The replay brings back the commands that a continuous backup has yet to fetch.
      return CompletableFuture.completedFuture(Method.NOTHING);
    }
    CompletableFuture<Method.Nothing> saved = new CompletableFuture<>();
    thread.post(() -> {
      var _ = snapshots.shortenReplay(state()).thenAccept(saved::complete);
    });
    return saved;
  }

  void closeFiles() throws IOException {
    store.close();
  }

  public Address address() {
    return self;
  }

  /** Says whether this member stalls far more than other nodes do. */
  public void setLimping(boolean limps) {
    limping = limps;
  }

  public boolean isStopped() {
    return thread.isStopped();
  }

  public RecentBatches recent() {
    return applier.recent();
  }

  /** Holds only committed changes, but may be behind. */
  public CatalogState state() {
    return applier.state();
  }

  /**
   * The term, if this member leads in it and has applied every commit of earlier terms. Others may
   * know a later one.
   */
  public OptionalInt servingTerm() {
    RaftTerm term = node.getTerm();
    boolean serving =
        node.getLocalEndpoint().equals(term.getLeaderEndpoint())
            && applier.appliedTerm() == term.getTerm()
            && witnesses.objection() == null;
    return serving ? OptionalInt.of(term.getTerm()) : OptionalInt.empty();
  }

  public Protocol.Term term() {
    // Trust is read first, so that it covers the term that is reported.
    boolean trusted = suspicion.trusted() && witnesses.objection() == null;
    return new Protocol.Term(node.getTerm().getTerm(), trusted);
  }

  public List<Address> members() {
    var effective = node.getEffectiveMembers();
    Group known = group;
    if (!known.source().equals(effective)) {
      known = new Group(effective, Seat.addressesOf(effective.getMembers()));
      group = known;
    }
    return known.members();
  }

  public Standing standing() {
    RaftTerm term = node.getTerm();
    RaftEndpoint leader = term.getLeaderEndpoint();
    BaseLogEntry end = logEnd;
    Absences away = absences.latest();
    return new Standing(
        self,
        incarnation,
        suspicion.trust(),
        identity.whole(),
        term.getTerm(),
        leader == null ? null : Seat.addressOf(leader),
        end.getTerm(),
        end.getIndex(),
        store.syncs().nanos(),
        majorityLag,
        members(),
        kinship.origin(),
        witnesses.objection(),
        thread.scheduler().wallClockMillis(),
        away.out(),
        away.excused(),
        store.isStoringVote(),
        space.isNearlyFull(),
        hears);
  }

  /** Read after the state, it covers all that this member has shown of that as leader. */
  public @Nullable Sighting sighting() {
    Applier.Reign reign = applier.reign();
    return reign == null
        ? null
        : new Sighting(
            kinship.origin(), reign.term(), incarnation, reign.firstIndex(), reign.index());
  }

  /** Through which index the applied log has the entries of the leader that was seen. */
  public long endOf(Sighting seen) {
    return applier.reigns().endOf(seen);
  }

  /** Whether this member, as leader of the term, may work for a node that has seen this. */
  public boolean honours(int term, @Nullable Sighting seen) {
    Sighting now = sighting();
    if (seen == null
        || now == null
        || now.term() != term
        || (seen.fateIn(now) == Sighting.Fate.KEPT && seen.index() <= endOf(seen))) {
      return witnesses.objection() == null;
    }
    if (seen.fateIn(now) == Sighting.Fate.MISSING || seen.fateIn(now) == Sighting.Fate.KEPT) {
      thread.post(() -> {
        witnesses.doubt(term, seen);
        review();
      });
    }
    return false;
  }

  public CompletableFuture<Reply> submit(int term, Request.Commands batch, boolean hurried) {
    int version = state().edition().version();
    Request.Commands taken =
        space.refusesRows() && version >= Command.RefuseRows.SINCE_VERSION
            ? new Request.Commands(batch.list().stream().map(Command::onFullDisks).toList())
            : batch;
    byte[] bytes;
    try {
      bytes = taken.toBytes(version);
    } catch (IllegalStateException tooNew) {
      // A new or a deposed leader may not have applied the rise that the sender has heard of.
      LOG.warn("{} turns commands away: {}", self, tooNew.getMessage());
      return CompletableFuture.completedFuture(new Reply.Unavailable());
    }
    return proposals.add(term, bytes, batch.list().size(), hurried);
  }

  public void acceptLoss(List<Address> absent) {
    thread.post(() ->
        elections.acceptLoss(absent, Instant.ofEpochMilli(thread.scheduler().wallClockMillis())));
  }

  public CompletableFuture<Reply> changeMembers(Address subject, boolean add) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    thread.post(() -> {
      List<Address> after =
          Stream.concat(
                  members().stream().filter(member -> !member.equals(subject)),
                  add ? Stream.of(subject) : Stream.of())
              .toList();
      long healthy =
          after.stream()
              .filter(member -> !absences.now().isOut(member))
              .map(member -> member.equals(self) ? standing() : peers.of(member))
              .filter(each -> each != null && each.trust() == Trust.TRUSTED && !each.isStuck())
              .count();
      if (servingTerm().isEmpty() || node.getStatus() != RaftNodeStatus.ACTIVE) {
        reply.complete(new Reply.Unavailable());
      } else if (after.size() == members().size()) {
        reply.complete(new Reply.Done(null));
      } else if (add && absences.now().isOut(subject)) {
        // It was removed while it was out, which the log is about to forget.
        reply.complete(new Reply.Unavailable());
      } else if (healthy < Protocol.majorityOf(after.size())
          && !(add && healthy == members().size())) {
        reply.complete(
            new Reply.Done(
                "only "
                    + healthy
                    + " of the "
                    + after.size()
                    + " members would be up and caught up, which is no majority"));
      } else {
        var _ =
            node.changeMembership(
                    new Seat(subject),
                    LibraryModel.mode(add),
                    state.committedGroupMembers().getLogIndex())
                .whenComplete((_, failure) ->
                    reply.complete(
                        failure == null ? new Reply.Done(null) : new Reply.Unavailable()));
        review();
      }
    });
    return reply;
  }
}
