package turntable.system.sql;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TypeInfo;
import turntable.dialectb.DialectB;
import turntable.kernel.DataSource;
import turntable.kernel.MemorySource;
import turntable.kernel.Planner;
import turntable.kernel.Resources;
import turntable.kernel.vector.Batches;
import turntable.rewrite.Rewriter;
import turntable.sql.SqlException;
import turntable.sql.bind.Binder;
import turntable.sql.function.ScalarFunction;
import turntable.sql.pack.FixedZone;
import turntable.sql.parse.Identifiers;
import turntable.sql.parse.Parser;
import turntable.sql.parse.Shape;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.ConstantErrors;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Statement;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * Answers reads with each engine's own parser, binder, rewriter and kernel, but with no cluster
 * around them, over copies of PostgreSQL's tables. That is many times cheaper than a trip through a
 * cluster, which checks each new statement for drift first.
 */
final class InProcess implements Namespace {
  private static final String COLUMNS =
      """
      SELECT attname, format_type(atttypid, atttypmod), attnotnull, (SELECT array_position(conkey, attnum) FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p')
      FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
      WHERE c.oid = to_regclass(quote_ident(?)) AND relkind = 'r' AND relnamespace = current_schema::regnamespace ORDER BY attnum\
      """;

  private record Copy(Relation relation, MemorySource rows) {}

  private record Call(BoundStatement statement, List<@Nullable Object> parameters) {}

  private final Connection postgres;
  private final TypeInfo typeInfo;
  private final Map<String, Optional<Copy>> copies = new HashMap<>();

  InProcess(Connection postgres) throws SQLException {
    this.postgres = postgres;
    this.typeInfo = postgres.unwrap(BaseConnection.class).getTypeInfo();
  }

  /** Must be called when a table may have changed. */
  void forgetTables() {
    copies.clear();
  }

  /**
   * The answers of engines A and B, or none if the statement is not a read that binds to tables
   * alone.
   */
  List<Answer> read(String sql, ZoneId zone, boolean ordered) {
    Environment session = new FixedZone(FixedZone.UTC, zone);
    Call call = bind(sql, session);
    if (call == null
        || call.statement().volatility().compareTo(ScalarFunction.Volatility.ZONED) > 0
        || !(call.statement().program() instanceof Program.Read<Plan>(Plan query))) {
      return List.of();
    }
    return List.of(
        answer(call, () -> query, session, session, ordered),
        answer(
            call,
            () -> DialectB.compile(Rewriter.rewrite(call.statement(), zone)).queries().getFirst(),
            FixedZone.UTC,
            session,
            ordered));
  }

  /** Lifts the literals into parameters where a proxy would. */
  private @Nullable Call bind(String sql, Environment session) {
    Shape shape = Shape.of(sql);
    BoundStatement lifted = shape == null ? null : bind(shape.key().text(), shape.key().types());
    List<Object> values =
        shape == null || lifted == null ? null : shape.values(lifted.parameters(), session);
    if (lifted != null && values != null) {
      return new Call(lifted, Collections.unmodifiableList(values));
    }
    BoundStatement written = bind(sql, List.of());
    return written == null ? null : new Call(written, List.of());
  }

  private @Nullable BoundStatement bind(String sql, List<SqlType> parameters) {
    try {
      return Parser.parseStatement(sql) instanceof Statement.Plannable tree
          ? Binder.bind(tree, this, parameters)
          : null;
    } catch (SqlException _) {
      return null;
    }
  }

