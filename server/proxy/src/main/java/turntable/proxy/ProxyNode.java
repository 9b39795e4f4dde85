package turntable.proxy;

import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.IdSource;
import turntable.catalog.api.Leave;
import turntable.controlapi.RecordWriter;
import turntable.kernel.Resources;
import turntable.metadata.Item;
import turntable.metadata.Mirror;
import turntable.metadata.Numbers;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.proxy.admin.ControlViews;
import turntable.proxy.admin.ControllerClient;
import turntable.proxy.admin.DriftProcedures;
import turntable.proxy.admin.EngineEvidence;
import turntable.proxy.admin.MigrationProcedures;
import turntable.proxy.admin.StatementCheck;
import turntable.proxy.admin.SubscriptionCommands;
import turntable.proxy.batch.Batches;
import turntable.proxy.ddl.upgrade.DefinitionUpgrade;
import turntable.proxy.dispatch.Dispatcher;
import turntable.proxy.dispatch.FleetDispatcher;
import turntable.proxy.dispatch.fleet.OpenWork;
import turntable.proxy.drift.DriftGuard;
import turntable.proxy.drift.Quarantines;
import turntable.proxy.drift.Rebinding;
import turntable.proxy.move.Arrivals;
import turntable.proxy.move.Balance;
import turntable.proxy.move.Departures;
import turntable.proxy.move.Dismissal;
import turntable.proxy.move.Evacuation;
import turntable.proxy.move.Ports;
import turntable.proxy.plan.PlanCache;
import turntable.proxy.plan.ResultCache;
import turntable.proxy.protocol.Login;
import turntable.proxy.protocol.Tally;
import turntable.proxy.session.DatabaseUsers;
import turntable.proxy.session.OtherProxies;
import turntable.proxy.session.Services;
import turntable.proxy.session.Session;
import turntable.proxy.session.Sessions;
import turntable.proxy.session.TemporarySchema;
import turntable.proxy.settings.ProxySettings;
import turntable.proxy.spi.Procedure;
import turntable.proxy.statistics.Statistics;
import turntable.proxy.system.SystemViews;
import turntable.proxy.transaction.StoppedSources;
import turntable.proxy.wire.Listener;
import turntable.sql.memory.MemoryAccount;

/** One proxy. It answers clients from when its constructor returns until it is closed. */
public final class ProxyNode implements AutoCloseable {
  /** A proxy may start before the catalog has elected a leader. */
  private static final Duration MAX_START_WAIT = Duration.ofMinutes(2);

  /** How long open transactions get to finish when the proxy stops. */
  private static final Duration MAX_DRAIN_WAIT = Duration.ofSeconds(5);

  /**
   * Clients are sent away one by one. All at once, they would swamp a peer that has just restarted
   * and has compiled nothing.
   */
  private static final Duration HAND_OVER_GAP = Duration.ofMillis(10);

  private static final Duration MAX_HAND_OVER_TIME = Duration.ofSeconds(30);
  private static final Duration DRAIN_CHECK_INTERVAL = Duration.ofMillis(10);

  private final Services services;
  private final Tally tally = new Tally();
  private final Login login;
  private final Listener listener;
  private final Evacuation evacuation;
  private final int sqlPort;

  public ProxyNode(
      Transport transport, EventLoopGroup loops, Catalog catalog, ProxySettings settings) {
    this(transport, loops, catalog, settings, null, () -> false, Map::of);
  }

  /**
   * A proxy that may share its name with other processes.
   *
   * @param predecessor the one whose ports it takes over, if any
   * @param hasNamesake whether any of them still runs
   * @param describedProxies each address that one of the cluster's proxies may have, with its name
   */
  public ProxyNode(
      Transport transport,
      EventLoopGroup loops,
      Catalog catalog,
      ProxySettings settings,
      @Nullable Address predecessor,
      BooleanSupplier hasNamesake,
      Supplier<Map<Address, String>> describedProxies) {
    SslContext tls = settings.tls() == null ? null : sslContext(settings.tls());
    IdSource ids = new IdSource(catalog);
    Mirror mirror = new Mirror(catalog);
    Dispatcher dispatcher =
        new FleetDispatcher(transport, catalog, mirror, ids, settings.self().address());
    ScheduledThreadPoolExecutor timer =
        new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("statement-timeouts").daemon().factory());
    timer.setRemoveOnCancelPolicy(true);
    SystemViews system = new SystemViews(catalog, dispatcher);

