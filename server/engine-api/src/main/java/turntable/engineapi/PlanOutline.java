package turntable.engineapi;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.schema.Relation;
import turntable.sql.type.SqlType;

/**
 * What a proxy relies on in a statement that engine A binds again. Another build may make another
 * plan of it, and can still run it if the slots, parameters and results are the same.
 *
 * @param build names the code that bound it
 * @param command null for a read
 */
public record PlanOutline(
    long build,
    List<Source> sources,
    List<Long> relations,
    List<SqlType> parameters,
    List<SqlType> results,
    Program.@Nullable Command command) {
  private static final long THIS_BUILD = Builds.of(Plan.class, PlanHash.class);

  public static PlanOutline of(BoundStatement statement) {
    return of(statement, THIS_BUILD);
  }

  private static PlanOutline of(BoundStatement statement, long build) {
    return new PlanOutline(
        build,
        statement.sources(),
        statement.relations().stream().map(Relation::id).toList(),
        statement.parameters(),
        statement.results().stream().map(BoundStatement.ResultColumn::type).toList(),
        statement.program() instanceof Program.Write<Plan> write ? write.command() : null);
  }

  /**
   * Whether a plan that differs from the proxy's may run. Within one build, that would be a bug.
   */
  public boolean excuses(BoundStatement boundHere) {
    return build != THIS_BUILD && equals(of(boundHere, build));
  }
}
