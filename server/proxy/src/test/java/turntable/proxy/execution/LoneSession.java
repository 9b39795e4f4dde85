package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Function;
import turntable.catalog.LocalCatalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.IdSource;
import turntable.catalog.api.Member;
import turntable.controlapi.RecordWriter;
import turntable.kernel.Resources;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Mirror;
import turntable.metadata.Numbers;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.proxy.admin.ControllerClient;
import turntable.proxy.admin.SubscriptionCommands;
import turntable.proxy.command.NamedStatements;
import turntable.proxy.dispatch.Dispatcher;
import turntable.proxy.dispatch.FleetDispatcher;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.drift.DriftGuard;
import turntable.proxy.drift.Quarantines;
import turntable.proxy.notify.Notification;
import turntable.proxy.plan.PlanCache;
import turntable.proxy.plan.ResultCache;
import turntable.proxy.session.Client;
import turntable.proxy.session.Database;
import turntable.proxy.session.DatabaseUsers;
import turntable.proxy.session.OtherProxies;
import turntable.proxy.session.Services;
import turntable.proxy.session.Session;
import turntable.proxy.session.Sessions;
import turntable.proxy.settings.ProxySettings;
import turntable.proxy.settings.StartupSettings;
import turntable.proxy.statistics.Statistics;
import turntable.proxy.system.SystemViews;
import turntable.proxy.transaction.StoppedSources;
import turntable.sql.SqlException;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.sql.type.SqlType;

/** A session with no client and no network, over a catalog in memory. */
final class LoneSession implements AutoCloseable {
  private static final long ROLE = 20_000;
  private static final long SCHEMA = 20_001;

  /** Owns the tables, and is not the session's role. */
  static final long OWNER = 20_002;

  /** Has no rights. */
  private static final long GUEST = 20_003;

  final Session session;
  private final Dispatcher real;
  private final Mirror mirror;
  private long nextId = 20_010;

  LoneSession(ScriptedWriter writer) {
    Transport transport = new NoNetwork();
    LocalCatalog catalog = new LocalCatalog();
    IdSource ids = new IdSource(catalog);
    mirror = new Mirror(catalog);
    Member self = new Member("proxy", Member.Role.PROXY, new Address("127.0.0.1", 1), "", 1);
    ProxySettings settings =
        new ProxySettings(self, "", 0, 0, "test", "admin", "unused", "unused", 1, null);
    real = new FleetDispatcher(transport, catalog, mirror, ids, self.address());
    Dispatcher dispatcher = writer.behind(real);
    RecordWriter records = new RecordWriter(catalog, ids);
    OtherProxies others = new OtherProxies(transport, catalog, self.address(), Map::of);
    Sessions sessions = new Sessions(transport, catalog, settings, others);
    Services services =
        new Services(
            settings,
            catalog,
            mirror,
            dispatcher,
            new DriftGuard(
                transport,
                catalog,
                real,
                new Quarantines(mirror, records),
                records,
                _ -> List.of()),
            records,
            new PlanCache(1 << 20),
            new ResultCache(0),
            new SystemViews(catalog, dispatcher),
            Resources.serial(),
            MemoryAccount.ofHeap(),
            sessions,
            new Statistics(transport, others::askAll),
            new DatabaseUsers(transport, catalog, mirror, records, self, () -> false),
            Numbers.entryIds(catalog),
            Map.of(),
            new SubscriptionCommands(new ControllerClient(transport, catalog), records),
            new StoppedSources(transport, catalog),
            Executors.newSingleThreadScheduledExecutor());
    Item role = createRole("admin", ROLE);
    createRole("owner", OWNER);
    createRole("guest", GUEST);
    create(
        new Entry.Name(Entry.Space.SCHEMA, 0, "public"),
        SCHEMA,
        Entry.Kind.SCHEMA,
        StoredObject.Schema.standardPublic(ROLE).toBytes());
    NamedStatements named = new NamedStatements();
    session =
        new Session(
            services,
            new NoClient(),
            named.portals(),
            named,
            1,
            0,
            role,
            new Database(Entries.FIRST_DATABASE, "test"),
            StartupSettings.of(role, Map.of(), Map.of(), 1));
    session.arrive("");
  }

  private Item createRole(String name, long id) {
    return create(
        new Entry.Name(Entry.Space.ROLE, 0, name),
        id,
        Entry.Kind.ROLE,
        new StoredObject.Role(id == ROLE, id == ROLE, "", -1, List.of(), Map.of()).toBytes());
  }

  /** It has one column, {@code n}. */
  Item createTable(String name) {
    Definition.Table table =
        new Definition.Table(
            List.of(
                new Definition.TableColumn(
                    1, "n", SqlType.INT8, false, null, Definition.Identity.NONE, null)),
            null,
            List.of(),
            List.of(),
            2);
    return create(
        new Entry.Name(Entry.Space.RELATION, SCHEMA, name),
        nextId++,
        Entry.Kind.TABLE,
        ((StoredObject.Rel) StoredObject.fromBytes(StoredObject.tableBytes(table)))
            .with(Access.ownedBy(OWNER))
            .toBytes());
  }

  void drop(Item item) {
    Transaction work = real.begin(Transaction.Isolation.READ_COMMITTED);
    work.stage(new EntryChange.Drop(item.id(), item.entry().definedAt()));
    work.commit();
  }

  private Item create(Entry.Name name, long id, Entry.Kind kind, byte[] definition) {
    Transaction work = real.begin(Transaction.Isolation.READ_COMMITTED);
    work.stage(new EntryChange.Create(new Entry(name, id, kind, 0, definition), Engine.A));
    work.commit();
    return requireNonNull(RetryBudget.waitFor(mirror::confirmed).byId(id));
  }

  @Override
  public void close() {
    session.services().drift().close();
    session.services().timer().shutdownNow();
  }

  private static final class NoNetwork implements Transport {
    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, Method<Q, R> method, Q request, Deadline deadline) {
      throw new AssertionError("called " + method);
    }

    @Override
    public <Q> void send(Address to, Method<Q, ?> method, Q request) {
      throw new AssertionError("sent " + method);
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {}
  }

  private static final class NoClient implements Client {
    @Override
    public void whenIdle(Runnable delivery) {}

    @Override
    public void hear(int processId, List<Notification> notifications) {}

    @Override
    public InetSocketAddress address() {
      return new InetSocketAddress(0);
    }

    @Override
    public long received() {
      return 0;
    }

    @Override
    public long taken() {
      return 0;
    }

    @Override
    public void notice(String severity, SqlException notice) {
      throw new AssertionError(notice);
    }

    @Override
    public void abort(SqlException reason) {
      throw new AssertionError(reason);
    }
  }
}
