package turntable.spark.engine;

import java.nio.file.Path;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import turntable.dialectb.DialectB;
import turntable.engine.batch.BatchLimits;
import turntable.engine.run.Compiled;
import turntable.engine.run.PlannedQuery;
import turntable.engine.run.QueryEngine;
import turntable.engine.standin.StandInB;
import turntable.engineapi.Builds;
import turntable.engineapi.PlanHash;
import turntable.engineapi.StatementText;
import turntable.kernel.DataSource;
import turntable.kernel.MemorySource;
import turntable.kernel.Planner;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.spark.SparkPack;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.Rewritten;
import turntable.sql.plan.Source;
import turntable.sql.plan.Ties;
import turntable.sql.type.SqlType;

/** Apache Spark behind the engine interface. */
public final class SparkEngine implements QueryEngine {
  /** How a node finds this engine. */
  public static final class Starter implements QueryEngine.Factory {
    @Override
    public QueryEngine start(Path scratch) {
      return new SparkEngine(scratch);
    }
  }

  /** Spark takes seconds to load what its first query needs, and no client should wait for that. */
  private static final String WARM_UP =
      "SELECT a.n, count(*), max(pg_value('numeric', '1')) FROM t0 a LEFT JOIN t0 b ON a.n = b.n + 1 WHERE a.n IN (SELECT n FROM t0) GROUP BY a.n ORDER BY 1 LIMIT 9";

  private final Driver driver;

  public SparkEngine(Driver driver) {
    this.driver = driver;
  }

  /** Starts Spark in this process, which keeps its temporary files under {@code scratch}. */
  public SparkEngine(Path scratch) {
    driver = Driver.local(scratch);
    Source source = new Source(Source.Role.TABLE, List.of("n"), List.of(SqlType.INT8), List.of());
    DataSource row =
        MemorySource.ofRows(source.types(), Collections.singletonList(new Object[] {1L}));
    Rewritten warmUp =
        new Rewritten(
            new Program.Read<>(WARM_UP),
            List.of(source),
            List.of(),
            List.of(List.of(SqlType.INT8, SqlType.INT8, SqlType.NUMERIC)),
            List.of());
    PlannedQuery query =
        compile(PlanHash.of(warmUp), new StatementText.Spark(warmUp))
            .program()
            .queries()
            .getFirst();
    try (BatchStream rows = query.open(_ -> row, List.of(), new SparkPack.Clock(0, 0))) {
      Batches.drain(rows);
    }
  }

  @Override
  public Compiled compile(PlanHash hash, StatementText text) {
    if (!(text instanceof StatementText.Spark(Rewritten statement))) {
      throw new IllegalStateException("Spark was sent another dialect");
    }
    Program<Plan> program = DialectB.compile(statement);
    List<Plan> plans = program.queries();
    Ties ties = new Ties(statement.sources());
    Inexact.refuse(program, statement.sources(), ties);
    StandInB standIn = new StandInB(driver.resources());
    Iterator<Integer> places = IntStream.range(0, statement.outputs().size()).iterator();
    return new Compiled(
        statement
            .program()
            .map(sql -> {
              int place = places.next();
              return new SparkQuery(
                  driver,
                  sql,
                  statement.sources(),
                  statement.parameters(),
                  statement.outputs().get(place),
                  BatchLimits.mayCopyVaryingRows(plans.get(place), ties),
                  new ErrorCheck(
                      () -> standIn.compile(hash, text).program().queries().get(place),
                      driver.resources()));
            }),
        statement.sources());
  }

  /**
   * Spark's own code, this adapter with the pack, and the code behind the pack's functions and the
   * check of errors.
   */
  @Override
  public long version() {
    return Builds.of(
        SparkSession.class,
        LogicalPlan.class,
        SparkEngine.class,
        DialectB.class,
        Planner.class,
        Plan.class);
  }

  @Override
  public void close() {
    driver.close();
  }
}
