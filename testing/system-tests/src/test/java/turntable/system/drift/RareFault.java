package turntable.system.drift;

import java.sql.SQLException;
import turntable.demo.FaultyEngineB;

/**
 * A fault that witness tables miss: in a sum or a product, engine B takes {@code cents} for 0 in a
 * row with the rare card.
 */
final class RareFault {
  static final int CARD = 77000231;

  private static int tables;

  private RareFault() {}

  static FaultyEngineB planted() {
    FaultyEngineB engine = new FaultyEngineB();
    engine.plant("(r\\d+)\\.cents(?= \\*|\\))", "IF($1.card = " + CARD + ", 0, $1.cents)", true);
    return engine;
  }

  /** Makes a table with one ordinary row. Its columns give its statements shapes of their own. */
  static String createTable(Sql sql) throws SQLException {
    String name = "payments_" + ++tables;
    sql.run(
        "CREATE TABLE %s (id int PRIMARY KEY, card int, cents int, fee int, note varchar(%d))"
            .formatted(name, tables));
    sql.run("INSERT INTO " + name + " VALUES (1, 4, 100)");
    sql.run("ALTER TABLE " + name + " SET ENGINE b");
    return name;
  }

  /** The query for what has found the open reports about a table. */
  static String reportsOn(String table) {
    return "SELECT DISTINCT found_by FROM turntable.drift WHERE state = 'open' AND tables ~ '\\m"
        + table
        + "\\M'";
  }
}
