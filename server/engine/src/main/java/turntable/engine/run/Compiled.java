package turntable.engine.run;

import java.util.List;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;

/** A statement as the plan cache holds it. It names no table. */
public record Compiled(Program<PlannedQuery> program, List<Source> sources) {}
