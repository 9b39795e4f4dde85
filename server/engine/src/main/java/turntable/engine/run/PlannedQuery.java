package turntable.engine.run;

import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import turntable.kernel.DataSource;
import turntable.kernel.PreparedQuery;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;

/**
 * One query of a statement. {@code open} is given the rows of each slot, which are exactly those of
 * the read point with the session's staged changes, and gives rows of {@link #types}. It is called
 * on a virtual thread, and any number of runs may be open. A run fails with a SqlException in
 * PostgreSQL's SQLSTATE, and lets through what a slot or {@code Environment.checkCancelled} throws.
 */
public interface PlannedQuery extends PreparedQuery {
  /** The client's types of the columns. */
  List<SqlType> types();

  /** The codecs of those types. The caller must not change the array. */
  default TypeCodec[] codecs() {
    return DataRows.codecsOf(types());
  }

  /** Whether one source row may give several rows. It is always safe to say so. */
  boolean joins();

  /** Whether it may take values from a sequence, which a second run would skip. */
  default boolean draws() {
    return false;
  }

  /** As {@code Lockstep.drawsPerRow}. It is always safe to give null. */
  default @Nullable Map<Long, Long> drawsPerRow() {
    return null;
  }

  /** The same query, which draws for no row before that is asked for, if it can help it. */
  default PreparedQuery singly() {
    return this;
  }

  /** A plan for these sources that no other run shares, so that it can be profiled. */
  default PreparedQuery plannedAnew(IntFunction<DataSource> slots) {
    return this;
  }

  /**
   * For the query that gives a write's rows: whether a later query draws from a sequence that it or
   * another draws from. It then makes each row only when asked, and each must go through them all.
   */
  default boolean isReadSingly() {
    return false;
  }
}
