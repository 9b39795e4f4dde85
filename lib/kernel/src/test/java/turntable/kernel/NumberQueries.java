package turntable.kernel;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import turntable.kernel.vector.BatchStream;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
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

/** Runs SQL over tables of {@link Numbers}. */
final class NumberQueries {
  private static final Definition.Table TABLE =
      new Definition.Table(
          List.of(column(1, "id"), column(2, "digit")),
          new Definition.Key("pkey", List.of(1)),
          List.of(),
          List.of(),
          3);

  private NumberQueries() {}

  private static Definition.TableColumn column(int id, String name) {
    return new Definition.TableColumn(
        id, name, SqlType.INT8, true, null, Definition.Identity.NONE, null);
  }

  static BatchStream open(
      String sql,
      List<Object> parameters,
      Map<String, Numbers> tables,
      Resources resources,
      AtomicInteger checksUntilCancelled) {
    return open(sql, parameters, tables, resources, checksUntilCancelled, plan -> plan);
  }

  static BatchStream open(
      String sql,
      List<Object> parameters,
      Map<String, Numbers> tables,
      Resources resources,
      AtomicInteger checksUntilCancelled,
      UnaryOperator<Plan> change) {
    Namespace namespace =
        new Namespace() {
          @Override
          public Relation find(String schema, String name) {
            return tables.containsKey(name)
                ? new Relation(name.hashCode(), schema, name, TABLE)
                : null;
          }

          @Override
          public List<String> searchPath() {
            return List.of("public");
          }
        };
    BoundStatement bound =
        Binder.bind((Statement.Plannable) Parser.parseStatement(sql), namespace, List.of());
    IntFunction<DataSource> sources = slot -> tables.get(bound.relations().get(slot).name());
    return Planner.prepareFor(
            change.apply(((Program.Read<Plan>) bound.program()).query()),
            bound.sources(),
            SourceSizes.of(sources),
            _ -> IndexOffer.NONE,
            false,
            resources)
        .open(sources, parameters, new Cancellable(ZoneOffset.UTC, 0, 0, checksUntilCancelled));
  }

  private record Cancellable(
      ZoneId timeZone, long transactionTime, long statementTime, AtomicInteger checksLeft)
      implements Environment {
    @Override
    public void checkCancelled() {
      if (checksLeft.decrementAndGet() < 0) {
        throw new SqlException(SqlState.QUERY_CANCELED, "canceled");
      }
    }
  }
}
