package turntable.engine.standin;

import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.dialectb.DialectB;
import turntable.engine.run.Compiled;
import turntable.engine.run.PlannedQuery;
import turntable.engine.run.QueryEngine;
import turntable.engineapi.Builds;
import turntable.engineapi.PlanHash;
import turntable.engineapi.StatementText;
import turntable.kernel.DataSource;
import turntable.kernel.Planner;
import turntable.kernel.PreparedQuery;
import turntable.kernel.Resources;
import turntable.kernel.vector.BatchStream;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Rewritten;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;

/** Engine B without Spark: Spark's dialect, run by the kernel. */
public record StandInB(Resources resources) implements QueryEngine {
  @Override
  public Compiled compile(PlanHash hash, StatementText text) {
    if (!(text instanceof StatementText.Spark(Rewritten spark))) {
      throw new IllegalStateException("engine B was sent another dialect");
    }
    try {
      Compiled compiled =
          KernelQuery.compile(
              DialectB.compile(spark), spark.sources(), resources, IndexSpelling::inB);
      return new Compiled(compiled.program().map(WithinStack::new), compiled.sources());
    } catch (StackOverflowError _) {
      throw tooDeep();
    }
  }

  /** B's text is deeper than the client's, so engine A may still be able to run the statement. */
  private static SqlException tooDeep() {
    return new SqlException(SqlState.BEYOND_ENGINE, "the statement is too deep for engine B");
  }

  /** A query is planned when it is opened, before it reads a row. */
  private record WithinStack(PlannedQuery query) implements PlannedQuery {
    @Override
    public List<SqlType> types() {
      return query.types();
    }

    @Override
    public TypeCodec[] codecs() {
      return query.codecs();
    }

    @Override
    public boolean joins() {
      return query.joins();
    }

    @Override
    public boolean draws() {
      return query.draws();
    }

    @Override
    public @Nullable Map<Long, Long> drawsPerRow() {
      return query.drawsPerRow();
    }

    @Override
    public PreparedQuery singly() {
      return query.singly();
    }

    @Override
    public boolean isReadSingly() {
      return query.isReadSingly();
    }

    @Override
    public BatchStream open(
        IntFunction<DataSource> slots, List<@Nullable Object> parameters, Environment environment) {
      return planning(() -> query.open(slots, parameters, environment));
    }

    @Override
    public PreparedQuery plannedAnew(IntFunction<DataSource> slots) {
      return planning(() -> query.plannedAnew(slots));
    }

    private static <T> T planning(Supplier<T> work) {
      try {
        return work.get();
      } catch (SqlException e) {
        throw e.state() == SqlState.STATEMENT_TOO_COMPLEX ? tooDeep() : e;
      }
    }
  }

  @Override
  public long version() {
    return Builds.of(DialectB.class, Planner.class, Plan.class);
  }

  @Override
  public boolean computesElsewhere() {
    return false;
  }

  @Override
  public void close() {
    resources.close();
  }
}
