package turntable.spark;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.SparkThrowable;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.ExpressionUtils;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.types.StructField;
import org.jspecify.annotations.Nullable;
import scala.reflect.ClassTag$;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.pack.SlotColumns;
import turntable.sql.pack.SparkType;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Source;
import turntable.sql.type.Environment;

/** Runs rewritten text on real Spark, adapting rows, parameters, results and errors. */
public final class SparkQueries {
  /** Optimizer rules of Spark 4.1 that gave wrong rows or errors for valid text. */
  private static final List<String> FAULTY_RULES =
      List.of(
          // These two drop the sort under a LIMIT when the select list above has a subquery.
          "PushProjectionThroughLimitAndOffset",
          "EliminateSorts",
          // Breaks some unions of limited queries.
          "RemoveRedundantAliases",
          // Overflows on an infinite date.
          "UnwrapCastInBinaryComparison");

  /** The settings under which the rewriter's text has PostgreSQL's meaning. */
  public static final Map<String, String> SETTINGS =
      Map.of(
          "spark.sql.ansi.enabled",
          "true",
          "spark.sql.session.timeZone",
          "UTC",
          "spark.sql.cteRecursionRowLimit",
          "-1",
          "spark.sql.optimizer.excludedRules",
          FAULTY_RULES.stream()
              .map("org.apache.spark.sql.catalyst.optimizer."::concat)
              .collect(Collectors.joining(",")),
          // Otherwise parameters are pasted in as text, and lose their exact types.
          "spark.sql.legacy.parameterSubstitution.constantsOnly",
          "true");

  private final SparkSession session;

  public SparkQueries(SparkSession session, Environment clock) {
    this.session = session;
    SETTINGS.forEach(session.conf()::set);
    SparkPack.install(session, clock);
  }

  /** Makes these rows the table of one slot. */
  public void load(int slot, Source source, List<@Nullable Object[]> rows) {
    List<SparkType> types = source.types().stream().map(SparkType::stored).toList();
    List<InternalRow> converted =
        rows.stream()
            .<InternalRow>map(row ->
                new GenericInternalRow(
                    IntStream.range(0, row.length)
                        .mapToObj(i -> SparkValues.toSpark(row[i], types.get(i)))
                        .toArray()))
            .toList();
    session
        .internalCreateDataFrame(
            session
                .sparkContext()
                .parallelize(
                    SparkPack.seq(converted), 1, ClassTag$.MODULE$.apply(InternalRow.class)),
            SparkValues.struct(field -> SlotColumns.name(source, field), types),
            false)
        .createOrReplaceTempView("t" + slot);
  }

  public List<@Nullable Object[]> run(String text, List<Expr.Constant> parameters) {
    Map<String, Object> arguments = new HashMap<>();
    for (Expr.Constant parameter : parameters) {
      SparkType type = SparkType.computed(parameter.type());
      arguments.put(
          "p" + arguments.size(),
          ExpressionUtils.column(
              new Literal(
                  SparkValues.toSpark(parameter.value(), type), SparkValues.dataType(type))));
    }
    try {
      Dataset<?> result = session.sql(text, arguments);
      StructField[] fields = result.schema().fields();
      return Stream.of(result.queryExecution().executedPlan().executeCollect())
          .<@Nullable Object[]>map(row ->
              IntStream.range(0, fields.length)
                  .mapToObj(i ->
                      SparkValues.fromSpark(row.get(i, fields[i].dataType()), fields[i].dataType()))
                  .toArray())
          .toList();
    } catch (Exception failure) { // Spark throws checked exceptions without declaring them.
      throw translate(failure);
    }
  }

  /** Data errors have the same SQLSTATE in both systems. Any other is a limit of Spark's. */
  private static SqlException translate(Exception failure) {
    String code = "";
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof SqlException own) {
        return own;
      }
      if (cause instanceof SparkThrowable spark && spark.getSqlState() != null) {
        code = spark.getSqlState();
      }
    }
    for (SqlState state : SqlState.values()) {
      if (state.code().equals(code) && (code.startsWith("21") || code.startsWith("22"))) {
        return new SqlException(state, String.valueOf(failure.getMessage()));
      }
    }
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "Spark cannot run this: " + failure);
  }
}
