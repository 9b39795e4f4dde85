package turntable.proxy;

import java.util.List;
import java.util.Map;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.metadata.DatabaseRights;
import turntable.metadata.Numbers;
import turntable.metadata.Verifier;
import turntable.net.Deadline;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.proxy.session.Services;
import turntable.proxy.settings.ProxySettings;
import turntable.sql.SqlException;
import turntable.sql.schema.Access;
import turntable.sql.schema.StoredObject;

/**
 * Gives a new cluster its first administrator, the schema {@code public} and two more databases.
 * Proxies may race to do it.
 */
final class FirstEntries {
  /** Tools connect to this database to create and drop others. */
  private static final String MAINTENANCE = "postgres";

  /** It and its schema have the last built-in ids, as the blob placement takes one of the first. */
  private static final long TEMPLATE_ID = Numbers.FIRST_STORED_ID - 2;

  private FirstEntries() {}

  static void ensure(Services services, Deadline deadline) {
    while (services.mirror().confirmed(deadline).ofKind(Entry.Kind.ROLE).findAny().isEmpty()) {
      ProxySettings settings = services.settings();
      long roleId = services.entryIds().next(deadline);
      StoredObject role =
          new StoredObject.Role(
              true, true, Verifier.of(settings.password()).toText(), -1, List.of(), Map.of());
      StoredObject schema = StoredObject.Schema.standardPublic(roleId);
      Transaction work = services.dispatcher().begin(Transaction.Isolation.READ_COMMITTED);
      create(
          work,
          new Entry.Name(Entry.Space.ROLE, 0, settings.administrator()),
          roleId,
          Entry.Kind.ROLE,
          role);
      create(
          work,
          new Entry.Name(Entry.Space.SCHEMA, 0, "public"),
          services.entryIds().next(deadline),
          Entry.Kind.SCHEMA,
          schema);
      if (!settings.database().equals(MAINTENANCE)) {
        long databaseId = services.entryIds().next(deadline);
        createDatabase(work, MAINTENANCE, databaseId, services.entryIds().next(deadline), roleId);
      }
      if (!settings.database().equals(DatabaseRights.TEMPLATE)) {
        createDatabase(work, DatabaseRights.TEMPLATE, TEMPLATE_ID, TEMPLATE_ID + 1, roleId);
      }
      try {
        work.commit();
      } catch (StalePlanException | SqlException lost) {
        if (deadline.passed()) {
          throw lost;
        }
      }
    }
  }

  private static void createDatabase(
      Transaction work, String name, long id, long schemaId, long owner) {
    create(
        work,
        new Entry.Name(Entry.Space.DATABASE, 0, name),
        id,
        Entry.Kind.DATABASE,
        new StoredObject.Schema(Access.ownedBy(owner), null));
    create(
        work,
        new Entry.Name(Entry.Space.SCHEMA, id, "public"),
        schemaId,
        Entry.Kind.SCHEMA,
        StoredObject.Schema.standardPublic(owner));
  }

  private static void create(
      Transaction work, Entry.Name name, long id, Entry.Kind kind, StoredObject object) {
    work.stage(new EntryChange.Create(new Entry(name, id, kind, 0, object.toBytes()), Engine.A));
  }
}
