package turntable.engine.write.piece;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;

/**
 * What a step has computed. {@code write} is null for a query, and its rows have the stamp. A stage
 * of a write with triggers leaves {@code variables}.
 */
record StepResult(
    List<Batch> rows,
    @Nullable StepWrite write,
    long stamp,
    Map<Integer, @Nullable Object> variables) {}
