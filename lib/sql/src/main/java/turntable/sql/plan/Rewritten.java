package turntable.sql.plan;

import java.util.List;
import turntable.sql.type.SqlType;

/**
 * A statement in engine B's dialect. Its text calls slot n {@code tn} and parameter n {@code :pn}.
 *
 * @param parameters the client's types, to which the engine's adapter applies the documented
 *     mapping
 * @param outputs for each query, in the order of the program's fields, the client's types of its
 *     columns
 * @param rules the names of the rules that were used
 */
public record Rewritten(
    Program<String> program,
    List<Source> sources,
    List<SqlType> parameters,
    List<List<SqlType>> outputs,
    List<String> rules) {}
