package turntable.system.simulation;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import turntable.bench.faults.history.Ledger;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.proxy.dispatch.Cancellation;
import turntable.proxy.dispatch.Invocation;
import turntable.proxy.dispatch.Result;
import turntable.proxy.dispatch.Runner;
import turntable.proxy.dispatch.Statement;
import turntable.proxy.rows.RowFormat;
import turntable.sql.bind.Binder;
import turntable.sql.parse.Parser;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredObject;
import turntable.sql.type.SqlType;

/** The workload's tables, and a way to run SQL on them without a session. */
final class Books implements Namespace {
  record Answer(long count, List<String[]> rows) {}

  static final List<Ledger> LEDGERS =
      List.of(Ledger.ACCOUNTS, Ledger.SAVINGS, Ledger.TALLIES, Ledger.ENTRIES);

  private static final String SCHEMA = "public";
  private static final Definition.Table TABLE =
      new Definition.Table(
          List.of(
              column(1, "k", SqlType.INT8),
              column(2, "n", SqlType.INT8),
              column(3, "latest", SqlType.INT8),
              column(4, "total", SqlType.INT8),
              column(5, "trail", SqlType.TEXT),
              column(6, "seen", SqlType.TEXT)),
          new Definition.Key("pkey", List.of(1)),
          List.of(),
          List.of(),
          7);

  private final Map<String, Statement> statements = new HashMap<>();

  private static Definition.TableColumn column(int id, String name, SqlType type) {
    return new Definition.TableColumn(id, name, type, false, null, Definition.Identity.NONE, null);
  }

  static long id(Ledger ledger) {
    return ledger.ordinal() + 1L;
  }

  static Relation relation(Ledger ledger) {
    return new Relation(id(ledger), SCHEMA, ledger.table(), TABLE);
  }

  static Entry entry(Ledger ledger) {
    return new Entry(
        new Entry.Name(Entry.Space.RELATION, 0, ledger.table()),
        id(ledger),
        Entry.Kind.TABLE,
        0,
        StoredObject.tableBytes(TABLE));
  }

  @Override
  public Relation find(String schema, String name) {
    return LEDGERS.stream()
        .filter(ledger -> ledger.table().equals(name))
        .map(Books::relation)
        .findFirst()
        .orElse(null);
  }

  @Override
  public List<String> searchPath() {
    return List.of(SCHEMA);
  }

  /** {@code forced} is the engine for a read, or null. */
  Answer run(Runner runner, Engine forced, String sql, long... parameters) {
    Statement statement = statements.get(sql);
    if (statement == null) {
      statement =
          new Statement(
              sql,
              searchPath(),
              Binder.bind(
                  (turntable.sql.syntax.Statement.Plannable) Parser.parseStatement(sql),
                  this,
                  Collections.nCopies(parameters.length, SqlType.INT8)));
      statements.put(sql, statement);
    }
    Invocation invocation =
        new Invocation(
            Arrays.stream(parameters).<Object>mapToObj(value -> value).toList(),
            List.of(),
            ZoneOffset.UTC,
            0,
            0,
            forced,
            new Cancellation(),
            null);
    try (Result result =
        runner.run(statement, invocation, runner.readPoint(statement.tableIds()))) {
      List<String[]> rows = new ArrayList<>();
      for (Result.Chunk chunk = result.next(); chunk != null; chunk = result.next()) {
        for (ByteBuffer in = ByteBuffer.wrap(chunk.dataRows()); in.hasRemaining(); ) {
          rows.add(row(in));
        }
      }
      return new Answer(result.count(), rows);
    }
  }

  private static String[] row(ByteBuffer in) {
    String[] row =
        new String[in.position(in.position() + RowFormat.HEADER_BYTES - Short.BYTES).getShort()];
    for (int i = 0; i < row.length; i++) {
      byte[] text = new byte[Math.max(0, in.getInt())];
      in.get(text);
      row[i] = new String(text, StandardCharsets.UTF_8);
    }
    return row;
  }
}
