package turntable.system.cases;

import static turntable.system.cases.Choices.NAME;
import static turntable.system.cases.Choices.RELATIONS;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import turntable.system.Server;
import turntable.system.transactions.Client;

/** A database that lasts for one script, and what it holds. */
final class Database implements AutoCloseable {
  private static final List<String> OBJECTS =
      List.of(
          "SELECT translate(pg_get_functiondef(p.oid), E',\\n', '; ') FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace WHERE "
              + Choices.OWN,
          "SELECT " + NAME + ", relkind" + RELATIONS + " AND relkind NOT IN ('i', 'I')",
          "SELECT indrelid::regclass::text, indisunique, pg_get_indexdef(indexrelid, 2, false), count(*) FROM pg_index WHERE indrelid IN (SELECT c.oid"
              + RELATIONS
              + ") GROUP BY 1, 2, 3",
          Choices.TYPES,
          "SELECT translate(pg_get_triggerdef(oid), ',', ';'), tgenabled, tgparentid = 0 FROM pg_trigger WHERE NOT tgisinternal",
          "SELECT table_name, column_name, is_identity, is_generated, CASE WHEN column_default LIKE 'nextval%' THEN column_default ELSE (column_default IS NULL)::text END"
              + " FROM information_schema.columns WHERE table_schema IN ('public', 's1', 's2', 's3')",
          // In PostgreSQL too, a restore names a trigger's constraint after the trigger.
          "SELECT conrelid::regclass::text, CASE WHEN contype <> 't' THEN conname END FROM pg_constraint WHERE conrelid IN (SELECT c.oid"
              + RELATIONS
              + " AND NOT relispartition) AND conparentid = 0",
          "SELECT conrelid::regclass::text, confrelid::regclass::text, conparentid = 0, count(*) FROM pg_constraint WHERE contype = 'f' GROUP BY 1, 2, 3",
          "SELECT objid::regclass::text, refobjid::regclass::text, attname, deptype FROM pg_depend JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid"
              + " WHERE classid = 'pg_class'::regclass AND objid IN (SELECT c.oid"
              + RELATIONS
              + " AND relkind = 'S')");

  private final Server server;
  final String name;
  final Client client;

  Database(Server server, String name) throws SQLException {
    this.server = server;
    this.name = name;
    administer("CREATE DATABASE " + name);
    client = new Client(server.endpoint().connect(Map.of("PGDBNAME", name)));
  }

  private void administer(String sql) throws SQLException {
    try (Client admin = new Client(server.connect())) {
      admin.must(sql);
    }
  }

  /** Its objects, and the rows of these relations. */
  List<String> contents(List<String> relations) {
    List<String> lines = rowsOf(relations);
    OBJECTS.forEach(query -> lines.addAll(rows(query)));
    return lines;
  }

  /** A restore makes an index valid if no partition lacks it, and renames triggers' constraints. */
  List<String> lostInDumps() {
    return rows(
        "SELECT indexrelid::regclass::text FROM pg_index WHERE NOT indisvalid"
            + " UNION ALL SELECT concat(conrelid::regclass, '.', conname) FROM pg_constraint WHERE contype = 't'");
  }

  List<String> rowsOf(List<String> relations) {
    List<String> lines = new ArrayList<>();
    for (String relation : relations) {
      rows("TABLE " + relation).stream()
          .collect(Collectors.groupingBy(row -> row, Collectors.counting()))
          .forEach((row, count) -> lines.add(relation + ": " + count + " of " + row));
    }
    return lines;
  }

  List<String> relations(String kinds) {
    return rows("SELECT " + NAME + RELATIONS + " AND strpos('" + kinds + "', relkind::text) > 0");
  }

  /** Reads that one index or another could serve. */
  List<String> lookUps() {
    List<String> reads = new ArrayList<>();
    for (String row :
        rows(
            "SELECT DISTINCT "
                + NAME
                + ", quote_ident(attname) FROM pg_attribute, pg_depend, pg_index, pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE "
                + Choices.OWN
                + " AND attrelid = c.oid AND indrelid = c.oid AND attnum > 0 AND (attnum = ANY (indkey) OR (objid = indexrelid AND refobjid = c.oid AND refobjsubid = attnum))"
                + " AND refobjid = c.oid AND "
                + Choices.COMPARABLE)) {
      for (String read :
          List.of(
              "SELECT * FROM %s WHERE %s = '2'",
              "SELECT * FROM %s WHERE %s::text IN ('1', '3', '52')",
              "SELECT %2$s FROM %1$s ORDER BY 1 LIMIT 3",
              "SELECT * FROM %s WHERE %s = '2' AND id < 60")) {
        reads.add(read.formatted((Object[]) row.split("\\|", -1)));
      }
    }
    return reads;
  }

  List<String> rows(String query) {
    String rows = client.run(query);
    return rows.isEmpty() ? List.of() : Stream.of(rows.split(", ", -1)).sorted().toList();
  }

  @Override
  public void close() throws SQLException {
    client.close();
    administer("DROP DATABASE " + name + " WITH (FORCE)");
  }
}
