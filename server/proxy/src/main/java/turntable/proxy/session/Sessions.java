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
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.controlapi.ControlProtocol;
import turntable.metadata.DatabaseRights;
import turntable.metadata.Item;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.notify.Feed;
import turntable.proxy.plan.Scope;
import turntable.proxy.settings.ProxySettings;
import turntable.proxy.spi.Activity;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Overdue;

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

  /** A frozen proxy delays the others' answers by no more than this. */
  static final Duration MAX_PEER_WAIT = Duration.ofSeconds(2);

  /** Shorter than a dial's own limit, whose end would look like a refusal. */
  private static final Duration MISSING_PEER_WAIT = Duration.ofMillis(800);

  /** Kept back so that an administrator can get into a full proxy. */
  private static final int RESERVED_CONNECTIONS = 3;

  private final Transport transport;
  private final Catalog catalog;
  private final Feed feed;
  private final ProxySettings settings;
  private final RecentProxies recent = new RecentProxies();
  private final Map<Integer, Session> byProcessId = new ConcurrentHashMap<>();

  /** Guarded by this. */
  private final Map<Long, Set<Integer>> idsByRole = new HashMap<>();

  /** Guarded by this. */
  private boolean stopping;

  /** Guarded by this. */
  private boolean leaving;

  public Sessions(Transport transport, Catalog catalog, ProxySettings settings) {
    this.transport = transport;
    this.catalog = catalog;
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
   * Admits no more sessions, and has each end once it is outside a transaction. Sessions are asked
   * {@code gap} apart.
   */
  public void endGradually(Duration gap) {
    synchronized (this) {
      stopping = true;
    }
    long due = System.nanoTime();
    for (Session session : byProcessId.values()) {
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
      Set<Integer> others = new HashSet<>(idsOf(role.id()));
      askPeers(OF_ROLE, new OfRole(role.id())).stream()
          .flatMap(Optional::stream)
          .forEach(found -> others.addAll(found.processIds()));
      others.remove(session.processId());
      DatabaseRights.requireRoom(role, others.size());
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
        .map(id -> Scope.TEMP_PREFIX + id)
        .collect(Collectors.toSet());
  }

  public synchronized void remove(Session session, Item role) {
    byProcessId.remove(session.processId());
    idsByRole.getOrDefault(role.id(), new HashSet<>()).remove(session.processId());
  }

  public boolean signal(Signal signal) {
    Session own = byProcessId.get(signal.processId());
    boolean servedHere = own != null && !own.client().isAwaited();
    boolean found = deliver(signal);
    return servedHere
        ? found
        : askPeers(SIGNAL, signal).stream().flatMap(Optional::stream).anyMatch(Delivered::found)
            || found
            // It may have moved here meanwhile.
            || deliver(signal);
  }

  List<Activity> everywhere() {
    // A session that is moving is at two proxies.
    Set<Integer> seen = new HashSet<>();
    List<Activity> before = local().toList();
    List<Optional<Listing>> others = askPeers(LIST, Method.NOTHING);
    return Stream.of(before.stream(), listed(others), local())
        .flatMap(some -> some)
        .filter(each -> seen.add(each.processId()))
        .toList();
  }

  /** Null only if each proxy of the last minute has ended, or says that it has no such session. */
  @Nullable Activity find(int processId) {
    Session own = byProcessId.get(processId);
    if (own != null) {
      return own.describe();
    }
    List<Optional<Listing>> answers = askPeers(LIST, Method.NOTHING);
    Optional<Activity> found =
        Stream.concat(listed(answers), local())
            .filter(each -> each.processId() == processId)
            .findAny();
    if (found.isEmpty()
        && (answers.stream().anyMatch(Optional::isEmpty) || missingProxyMayHave(processId))) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE, "a proxy that may have the session does not answer");
    }
    return found.orElse(null);
  }

  /** To be called several times a second. */
  public void noteFleet() {
    recent.missingFrom(catalog.fleet());
  }

  private boolean missingProxyMayHave(int processId) {
    return RetryBudget.waitFor(whole -> {
      Deadline deadline = whole.atMost(MISSING_PEER_WAIT);
      List<Optional<Listing>> answers =
          ask(recent.missingFrom(catalog.fleet()).stream(), LIST, Method.NOTHING, deadline);
      // One that has ended refuses the connection at once.
      return deadline.passed() || listed(answers).anyMatch(each -> each.processId() == processId);
    });
  }

  private static Stream<Activity> listed(List<Optional<Listing>> answers) {
    return answers.stream().flatMap(Optional::stream).flatMap(each -> each.sessions().stream());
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

  /** The other proxies' answers, each empty if none came. */
  public <Q, R> List<Optional<R>> askPeers(Method<Q, R> method, Q request) {
    return RetryBudget.waitFor(deadline ->
        ask(
            catalog.fleet().withRole(Member.Role.PROXY).stream().map(Member::address),
            method,
            request,
            deadline.atMost(MAX_PEER_WAIT)));
  }

  private <Q, R> List<Optional<R>> ask(
      Stream<Address> proxies, Method<Q, R> method, Q request, Deadline deadline) {
    List<CompletableFuture<Optional<R>>> calls =
        proxies
            .filter(peer -> !peer.equals(settings.self().address()))
            .map(peer ->
                transport
                    .call(peer, method, request, deadline)
                    .handle((reply, _) -> Optional.ofNullable(reply)))
            .toList();
    return calls.stream().map(Overdue::await).toList();
  }
}
