package turntable.engine.run;

import java.util.List;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;

/**
 * A statement as the plan cache holds it. It names no table.
 *
 * @param forOneText whether this build made another plan of it than the proxy's did. Texts that are
 *     alike to that build may then differ to this one.
 */
public record Compiled(Program<PlannedQuery> program, List<Source> sources, boolean forOneText) {
  public Compiled(Program<PlannedQuery> program, List<Source> sources) {
    this(program, sources, false);
  }
}
