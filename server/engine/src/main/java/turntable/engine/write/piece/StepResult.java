package turntable.engine.write.piece;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;

/** What a step has computed. {@code write} is null for a query, and its rows have the stamp. */
record StepResult(List<Batch> rows, @Nullable StepWrite write, long stamp) {}