  private Answer answer(
      Call call, Supplier<Plan> query, Environment engine, Environment session, boolean ordered) {
    BoundStatement statement = call.statement();
    IntFunction<DataSource> data =
        slot -> copy(statement.relations().get(slot).name()).orElseThrow().rows();
    try {
      new ConstantErrors(statement.program()).raise(call.parameters());
      Plan plan = query.get();
      List<SqlType> types = Plans.types(plan.output());
      List<String> rows = new ArrayList<>();
      for (var row :
          Batches.rows(
              Planner.prepare(
                      plan,
                      statement.sources(),
                      slot -> data.apply(slot).estimatedRows(),
                      Resources.serial())
                  .open(data, call.parameters(), engine))) {
        StringJoiner text = new StringJoiner("|");
        for (int i = 0; i < row.length; i++) {
          text.add(
              row[i] == null ? Answer.NULL : Types.codec(types.get(i)).toText(row[i], session));
        }
        rows.add(text.toString());
      }
      return Answer.ofRows(
          statement.results().stream().map(this::describe).toList(), rows, ordered);
    } catch (SqlException e) {
      return new Answer(e.state().code(), String.valueOf(e.getMessage()), List.of());
    } catch (RuntimeException e) {
      return new Answer("XX000", e + " at " + e.getStackTrace()[0], List.of());
    }
  }

  private String describe(BoundStatement.ResultColumn column) {
    int oid = Types.oid(column.type());
    int modifier = column.foldedModifier();
    return Answer.column(
        column.name(), oid, typeInfo.getPrecision(oid, modifier), typeInfo.getScale(oid, modifier));
  }

  @Override
  public List<String> searchPath() {
    return List.of("public");
  }

  @Override
  public @Nullable Relation find(String schema, String name) {
    return copy(name).map(Copy::relation).orElse(null);
  }

  private Optional<Copy> copy(String name) {
    return copies.computeIfAbsent(
        name,
        _ -> {
          try {
            Definition.Table table = definition(name);
            return table.columns().isEmpty()
                ? Optional.empty()
                : Optional.of(
                    new Copy(
                        new Relation(copies.size() + 1L, "public", name, table),
                        rows(name, table)));
          } catch (SQLException e) {
            throw new IllegalStateException(e);
          }
        });
  }

  private Definition.Table definition(String name) throws SQLException {
    List<Definition.TableColumn> columns = new ArrayList<>();
    Map<Integer, Integer> key = new TreeMap<>();
    try (var statement = postgres.prepareStatement(COLUMNS)) {
      statement.setString(1, name);
      for (ResultSet row = statement.executeQuery(); row.next(); ) {
        var create =
            (SchemaChange.CreateTable)
                Parser.parseStatement("CREATE TABLE t (c " + row.getString(2) + ")");
        columns.add(
            new Definition.TableColumn(
                columns.size() + 1,
                row.getString(1),
                Binder.resolveType(create.columns().getFirst().type()),
                row.getBoolean(3),
                null,
                Definition.Identity.NONE,
                null));
        if (row.getObject(4) != null) {
          key.put(row.getInt(4), columns.size());
        }
      }
    }
    return new Definition.Table(
        columns,
        key.isEmpty() ? null : new Definition.Key(name + "_pkey", List.copyOf(key.values())),
        List.of(),
        List.of(),
        columns.size() + 1);
  }

  /** In the order of the key, each with a row id and a stamp. */
  private MemorySource rows(String name, Definition.Table table) throws SQLException {
    List<SqlType> types =
        Stream.concat(
                table.columns().stream().map(Definition.TableColumn::type),
                Stream.of(SqlType.INT8, SqlType.INT8))
            .toList();
    Definition.Key key = table.primaryKey();
    String order =
        key == null
            ? ""
            : key.columnIds().stream()
                .map(String::valueOf)
                .collect(Collectors.joining(", ", " ORDER BY ", ""));
    List<@Nullable Object[]> rows = new ArrayList<>();
    try (var statement = postgres.createStatement()) {
      for (ResultSet row =
              statement.executeQuery(
                  "SELECT *, row_number() OVER (), 1 FROM " + Identifiers.quote(name) + order);
          row.next(); ) {
        @Nullable Object[] values = new Object[types.size()];
        for (int i = 0; i < values.length; i++) {
          String text = row.getString(i + 1);
          values[i] = text == null ? null : Types.codec(types.get(i)).fromText(text, FixedZone.UTC);
        }
        rows.add(values);
      }
    }
    return MemorySource.ofRows(types, rows);
  }
}
