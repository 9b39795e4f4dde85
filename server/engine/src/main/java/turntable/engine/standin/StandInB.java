package turntable.engine.standin;

import turntable.dialectb.DialectB;
import turntable.engine.run.Compiled;
import turntable.engine.run.QueryEngine;
import turntable.engineapi.PlanHash;
import turntable.engineapi.StatementText;
import turntable.engineapi.witness.Builds;
import turntable.kernel.Planner;
import turntable.kernel.Resources;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Rewritten;

/** Engine B without Spark: Spark's dialect, run by the kernel. */
public record StandInB(Resources resources) implements QueryEngine {
  @Override
  public Compiled compile(PlanHash hash, StatementText text) {
    if (!(text instanceof StatementText.Spark(Rewritten spark))) {
      throw new IllegalStateException("engine B was sent another dialect");
    }
    return KernelQuery.compile(DialectB.compile(spark), spark.sources(), resources);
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
