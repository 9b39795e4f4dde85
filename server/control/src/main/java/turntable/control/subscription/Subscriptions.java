package turntable.control.subscription;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import turntable.control.entries.EntryCache;
import turntable.controlapi.Subscription;
import turntable.controlapi.Subscription.Answer;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.sql.SqlState;

/** Runs a worker for each enabled subscription, and does what administrators ask of them. */
public final class Subscriptions implements AutoCloseable {
  private static final Duration LONGEST_FAULT = Duration.ofSeconds(30);

  private static final Duration BRIEF_ROUND = Duration.ofSeconds(1);

  /** Rounds get no shorter if the source writes as fast as this cluster applies. */
  private static final int MAX_ROUNDS = 5;

  /** Reaches this cluster's proxies. */
  public interface Cluster {
    Connection connect(String role, String database) throws SQLException;
  }

  private interface Errand {
    List<List<String>> run(Servers servers) throws SQLException;
  }

  private final EntryCache entries;
  private final Cluster cluster;
  private final Map<Long, Worker> workers = new ConcurrentHashMap<>();

  /** Those whose worker stands aside for an errand. */
  private final Set<Long> busy = ConcurrentHashMap.newKeySet();

  private boolean closed;

  public Subscriptions(Transport transport, EntryCache entries, Cluster cluster) {
    this.entries = entries;
    this.cluster = cluster;
    Map<Method<Subscription, Answer>, Errand> errands =
        Map.of(
            Subscription.CREATE_SLOT, servers -> prepare(servers, true),
            Subscription.USE_SLOT, servers -> prepare(servers, false),
            Subscription.DISCARD, Subscriptions::discard,
            Subscription.COMPARE, Subscriptions::compare,
            Subscription.CUT_OVER, servers -> cutOver(servers, false),
            Subscription.FREEZE_AND_CUT_OVER, servers -> cutOver(servers, true));
    errands.forEach(
        (method, errand) -> transport.serveBlocking(method, asked -> run(asked, errand)));
    transport.serveBlocking(
        Subscription.STATUS,
        _ ->
            new Subscription.Statuses(
                workers.values().stream().map(each -> each.follower.status()).toList()));
  }

  /** Starts and stops workers to match the catalog. A controller that stands by has none. */
  public synchronized void tend(boolean active) {
    if (active) {
      entries.refresh();
    }
    List<Subscription> wanted =
        Subscription.TYPE.readAll(entries.records()).stream()
            .filter(each -> active && !closed && each.enabled() && !busy.contains(each.id()))
            .toList();
    for (Worker worker : workers.values()) {
      if (!wanted.contains(worker.subscription)) {
        stop(worker.subscription.id());
      }
    }
    wanted.forEach(each -> workers.computeIfAbsent(each.id(), _ -> new Worker(each, cluster)));
  }

  private synchronized void stop(long id) {
    Worker worker = workers.remove(id);
    if (worker != null) {
      worker.close();
    }
  }

  private Answer run(Subscription subscription, Errand errand) {
    if (!busy.add(subscription.id())) {
      return new Answer(
          List.of(), SqlState.OBJECT_IN_USE.code(), "another command is using the subscription");
    }
    try (Servers servers = new Servers(subscription, cluster)) {
      stop(subscription.id());
      return new Answer(errand.run(servers), null, "");
    } catch (SQLException e) {
      return new Answer(List.of(), String.valueOf(e.getSQLState()), String.valueOf(e.getMessage()));
    } finally {
      busy.remove(subscription.id());
    }
  }

  private static List<List<String>> prepare(Servers servers, boolean createsSlot)
      throws SQLException {
    Source source = new Source(servers.source(), servers.subscription);
    source.tablesFitting(servers.target(), source.publishedTables());
    if (createsSlot) {
      source.createSlot();
    }
    return List.of(List.of(String.valueOf(source.slotPosition())));
  }

  private static List<List<String>> discard(Servers servers) throws SQLException {
    if (servers.subscription.slot() != null) {
      new Source(servers.source(), servers.subscription).dropSlot();
    }
    Progress.drop(servers.target(), servers.subscription);
    return List.of();
  }

  private static List<List<String>> compare(Servers servers) throws SQLException {
    Sql target = servers.target();
    List<Table> tables = copiedTables(new Source(servers.source(), servers.subscription), target);
    try (Snapshot snapshot = catchUp(servers)) {
      target.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
      if (new Progress(target, servers.subscription).position() != snapshot.position()) {
        throw Sql.refusal(SqlState.SERIALIZATION_FAILURE, "another controller has gone ahead");
      }
      return Comparison.of(servers, tables, snapshot, target);
    }
  }

  /** Returns the number of sequences, and for how many milliseconds neither side took writes. */
  private static List<List<String>> cutOver(Servers servers, boolean freezes) throws SQLException {
    Source source = new Source(servers.source(), servers.subscription);
    Sql target = servers.target();
    copiedTables(source, target);
    if (freezes) {
      source.requireFitToFreeze();
    }

    SequenceCopy sequences = new SequenceCopy(source.sql(), target);
    drawNear(servers, sequences);
    long start = System.nanoTime();
    try {
      if (freezes) {
        source.setReadOnly(true);
      }
      catchUp(servers).close();
      int count = sequences.run();
      long millis = Duration.ofNanos(System.nanoTime() - start).toMillis();
      return List.of(List.of(String.valueOf(count), String.valueOf(millis)));
    } catch (SQLException e) {
      if (freezes) {
        source.setReadOnly(false);
      }
      throw e;
    }
  }

  /**
   * Does the pause's work beforehand, so that it is short and nothing fails in it. Each round
   * leaves what was written during it.
   */
  private static void drawNear(Servers servers, SequenceCopy sequences) throws SQLException {
    for (int round = 0; round < MAX_ROUNDS; round++) {
      Deadline brief = Deadline.after(BRIEF_ROUND);
      sequences.run();
      catchUp(servers).close();
      if (!brief.passed()) {
        return;
      }
    }
  }

  private static List<Table> copiedTables(Source source, Sql target) throws SQLException {
    Set<String> uncopied =
        source.uncopiedTables(new Progress(target, source.subscription())).keySet();
    if (!uncopied.isEmpty()) {
      throw Sql.refusal(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s has not been copied yet",
          uncopied.iterator().next());
    }
    return source.tablesFitting(target, source.publishedTables());
  }

  /** Brings this cluster to exactly the state that the source has now. */
  private static Snapshot catchUp(Servers servers) throws SQLException {
    Snapshot snapshot = Snapshot.take(servers);
    Follower follower = new Follower(servers.subscription);
    for (Deadline end = null; ; LockSupport.parkNanos(Worker.AFTER_FAULT.toNanos())) {
      try {
        follower.attempt(servers, snapshot.position());
        return snapshot;
      } catch (SQLException e) {
        end = end == null ? Deadline.after(LONGEST_FAULT) : end;
        if (!Follower.isPassing(e) || end.passed()) {
          throw e;
        }
      }
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    workers.keySet().forEach(this::stop);
  }
}
