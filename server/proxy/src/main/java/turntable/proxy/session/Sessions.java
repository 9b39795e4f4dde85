package turntable.proxy.session;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.controlapi.ControlProtocol;
import turntable.metadata.DatabaseRights;
import turntable.metadata.Item;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.proxy.notify.Feed;
import turntable.proxy.plan.NameContext;
import turntable.proxy.settings.ProxySettings;
import turntable.proxy.spi.Activity;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** This proxy's sessions, and the way to those of the other proxies. Safe for several threads. */
public final class Sessions {
  /**
   * {@code secret} is the key in a client's cancel request, or null if the sender has checked the
   * user's rights.
   */
  public record Signal(int processId, @Nullable Integer secret, boolean terminate) {}

  record Delivered(boolean found) {}

  record Listing(List<Activity> sessions) {}

  record OfRole(long roleId) {}

  record Found(List<Integer> processIds) {}

  private static final Method<OfRole, Found> OF_ROLE =
      Method.of("proxy.sessions-of-role", OfRole.class, Found.class);
  private static final Method<Signal, Delivered> SIGNAL =
      Method.of("proxy.signal", Signal.class, Delivered.class);
  private static final Method<Method.Nothing, Listing> LIST =
      Method.of("proxy.sessions", Method.Nothing.class, Listing.class);

  /** Kept back so that an administrator can get into a full proxy. */
  private static final int RESERVED_CONNECTIONS = 3;

  private final OtherProxies others;
  private final Feed feed;
  private final ProxySettings settings;
  private final Map<Integer, Session> byProcessId = new ConcurrentHashMap<>();

  /** Guarded by this. */
  private final Map<Long, Set<Integer>> idsByRole = new HashMap<>();

  /** Guarded by this. */
  private boolean stopping;

  /** Guarded by this. */
  private boolean leaving;

  public Sessions(
      Transport transport, Catalog catalog, ProxySettings settings, OtherProxies others) {
    this.others = others;
    this.feed = new Feed(catalog);
    this.settings = settings;
    transport.serve(
        SIGNAL, signal -> CompletableFuture.completedFuture(new Delivered(deliver(signal))));
    transport.serveBlocking(OF_ROLE, asked -> new Found(idsOf(asked.roleId())));
    transport.serveBlocking(LIST, _ -> new Listing(local().toList()));
    transport.serveBlocking(
        ControlProtocol.MAKES_TABLES_ON_A,
        _ ->
            byProcessId.values().stream()
                .anyMatch(each -> each.transaction().staged().makesTableOnA()));
  }

  /**
   * Admits no more sessions, and has each of those chosen end once it is outside a transaction.
   * They are asked {@code gap} apart.
   */
  public void endGradually(Predicate<Session> chosen, Duration gap) {
    synchronized (this) {
      stopping = true;
    }
    long due = System.nanoTime();
    for (Session session : byProcessId.values().stream().filter(chosen).toList()) {
      session.endWhenIdle();
      due += gap.toNanos();
      LockSupport.parkNanos(due - System.nanoTime());
    }
  }

  Feed feed() {
    return feed;
  }

  public int count() {
    return byProcessId.size();
  }

  public void endAll() {
    byProcessId.values().forEach(Session::terminate);
  }

  /** As in PostgreSQL, two logins that race for a role's last place may both be refused. */
  public void add(Session session, Item role) {
    admit(session, role);
    if (role.role().connectionLimit() < 0 || role.role().administrator()) {
      return;
    }
    try {
      // A session that is moving is at two proxies.
      Set<Integer> ids = new HashSet<>(idsOf(role.id()));
      others
          .askFleet(OF_ROLE, new OfRole(role.id()))
          .forEach(found -> ids.addAll(found.processIds()));
      ids.remove(session.processId());
      DatabaseRights.requireRoom(role, ids.size());
    } catch (RuntimeException refusal) {
      remove(session, role);
      throw refusal;
    }
  }

  private synchronized List<Integer> idsOf(long roleId) {
    return List.copyOf(idsByRole.getOrDefault(roleId, Set.of()));
  }

