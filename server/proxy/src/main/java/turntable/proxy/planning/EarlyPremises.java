package turntable.proxy.planning;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Premises;
import turntable.metadata.Rights;
import turntable.proxy.drift.Quarantines;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.session.Session;
import turntable.sql.SqlException;

/** Repeats every look-up that a read point would confirm, to learn what an early write rests on. */
public final class EarlyPremises {
  private EarlyPremises() {}

  /** Null if the write may not run under these entries. A new foreign key changes both tables. */
  public static @Nullable Premises of(CachedPlan plan, Entries entries, Session session) {
    if (!plan.scope().equals(session.scope())) {
      return null;
    }
    // Whether a reader's locks have held is found by listing entries, and a function such as
    // currval looks up what it names only when it is called.
    if (session.transaction().view().reads().count() > 0
        || !plan.sessionValues().calls().isEmpty()) {
      return Premises.allOf(entries);
    }
    // A lone write starts early only if no foreign key has work for it.
    long[] tableIds =
        session.transaction().mayHoldLocks() ? plan.statement().tableIds() : new long[0];
    return of(List.of(plan), tableIds, entries, session);
  }

  /**
   * For several plans of the session's present scope, the tables whose keys they enforce, and the
   * functions of their triggers.
   */
  public static @Nullable Premises of(
      List<CachedPlan> plans, long[] ids, Entries entries, Session session) {
    try {
      return Premises.of(
          entries,
          noted -> {
            var _ = noted.databaseIsDropped();
            session.namedSchemas(noted);
            Rights rights = session.roles().rights(noted);
            for (CachedPlan plan : plans) {
              plan.lookups().forEach(name -> plan.scope().find(noted, name.schema(), name.name()));
              rights.requireAll(plan.bound().uses());
              if (rights.lacksAnyForIndexes(plan.bound().uses())) {
                throw Rights.denied("permission denied for a function of an index");
              }
            }
            for (long id : ids) {
              var _ = noted.byId(id);
              // A key can get another timing, or be validated, with no change to its tables.
              if (entries.hasForeignKeys(id)) {
                for (Item key : entries.foreignKeys(id).toList()) {
                  var _ = noted.byId(key.id());
                }
              }
            }
            Quarantines.recordIn(noted);
          });
    } catch (SqlException _) {
      // It is reported if it still holds at the read point.
      return null;
    }
  }
}
