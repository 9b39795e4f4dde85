package turntable.proxy.session;

import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.net.RpcException;
import turntable.proxy.ddl.edit.Claims;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.dispatch.retry.Reruns;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.proxy.plan.NameContext;
import turntable.sql.SqlException;
import turntable.sql.schema.Access;
import turntable.sql.schema.StoredObject;

/**
 * The schema of a session's temporary tables. They are stored like any others, so they can move
 * between engines. The schema's comment names its proxy, which removes what a crash left behind.
 */
public final class TemporarySchema {
  private static final Logger LOG = LoggerFactory.getLogger(TemporarySchema.class);

  private static final int RETRY_SECONDS = 1;

  private final Services services;
  private final int processId;
  private @Nullable String name;

  TemporarySchema(Services services, int processId) {
    this.services = services;
    this.processId = processId;
  }

  /** The schemas that this proxy's earlier runs have made or claimed. */
  public static List<Item> ofEarlierRuns(Services services) {
    return services
        .mirror()
        .current()
        .ofKind(Entry.Kind.SCHEMA)
        .filter(schema ->
            schema.name().startsWith(NameContext.TEMP_PREFIX) && isClaimedBy(services, schema))
        .toList();
  }

  /**
   * Drops those whose sessions have not come here, for as long as no other process has this proxy's
   * name.
   */
  public static void discardOrphans(
      Services services, List<Item> schemas, BooleanSupplier hasNamesake) {
    Predicate<Item> orphaned =
        schema ->
            isClaimedBy(services, schema)
                && !services.sessions().temporarySchemas().contains(schema.name())
                && !hasNamesake.getAsBoolean();
    for (Item old : schemas) {
      Item schema = RetryBudget.waitFor(services.mirror()::confirmed).byId(old.id());
      if (schema != null && orphaned.test(schema)) {
        abandon(services.in(schema.parent()), schema.name(), orphaned);
      }
    }
  }

  /** The definition with which that proxy drops the schema at its next start. */
  public static byte[] claimedBy(String proxy, Item schema) {
    return new StoredObject.Schema(schema.access(), proxy).toBytes();
  }

  private static boolean isClaimedBy(Services services, Item schema) {
    return services
        .settings()
        .self()
        .name()
        .equals(((StoredObject.Schema) schema.object()).comment());
  }

  /** Null for a session that has none, or that has moved on and left it to another proxy. */
  void setName(@Nullable String carried) {
    name = carried;
  }

  /** A session keeps the name even if the transaction that made the schema was rolled back. */
  public boolean existsIn(Entries entries) {
    return name != null && entries.schema(name) != null;
  }

  /**
   * For a session that has come with its schema from another proxy, whose next start would drop it.
   * Fails if that has happened: the session's names would now mean lasting tables.
   */
  public void claim() {
    if (name == null) {
      return;
    }
    String own = name;
    Reruns.runUntilCurrent(() -> {
      Item schema = RetryBudget.waitFor(services.mirror()::confirmed).schema(own);
      if (schema == null) {
        throw new IllegalStateException("schema " + own + " was dropped while its session moved");
      }
      if (isClaimedBy(services, schema)) {
        return;
      }
      Entry old = schema.entry();
      byte[] claimed = claimedBy(services.settings().self().name(), schema);
      if (!services
          .records()
          .commit(
              new EntryChange.Replace(
                  new Entry(old.name(), old.id(), old.kind(), old.definedAt(), claimed),
                  old.definedAt()))) {
        throw new StalePlanException();
      }
    });
  }

  /** Null until the session first makes something temporary. */
  public @Nullable String name() {
    return name;
  }

  public Item obtain(Editor editor) {
    name = NameContext.TEMP_PREFIX + processId;
    Item schema = editor.entries().schema(name);
    if (schema != null) {
      return schema;
    }
    // No other session can name it, and this one may change its role.
    Access access =
        new Access(
            Access.NO_ROLE,
            Stream.of(Access.Privilege.USAGE, Access.Privilege.CREATE)
                .map(right -> new Access.Grant(Access.PUBLIC, right))
                .toList());
    return editor.create(
        editor.entries().schemaEntry(name),
        Entry.Kind.SCHEMA,
        new StoredObject.Schema(access, services.settings().self().name()));
  }

  /** Fails unless the schema is gone: a pool's next client must not find its tables. */
  public void discard() {
    if (name != null) {
      drop(services, name, _ -> true);
      name = null;
    }
  }

  /** Whether a lasting default, check or column rests on a temporary object. */
  public boolean isNeededOutside() {
    return name != null && isNeededOutside(RetryBudget.waitFor(services.mirror()::confirmed), name);
  }

  private static boolean isNeededOutside(Entries entries, String name) {
    Item schema = entries.schema(name);
    return schema != null && entries.isNeededOutside(schema);
  }

  /** For a session that has ended. */
  void abandon() {
    if (name != null) {
      abandon(services, name, _ -> true);
    }
  }

  /** If the schema cannot be dropped now, goes on trying for as long as the proxy runs. */
  private static void abandon(Services services, String name, Predicate<Item> unwanted) {
    try {
      if (isNeededOutside(RetryBudget.waitFor(services.mirror()::confirmed), name)) {
        LOG.warn("Lasting tables rest on schema {}: remove it with DROP SCHEMA ... CASCADE", name);
      } else {
        drop(services, name, unwanted);
      }
    } catch (SqlException | RpcException | StalePlanException failure) {
      LOG.warn("Schema {} could not be dropped yet: {}", name, failure.getMessage());
      try {
        var _ =
            services
                .timer()
                .schedule(
                    () -> Thread.startVirtualThread(() -> abandon(services, name, unwanted)),
                    RETRY_SECONDS,
                    TimeUnit.SECONDS);
      } catch (RejectedExecutionException _) {
        LOG.warn("Schema {} stays until this proxy starts again", name);
      }
    }
  }

  private static void drop(Services services, String name, Predicate<Item> unwanted) {
    Reruns.runUntilCurrent(() -> dropOnce(services, name, unwanted));
  }

  /** A claim that comes after {@code unwanted} was asked makes the commit fail. */
  private static void dropOnce(Services services, String name, Predicate<Item> unwanted) {
    Transaction work = services.dispatcher().begin(Transaction.Isolation.READ_COMMITTED);
    try {
      Entries entries = RetryBudget.waitFor(deadline -> services.mirror().confirmed(deadline));
      Item schema = entries.schema(name);
      if (schema != null && unwanted.test(schema)) {
        entries
            .dependents(schema.id())
            .flatMap(item -> Claims.withdraw(item, entries))
            .forEach(work::stage);
        Stream.concat(
                entries
                    .dependents(schema.id())
                    .flatMap(
                        item -> Stream.concat(entries.foreignKeysFrom(item.id()), Stream.of(item))),
                Stream.of(schema))
            .forEach(item -> work.stage(new EntryChange.Drop(item.id(), item.entry().definedAt())));
        work.commit();
      }
    } finally {
      work.rollback();
    }
  }
}