  private synchronized void admit(Session session, Item role) {
    if (stopping) {
      throw Session.proxyIsStopping();
    }
    boolean administrator = role.role().administrator();

    if (byProcessId.size()
        >= settings.maxConnections() + (administrator ? RESERVED_CONNECTIONS : 0)) {
      throw new SqlException(SqlState.TOO_MANY_CONNECTIONS, "sorry, too many clients already");
    }
    DatabaseRights.requireRoom(role, idsByRole.getOrDefault(role.id(), Set.of()).size());
    enter(session, role);
  }

  /** Takes no more sessions from other proxies, which may not have heard yet that it is leaving. */
  public synchronized void stopAdopting() {
    leaving = true;
  }

  /** For a session that another proxy has admitted. */
  public synchronized void adopt(Session session, Item role) {
    if (stopping
        || leaving
        || byProcessId.containsKey(session.processId())
        || byProcessId.size() >= settings.maxConnections() + RESERVED_CONNECTIONS) {
      throw new IllegalStateException("this proxy cannot take the session now");
    }
    enter(session, role);
  }

  private void enter(Session session, Item role) {
    idsByRole.computeIfAbsent(role.id(), _ -> new HashSet<>()).add(session.processId());
    byProcessId.put(session.processId(), session);
  }

  /** The names that the sessions here have, or would give, their temporary schemas. */
  Set<String> temporarySchemas() {
    return byProcessId.keySet().stream()
        .map(id -> NameContext.TEMP_PREFIX + id)
        .collect(Collectors.toSet());
  }

  public synchronized void remove(Session session, Item role) {
    byProcessId.remove(session.processId());
    idsByRole.getOrDefault(role.id(), new HashSet<>()).remove(session.processId());
  }

  /** What became of a signal. */
  public enum Delivery {
    DONE,
    NO_SESSION,
    /** A proxy that is silent may yet deliver it. */
    UNKNOWN
  }

  public Delivery signal(Signal signal) {
    Session own = byProcessId.get(signal.processId());
    boolean servedHere = own != null && !own.client().isAwaited();
    boolean found = deliver(signal);
    if (servedHere) {
      return found ? Delivery.DONE : Delivery.NO_SESSION;
    }
    OtherProxies.Answers<Delivered> answers = others.askAll(SIGNAL, signal, Delivered::found);
    // It may have moved here meanwhile.
    if (found || answers.replies().stream().anyMatch(Delivered::found) || deliver(signal)) {
      return Delivery.DONE;
    }
    return answers.silent().isEmpty() ? Delivery.NO_SESSION : Delivery.UNKNOWN;
  }

  /** {@code leftOut} is given the name of each proxy whose sessions may be missing. */
  List<Activity> everywhere(Consumer<String> leftOut) {
    // A session that is moving is at two proxies.
    Set<Integer> seen = new HashSet<>();
    List<Activity> before = local().toList();
    OtherProxies.Answers<Listing> answers = others.askAll(LIST, Method.NOTHING, _ -> false);
    answers.silent().forEach(leftOut);
    return Stream.of(before.stream(), listed(answers), local())
        .flatMap(some -> some)
        .filter(each -> seen.add(each.processId()))
        .toList();
  }

  /** Null only if each proxy has ended, or says that it has no such session. */
  @Nullable Activity find(int processId) {
    Session own = byProcessId.get(processId);
    if (own != null) {
      return own.describe();
    }
    Predicate<Activity> wanted = each -> each.processId() == processId;
    OtherProxies.Answers<Listing> answers =
        others.askAll(LIST, Method.NOTHING, reply -> reply.sessions().stream().anyMatch(wanted));
    Optional<Activity> found = Stream.concat(listed(answers), local()).filter(wanted).findAny();
    if (found.isEmpty() && !answers.silent().isEmpty()) {
      throw new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "a proxy that may have the session does not answer: " + answers.silent().getFirst())
          .with('H', "If its machine is lost for good, delete the proxy from cluster.json.");
    }
    return found.orElse(null);
  }

  private static Stream<Activity> listed(OtherProxies.Answers<Listing> answers) {
    return answers.replies().stream().flatMap(each -> each.sessions().stream());
  }

  public Stream<Activity> local() {
    return byProcessId.values().stream().map(Session::describe);
  }

  private boolean deliver(Signal signal) {
    Session session = byProcessId.get(signal.processId());
    if (session == null || (signal.secret() != null && signal.secret() != session.secret())) {
      return false;
    }
    if (signal.terminate()) {
      session.terminate();
    } else {
      session.cancel("user request");
    }
    return true;
  }
}
