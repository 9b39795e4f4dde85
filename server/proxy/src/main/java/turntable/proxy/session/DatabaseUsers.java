package turntable.proxy.session;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Member;
import turntable.controlapi.RecordWriter;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Mirror;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.proxy.dispatch.retry.Reruns;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.proxy.spi.SessionInfo.DatabaseUse;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Overdue;

/**
 * Tells which proxies have sessions in a database, even while one is paused or cut off. Before its
 * first login a proxy leaves a record under the database's entry. Whoever drops the database asks
 * each proxy that has a record. One that answers "none" writes its record again at the next login,
 * so that login and the drop cannot both succeed. Safe for several threads.
 */
public final class DatabaseUsers {
  /** Of the records' names. */
  public static final String PREFIX = "sessions/";

  private static final Logger LOG = LoggerFactory.getLogger(DatabaseUsers.class);

  /** Clients that connect for each request then cost few commits. */
  private static final Duration LINGER = Duration.ofSeconds(10);

  /** {@code proxy} is the {@link Member#key} in a record. */
  record Question(long database, String proxy) {}

  record Released(boolean unused) {}

  private static final Method<Question, Released> RELEASE =
      Method.of("proxy.release-database", Question.class, Released.class);

  /** This proxy's use of one database. The counts are guarded by the outer object. */
  private static final class Use {
    int sessions;
    boolean lingering;
    volatile boolean recorded;
  }

  private final Transport transport;
  private final Catalog catalog;
  private final Mirror mirror;
  private final RecordWriter records;
  private final Member self;
  private final BooleanSupplier hasNamesake;

  /** Guarded by this. */
  private final Map<Long, Use> uses = new HashMap<>();

  /** Guarded by this. */
  private boolean closed;

  /** {@code hasNamesake} says whether another process runs under this proxy's name. */
  public DatabaseUsers(
      Transport transport,
      Catalog catalog,
      Mirror mirror,
      RecordWriter records,
      Member self,
      BooleanSupplier hasNamesake) {
    this.hasNamesake = hasNamesake;
    this.transport = transport;
    this.catalog = catalog;
    this.mirror = mirror;
    this.records = records;
    this.self = self;
    transport.serveBlocking(RELEASE, this::answer);
  }

  /** A proxy also answers for the runs of its own that have ended. */
  private Released answer(Question question) {
    return new Released(
        question.proxy().equals(self.key())
            ? release(question.database())
            : !hasNamesake.getAsBoolean());
  }

  private static boolean isRunOf(String proxy, Member member) {
    return proxy.equals(member.name()) || proxy.startsWith(member.name() + " ");
  }

  /** Runs a session, during which its database counts as in use. */
  public void during(Database database, Runnable session) {
    if (database.id() == Entries.FIRST_DATABASE) {
      session.run();
      return;
    }
    Use use = enter(database.id());
    try {
      Reruns.runUntilCurrent(() -> {
        if (!use.recorded && !record(database)) {
          throw new StalePlanException();
        }
        use.recorded = true;
      });
      session.run();
    } finally {
      leave(use);
    }
  }

  private synchronized Use enter(long database) {
    Use use = uses.computeIfAbsent(database, _ -> new Use());
    use.sessions++;
    return use;
  }

  private synchronized void leave(Use use) {
    if (--use.sessions == 0 && !use.lingering) {
      use.lingering = true;
      Thread.startVirtualThread(() -> withdrawLater(use));
    }
  }

  private void withdrawLater(Use use) {
    LockSupport.parkNanos(LINGER.toNanos());
    synchronized (this) {
      use.lingering = false;
      if (closed || use.sessions > 0 || !uses.containsValue(use)) {
        return;
      }
    }
    withdrawUnused();
  }

  private synchronized boolean release(long database) {
    return uses.computeIfPresent(database, (_, use) -> use.sessions > 0 ? use : null) == null;
  }

  private boolean record(Database database) {
    Entries entries = RetryBudget.waitFor(mirror::confirmed);
    if (entries.byId(database.id()) == null) {
      throw new SqlException(
          SqlState.INVALID_CATALOG_NAME, "database \"" + database.name() + "\" does not exist");
    }
    Item old = entries.byName(ownName(database.id()));
    return records.commit(
        old != null
            ? new EntryChange.Replace(old.entry(), old.entry().definedAt())
            : new EntryChange.Create(
                new Entry(
                    ownName(database.id()), records.newId(), Entry.Kind.RECORD, 0, new byte[0]),
                Engine.A));
  }

  /** Takes back this proxy's records where it has no session, so that no drop need ask it. */
  public void withdrawUnused() {
    try {
      Entries entries = RetryBudget.waitFor(mirror::confirmed);
      entries
          .ofKind(Entry.Kind.DATABASE)
          .forEach(database -> {
            for (Item record : entries.recordsUnder(database.id()).toList()) {
              Question question =
                  new Question(database.id(), record.name().substring(PREFIX.length()));
              if (isRunOf(question.proxy(), self) && answer(question).unused()) {
                records.commit(new EntryChange.Drop(record.id(), record.entry().definedAt()));
              }
            }
          });
    } catch (SqlException | RpcException failure) {
      LOG.debug("A database's drop will have to ask this proxy: {}", failure.getMessage());
    }
  }

  /** For a proxy that stops. It does not wait long, as the catalog may have stopped first. */
  public void close() {
    synchronized (this) {
      closed = true;
      if (uses.isEmpty()) {
        return;
      }
    }
    CompletableFuture.runAsync(this::withdrawUnused, Thread::startVirtualThread)
        .completeOnTimeout(null, 1, TimeUnit.SECONDS)
        .join();
  }

  /** It stays true of the database only while the records under it are as in these entries. */
  DatabaseUse useOf(long database, Entries entries) {
    return RetryBudget.waitFor(
        deadline -> useOf(database, entries, deadline.atMost(OtherProxies.MAX_WAIT)));
  }

  private DatabaseUse useOf(long database, Entries entries, Deadline deadline) {
    List<CompletableFuture<DatabaseUse>> answers =
        entries
            .recordsUnder(database)
            .map(record -> ask(record.name().substring(PREFIX.length()), database, deadline))
            .toList();
    return answers.stream().map(Overdue::await).max(Enum::compareTo).orElse(DatabaseUse.NONE);
  }

  private CompletableFuture<DatabaseUse> ask(String proxy, long database, Deadline deadline) {
    Function<Boolean, DatabaseUse> known = unused -> unused ? DatabaseUse.NONE : DatabaseUse.SOME;
    if (proxy.equals(self.key())) {
      return CompletableFuture.completedFuture(known.apply(release(database)));
    }
    return catalog.fleet().withRole(Member.Role.PROXY).stream()
        .filter(peer -> isRunOf(proxy, peer))
        .max(Comparator.comparing(peer -> peer.key().equals(proxy)))
        .map(peer ->
            transport
                .call(peer.address(), RELEASE, new Question(database, proxy), deadline)
                .thenApply(reply -> known.apply(reply.unused()))
                .exceptionally(_ -> DatabaseUse.UNKNOWN))
        .orElseGet(() -> CompletableFuture.completedFuture(DatabaseUse.UNKNOWN));
  }

  private Entry.Name ownName(long database) {
    return new Entry.Name(Entry.Space.RECORD, database, PREFIX + self.key());
  }
}