    RecordWriter records = new RecordWriter(catalog, ids);
    Quarantines quarantines = new Quarantines(mirror, records);
    MigrationProcedures migrations = new MigrationProcedures(catalog, records);
    ControllerClient controller = new ControllerClient(transport, catalog);
    SubscriptionCommands subscriptions = new SubscriptionCommands(controller, records);
    EngineEvidence evidence = new EngineEvidence(catalog, controller);
    ControlViews.addTo(system, mirror, controller, evidence, dispatcher::reachesEngineB);
    DriftGuard guard =
        new DriftGuard(
            transport, catalog, dispatcher, quarantines, records, new Rebinding(mirror, system));
    OtherProxies others =
        new OtherProxies(transport, catalog, settings.self().address(), describedProxies);
    Sessions sessions = new Sessions(transport, catalog, settings, others);
    services =
        new Services(
            settings,
            catalog,
            mirror,
            dispatcher,
            guard,
            records,
            new PlanCache(Runtime.getRuntime().maxMemory() / 3),
            new ResultCache(Runtime.getRuntime().maxMemory() / 16),
            system,
            Resources.ofProxy(),
            MemoryAccount.ofHeap(),
            sessions,
            new Statistics(transport, others::askAll),
            new DatabaseUsers(transport, catalog, mirror, records, settings.self(), hasNamesake),
            Numbers.entryIds(catalog),
            Stream.of(
                    migrations.all(),
                    subscriptions.procedures(),
                    evidence.procedures(),
                    new StatementCheck(guard, controller).procedures(),
                    DriftProcedures.all(quarantines, dispatcher::hasEngineA))
                .flatMap(List::stream)
                .collect(Collectors.toMap(Procedure::name, procedure -> procedure)),
            subscriptions,
            new StoppedSources(transport, catalog),
            timer);
    catalog.joinHolding(settings.self(), dispatcher.openWork()::oldestPositions);
    FirstEntries.ensure(services, Deadline.after(MAX_START_WAIT));
    // The first id waits for the catalog, which no statement's deadline allows for.
    ids.next();
    new DefinitionUpgrade(mirror, dispatcher, services.entryIds(), system).run(MAX_START_WAIT);
    discardOrphans(TemporarySchema.ofEarlierRuns(services), hasNamesake);
    services.databases().withdrawUnused();
    Departures departures = new Departures(transport, settings.self());
    login = new Login(services, tally, departures);
    listener = new Listener(loops, tls, services.memory(), login::serve);
    evacuation = new Evacuation(services, listener, departures);
    new Arrivals(services, listener, login::resume).open(transport);
    Balance.keep(transport, services, departures);
    var _ =
        services.timer().scheduleWithFixedDelay(others::noteFleet, 0, 250, TimeUnit.MILLISECONDS);
    var _ = timer.scheduleWithFixedDelay(services.sources()::noteFleet, 0, 1, TimeUnit.SECONDS);
    Ports ports = new Ports(transport, listener, predecessor);
    try {
      sqlPort = ports.listen(settings.host(), settings.sqlPort(), false);
      if (settings.endpointPort() != 0) {
        ports.listen(settings.host(), settings.endpointPort(), true);
      }
    } catch (RuntimeException portTaken) {
      listener.close();
      throw portTaken;
    }
  }

  /** While an earlier run lives, its sessions may yet come here. */
  private void discardOrphans(List<Item> schemas, BooleanSupplier hasNamesake) {
    if (!hasNamesake.getAsBoolean()) {
      TemporarySchema.discardOrphans(services, schemas, hasNamesake);
    } else if (!schemas.isEmpty() && !services.timer().isShutdown()) {
      var _ =
          services
              .timer()
              .schedule(
                  () -> Thread.startVirtualThread(() -> discardOrphans(schemas, hasNamesake)),
                  1,
                  TimeUnit.SECONDS);
    }
  }

  /** Says that a client which connects again reaches a sound proxy, if there is one. */
  public void standBehindBalancer() {
    Dismissal.keep(services, evacuation.departures());
  }

  public int sessionCount() {
    return services.sessions().count();
  }

  public OpenWork.Oldest oldestSnapshot() {
    return services.dispatcher().openWork().oldest();
  }

  public Tally.Totals totals() {
    return tally.totals();
  }

  public Batches.Counts batchCounts() {
    return login.batchCounts();
  }

  public int sqlPort() {
    return sqlPort;
  }

  /** Gives every session to the process that has taken over its ports, and leaves the fleet. */
  public void giveWay(Consumer<String> waitingFor) {
    Leave leave = new Leave(services.catalog(), services.settings().self());
    services.sessions().stopAdopting();
    listener.stopAccepting();
    leave.standAside();
    evacuation.toSuccessor(waitingFor);
    leave.go();
    stopChores();
  }

  /**
   * For a stop with no successor. Other proxies on this machine get the sessions that can go there.
   */
  public void leave(Consumer<String> waitingFor) {
    services.sessions().stopAdopting();
    listener.stopAccepting();
    services.catalog().askForShare(0);
    evacuation.toNeighbours(MAX_DRAIN_WAIT, this::sendAway, waitingFor);
  }

  private void sendAway(Predicate<Session> chosen) {
    Duration spread = MAX_HAND_OVER_TIME.dividedBy(Math.max(1, sessionCount()));
    services
        .sessions()
        .endGradually(chosen, spread.compareTo(HAND_OVER_GAP) < 0 ? spread : HAND_OVER_GAP);
  }

  /** How many clients' sessions have moved on, while this process still decrypts for them. */
  public long relayed() {
    return listener.relayed();
  }

  /** Takes no more clients, and ends each session as soon as it is between transactions. */
  @Override
  public void close() {
    listener.stopAccepting();
    sendAway(_ -> true);
    Deadline deadline = Deadline.after(MAX_DRAIN_WAIT);
    while (sessionCount() > 0 && !deadline.passed()) {
      LockSupport.parkNanos(DRAIN_CHECK_INTERVAL.toNanos());
    }
    services.sessions().endAll();
    listener.close();
    stopChores();
  }

  private void stopChores() {
    services.databases().close();
    services.timer().shutdownNow();
    services.drift().close();
  }

  private static SslContext sslContext(ProxySettings.Tls tls) {
    try {
      return SslContextBuilder.forServer(tls.certificateChain().toFile(), tls.privateKey().toFile())
          .build();
    } catch (SSLException e) {
      throw new IllegalArgumentException("cannot use the certificate " + tls.certificateChain(), e);
    }
  }
}
