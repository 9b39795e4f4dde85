package turntable.sql.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.AggregateFunction;

/** One aggregate, computed into {@code output}. */
public record AggregateCall(
    Column output,
    AggregateFunction function,
    List<Expr> arguments,
    boolean distinct,
    @Nullable Expr filter,
    List<SortKey> order) {}
