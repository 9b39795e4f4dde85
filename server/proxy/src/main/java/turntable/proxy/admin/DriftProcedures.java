package turntable.proxy.admin;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.BooleanSupplier;
import turntable.catalog.api.Entry;
import turntable.metadata.Item;
import turntable.proxy.drift.Quarantines;
import turntable.proxy.spi.Procedure;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.SqlType;

/** Releases a quarantine, and chooses the tables whose every statement is verified. */
public final class DriftProcedures {
  private DriftProcedures() {}

  public static List<Procedure> all(Quarantines quarantines, BooleanSupplier hasEngineA) {
    return List.of(
        Procedures.action(
            "release_drift",
            List.of(SqlType.INT8),
            (arguments, _) -> {
              long report = (Long) requireNonNull(arguments.getFirst());
              quarantines.update(quarantine -> {
                if (quarantine.bans().stream().noneMatch(ban -> ban.report() == report)) {
                  throw new SqlException(
                      SqlState.UNDEFINED_OBJECT, "drift report " + report + " is not open");
                }
                return quarantine.without(report);
              });
            }),
        // Compares each of B's answers with A's before the client gets it; how much more drift that
        // catches than samples do was not measured. Off, since it takes about three times the
        // engine time and keeps A needed. Turn it on for tables that feed payouts, until B is
        // trusted. See journal/decisions/drift-checks.md.
        Procedures.action(
            "verify_table",
            List.of(SqlType.TEXT, SqlType.TEXT, SqlType.BOOL),
            (arguments, session) -> {
              Item table =
                  session
                      .entries()
                      .relation(Procedures.text(arguments, 0), Procedures.text(arguments, 1));
              if (table == null || table.kind() != Entry.Kind.TABLE) {
                throw new SqlException(
                    SqlState.UNDEFINED_TABLE,
                    "table \"" + arguments.get(0) + "." + arguments.get(1) + "\" does not exist");
              }
              boolean on = Boolean.TRUE.equals(arguments.get(2));
              if (on && !hasEngineA.getAsBoolean()) {
                throw new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "a table cannot be verified while engine A is off")
                    .with('H', "Start a node of engine A first.");
              }
              quarantines.update(quarantine -> quarantine.verifying(table.id(), on));
            }));
  }
}
