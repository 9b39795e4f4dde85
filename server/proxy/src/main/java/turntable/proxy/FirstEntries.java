package turntable.proxy;

import java.util.List;
import java.util.Map;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.metadata.Verifier;
import turntable.net.Deadline;
import turntable.proxy.dispatch.StalePlanException;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.session.Services;
import turntable.sql.SqlException;
import turntable.sql.schema.StoredObject;

/**
 * Gives a new cluster its first administrator and the schema {@code public}. Proxies may race to do
 * it.
 */
final class FirstEntries {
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
      work.stage(
          new EntryChange.Create(
              new Entry(
                  new Entry.Name(Entry.Space.ROLE, 0, settings.administrator()),
                  roleId,
                  Entry.Kind.ROLE,
                  0,
                  role.toBytes()),
              Engine.A));
      work.stage(
          new EntryChange.Create(
              new Entry(
                  new Entry.Name(Entry.Space.SCHEMA, 0, "public"),
                  services.entryIds().next(deadline),
                  Entry.Kind.SCHEMA,
                  0,
                  schema.toBytes()),
              Engine.A));
      try {
        work.commit();
      } catch (StalePlanException | SqlException lost) {
        if (deadline.passed()) {
          throw lost;
        }
      }
    }
  }
}
