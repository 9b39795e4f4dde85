package turntable.engine.write.piece;

import org.jspecify.annotations.Nullable;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.table.TableWriter;
import turntable.engineapi.LockMode;

/** A lock that a piece needs. A null key stands for the table. */
record Need(TableWriter writer, @Nullable RowKey key, LockMode mode) {}
