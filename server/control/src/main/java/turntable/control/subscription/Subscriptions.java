package turntable.control.subscription;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import turntable.catalog.api.Entry;
import turntable.client.Endpoint;
import turntable.control.entries.EntryCache;
import turntable.controlapi.LeftSlot;
import turntable.controlapi.RecordWriter;
import turntable.controlapi.Subscription;
import turntable.controlapi.Subscription.Answer;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.sql.SqlState;

/** Runs a worker for each enabled subscription, and does what administrators ask of them. */
public final class Subscriptions implements AutoCloseable {
  /** Reaches this cluster's proxies. */
  public interface Cluster {
    Connection connect(String role, String database) throws SQLException;
  }

  private interface Errand {
    List<List<String>> run(Command command) throws SQLException;
  }

  private final EntryCache entries;
  private final Function<Subscription, Servers> opener;
  private final LeftSlots leftSlots;
  private final Map<Long, Worker> workers = new ConcurrentHashMap<>();

  /** When each worker's record was last put. Putting it again, even unchanged, restarts that. */
  private final Map<Long, Long> versions = new HashMap<>();

  /** A subscription's worker stands aside while it has one. */
  private final Map<Long, Command> commands = new ConcurrentHashMap<>();

  /** A proxy's first word that it waits may get here before its command does. */
  private final Cache<Long, Boolean> justWanted =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofSeconds(10)).build();

  /** The sources' databases that a cutover is making read-only. */
  private final Set<List<String>> freezing = ConcurrentHashMap.newKeySet();

  private boolean closed;

  public Subscriptions(
      Transport transport,
      EntryCache entries,
      RecordWriter records,
      Cluster cluster,
      OtherControllers others) {
    leftSlots = new LeftSlots(entries, records);
    this.entries = entries;
    opener = subscription -> new Servers(subscription, cluster, others);
    Map<Method<Subscription, Answer>, Errand> errands =
        Map.of(
            Subscription.CREATE_SLOT,
            command -> prepare(command, true),
            Subscription.USE_SLOT,
            command -> prepare(command, false),
            Subscription.DISCARD,
            this::discard,
            Subscription.COMPARE,
            Subscriptions::compare,
            Subscription.CUT_OVER,
            command -> new Cutover(command, false, true).run(),
            Subscription.CUT_OVER_UNCOMPARED,
            command -> new Cutover(command, false, false).run(),
            Subscription.FREEZE_AND_CUT_OVER,
            this::freezeAndCutOver);
    errands.forEach(
        (method, errand) -> transport.serveBlocking(method, asked -> run(asked, errand)));
    transport.serveBlocking(
        Subscription.STILL_WANTED,
        id -> {
          justWanted.put(id, true);
          return tell(id, Command::renew);
        });
    transport.serveBlocking(
        Subscription.BUSY,
        id -> {
          Command command = commands.get(id);
          return command != null && command.isWanted();
        });
    transport.serveBlocking(Subscription.GIVE_UP, id -> tell(id, Command::abandon));
    transport.serveBlocking(
        Subscription.STATUS,
        _ ->
            new Subscription.Statuses(
                workers.values().stream().map(each -> each.follower.status()).toList()));
  }

  private Method.Nothing tell(long id, Consumer<Command> news) {
    Command command = commands.get(id);
    if (command != null) {
      news.accept(command);
    }
    return Method.NOTHING;
  }

  /** Starts and stops workers to match the catalog. A controller that stands by has none. */
  public synchronized void tend(boolean active) {
    commands.values().forEach(Command::abandonIfUnwanted);
    if (active) {
      entries.refresh();
    }
    Map<Long, Entry> wanted = new HashMap<>();
    entries
        .records()
        .filter(each -> active && !closed && Subscription.TYPE.holds(each))
        .forEach(each -> {
          Subscription subscription = Subscription.TYPE.read(each);
          if (subscription.enabled() && !commands.containsKey(subscription.id())) {
            wanted.put(subscription.id(), each);
          }
        });
    for (long id : workers.keySet()) {
      Entry entry = wanted.get(id);
      if (entry == null || entry.definedAt() != versions.getOrDefault(id, 0L)) {
        stop(id);
      }
    }
    versions.clear();
    wanted.forEach((id, entry) -> {
      versions.put(id, entry.definedAt());
      workers.computeIfAbsent(id, _ -> new Worker(Subscription.TYPE.read(entry), opener));
    });
  }

  private synchronized void stop(long id) {
    Worker worker = workers.remove(id);
    if (worker != null) {
      worker.close();
    }
  }

  private Answer run(Subscription subscription, Errand errand) {
    Command command = new Command(subscription, opener);
    if (commands.putIfAbsent(subscription.id(), command) != null) {
      return new Answer(
          List.of(), SqlState.OBJECT_IN_USE.code(), "another command is using the subscription");
    }
    try (command) {
      if (justWanted.getIfPresent(subscription.id()) != null) {
        command.renew();
      }
      stop(subscription.id());
      return new Answer(errand.run(command), null, "");
    } catch (SQLException e) {
      return new Answer(List.of(), String.valueOf(e.getSQLState()), String.valueOf(e.getMessage()));
    } finally {
      justWanted.invalidate(subscription.id());
      commands.remove(subscription.id());
    }
  }

  /** Two at once would end each other's sessions, and each take the freeze for the other's. */
  private List<List<String>> freezeAndCutOver(Command command) throws SQLException {
    List<String> database;
    try (Sql source = command.servers.source()) {
      database =
          source.texts(
              "VALUES (current_database()::text), (extract(epoch FROM pg_postmaster_start_time())::text)");
    }
    if (!freezing.add(database)) {
      throw Sql.refusal(SqlState.OBJECT_IN_USE, "another cutover of the same source is under way");
    }
    try {
      return new Cutover(command, true, true).run();
    } finally {
      freezing.remove(database);
    }
  }

  private List<List<String>> prepare(Command command, boolean createsSlot) throws SQLException {
    Subscription asked = command.servers.subscription;
    Source source = new Source(command.servers.source(), asked);
    Sql target = command.servers.target();
    List<Published> published = source.published();
    source.tablesFitting(target, published);
    String draft = createsSlot ? source.draftSlot() : null;
    command.resolveToFinish();
    try {
      if (draft != null) {
        source.keepSlot(draft);
      }
      long confirmed = source.slotPosition();
      LeftSlot from =
          leftSlots
              .of(source)
              .filter(left -> !createsSlot && !asked.copiesData() && left.position() > confirmed)
              .orElse(new LeftSlot(confirmed, ""));
      long start = from.position();
      Progress progress =
          new Progress(target, asked.with(asked.connection(), asked.slot(), start, false));
      target.atomically(() -> {
        progress.advance(target, start, History.read(from.history(), start).of(source));
        // As in PostgreSQL, copy_data speaks only of the tables that are published now.
        for (Published table : asked.copiesData() ? List.<Published>of() : published) {
          progress.noteUncopied(target, table);
        }
      });
      return List.of(List.of(String.valueOf(start)));
    } catch (SQLException e) {
      command.insist(
          "the subscription was not made, but its slot may have been",
          fresh -> {
            if (createsSlot && !Sql.is(e, SqlState.DUPLICATE_OBJECT)) {
              new Source(fresh.source(), asked).dropSlot();
            }
            Progress.drop(fresh.target(), asked);
          });
      throw e;
    }
  }

  private List<List<String>> discard(Command command) throws SQLException {
    Subscription subscription = command.servers.subscription;
    String unfinished = "the subscription is only partly dropped, so drop it again";
    if (subscription.slot() != null) {
      Source source = new Source(command.servers.source(), subscription);
      History slot = History.NONE.of(source);
      source.awaitFreeSlot();
      command.resolveToFinish();
      try {
        source.dropSlot();
      } catch (SQLException e) {
        if (!Endpoint.isDoubt(e)) {
          throw e;
        }
        command.insist(unfinished, fresh -> new Source(fresh.source(), subscription).dropSlot());
      }
      command.insist(unfinished, _ -> leftSlots.forget(slot));
    }
    command.insist(unfinished, this::dropProgress);
    return List.of();
  }

  private void dropProgress(Servers servers) throws SQLException {
    try {
      Sql target = servers.target();
      target.atomically(() -> {
        Progress last =
            servers.subscription.slot() == null
                ? Progress.locked(target, servers.subscription)
                : null;
        if (last != null) {
          leftSlots.keep(last);
        }
        Progress.drop(target, servers.subscription);
      });
    } catch (SQLException e) {
      // Its database is gone, or its owner cannot log in any more.
      if (!Sql.is(e, SqlState.INVALID_CATALOG_NAME, SqlState.INSUFFICIENT_PRIVILEGE)
          && !String.valueOf(e.getSQLState()).startsWith("28")) {
        throw e;
      }
    }
  }

  /** For each table: its name, the rows on the source and here, and whether all are the same. */
  private static List<List<String>> compare(Command command) throws SQLException {
    Servers servers = command.servers;
    Sql target = servers.target();
    Source source = new Source(servers.source(), servers.subscription);
    source.tablesFitting(target, source.copiedTables(target));
    try (Snapshot snapshot = Follower.catchUp(servers)) {
      Set<String> names = Comparison.tablesFor(source, target, source.copiedTables(target));
      Map<String, Comparison.Verdict> verdicts = Comparison.of(servers, names, snapshot);
      List<List<String>> rows = new ArrayList<>();
      for (String name : names.stream().sorted().toList()) {
        Comparison.Verdict verdict = verdicts.get(name);
        if (verdict == null) {
          throw Table.changedMeanwhile(name);
        }
        rows.add(
            List.of(
                name,
                String.valueOf(verdict.sourceRows()),
                String.valueOf(verdict.rows()),
                String.valueOf(verdict.same())));
      }
      return rows;
    }
  }

  /** For a planned stop, since no other controller can go on with a command. */
  public void awaitCommands(Consumer<String> waitingFor) {
    for (boolean busy = !commands.isEmpty(); busy; ) {
      waitingFor.accept("a subscription's command");
      busy = !commands.isEmpty();
      // The last of these pauses lets the answer go out.
      LockSupport.parkNanos(Worker.AFTER_FAULT.toNanos());
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    commands.values().forEach(Command::abandon);
    workers.keySet().forEach(this::stop);
  }
}
