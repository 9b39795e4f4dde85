package turntable.engine.run;

import java.util.List;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.schema.Relation;

/** A statement as the plan cache holds it. */
public record Compiled(
    Program<PlannedQuery> program, List<Source> sources, List<Relation> slots, long shape) {}
