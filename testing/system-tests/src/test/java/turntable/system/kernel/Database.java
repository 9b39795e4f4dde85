package turntable.system.kernel;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import turntable.kernel.Planner;
import turntable.kernel.Resources;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.bind.Binder;
import turntable.sql.parse.Parser;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Statement;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** Three seeded tables that both PostgreSQL and the kernel can query, with no cluster between. */
final class Database implements Namespace {
  private static final List<String> COLUMNS = List.of("id", "k", "j", "n", "s");
  private static final List<SqlType> TYPES =
      List.of(SqlType.INT4, SqlType.INT4, SqlType.INT4, SqlType.numeric(10, 2), SqlType.TEXT);

  /** The key is the first {@code keyColumns} columns. */
  private record Table(String name, int keyColumns, List<Object[]> rows) {}

  private record Clock(ZoneId timeZone, long transactionTime, long statementTime)
      implements Environment {}

  private final List<Table> tables =
      List.of(table("small", 1, 12), table("medium", 1, 150), table("large", 2, 2600));

  private static Table table(String name, int keyColumns, int size) {
    Random random = new Random(size);
    List<Object[]> rows = new ArrayList<>();
    for (long row = 0; row < size; row++) {
      Object[] values = {
        keyColumns == 1 ? row : row / 13,
        keyColumns == 1 ? (long) random.nextInt(size) : row % 13,
        random.nextInt(9) - 2L,
        BigDecimal.valueOf(random.nextInt(60) * 25L - 300, 2),
        "s" + random.nextInt(size / 3)
      };
      for (int column = keyColumns; column < values.length; column++) {
        if (random.nextInt(8) == 0) {
          values[column] = null;
        }
      }
      rows.add(values);
    }
    return new Table(name, keyColumns, rows);
  }

  void copyTo(Connection postgres) throws SQLException {
    try (var statement = postgres.createStatement()) {
      for (Table table : tables) {
        String rows =
            table.rows.stream()
                .map(row ->
                    Arrays.stream(row)
                        .map(value -> value == null ? "NULL" : "'" + value + "'")
                        .collect(Collectors.joining(",", "(", ")")))
                .collect(Collectors.joining(","));
        statement.execute(
            "CREATE TABLE %s (id int, k int, j int, n numeric(10,2), s text, PRIMARY KEY (%s)); INSERT INTO %1$s VALUES %s; ANALYZE %1$s"
                .formatted(
                    table.name, String.join(",", COLUMNS.subList(0, table.keyColumns)), rows));
      }
    }
  }

  /**
   * Runs a query that was planned for tables of the sizes that {@code estimate} makes of the true
   * ones.
   */
  List<List<String>> query(String sql, Resources resources, LongUnaryOperator estimate) {
    BoundStatement bound =
        Binder.bind((Statement.Plannable) Parser.parseStatement(sql), this, List.of());
    IntFunction<Table> tableOf = slot -> tables.get((int) bound.relations().get(slot).id());
    Plan plan = ((Program.Read<Plan>) bound.program()).query();
    Environment environment = new Clock(ZoneOffset.UTC, 0, 0);
    BatchStream results =
        Planner.prepare(
                plan,
                bound.sources(),
                slot -> estimate.applyAsLong(tableOf.apply(slot).rows.size()),
                resources)
            .open(
                slot -> new StrictSource(tableOf.apply(slot).rows, TYPES), List.of(), environment);
    return Batches.rows(results).stream()
        .map(row ->
            IntStream.range(0, row.length)
                .mapToObj(i ->
                    row[i] == null
                        ? "NULL"
                        : Types.codec(bound.results().get(i).type()).toText(row[i], environment))
                .toList())
        .toList();
  }

  @Override
  public Relation find(String schema, String name) {
    for (int id = 0; id < tables.size(); id++) {
      int keyColumns = tables.get(id).keyColumns;
      if (tables.get(id).name.equals(name)) {
        var columns =
            IntStream.range(0, COLUMNS.size())
                .mapToObj(i ->
                    new Definition.TableColumn(
                        i + 1,
                        COLUMNS.get(i),
                        TYPES.get(i),
                        i < keyColumns,
                        null,
                        Definition.Identity.NONE,
                        null))
                .toList();
        var key =
            new Definition.Key(
                name + "_pkey", IntStream.rangeClosed(1, keyColumns).boxed().toList());
        return new Relation(
            id,
            schema,
            name,
            new Definition.Table(columns, key, List.of(), List.of(), COLUMNS.size() + 1));
      }
    }
    return null;
  }

  @Override
  public List<String> searchPath() {
    return List.of("public");
  }
}
