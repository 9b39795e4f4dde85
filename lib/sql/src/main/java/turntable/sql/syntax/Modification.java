package turntable.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that changes rows. */
public sealed interface Modification extends Statement.Plannable {
  Query.@Nullable With with();

  FromItem.Named target();

  record ColumnTarget(String name, int position) {}

  /** {@code column = value}, or {@code (columns) = value} when {@code parenthesized}. */
  record SetClause(
      List<ColumnTarget> columns,
      boolean parenthesized,
      List<Expression> subscripts,
      Expression value) {}

  enum Overriding {
    NOTHING,
    SYSTEM_VALUE,
    USER_VALUE,
    /** Not for clients: takes a value for any column. A generated one is computed all the same. */
    ANYTHING
  }

  /**
   * The rows to insert. A null source means DEFAULT VALUES, and no columns means the table's first
   * ones.
   */
  record NewRows(List<ColumnTarget> columns, Overriding overriding, @Nullable Query source) {}

  /** The first three name a key. {@code updates} is empty for DO NOTHING. */
  record ConflictClause(
      List<ColumnTarget> columns,
      List<Expression> expressions,
      @Nullable Expression predicate,
      @Nullable String constraint,
      List<SetClause> updates,
      @Nullable Expression where,
      int position) {}

  record Insert(
      Query.@Nullable With with,
      FromItem.Named target,
      NewRows rows,
      @Nullable ConflictClause onConflict,
      List<Query.Item> returning)
      implements Modification {}

  record Update(
      Query.@Nullable With with,
      FromItem.Named target,
      List<SetClause> updates,
      List<FromItem> from,
      @Nullable Expression where,
      List<Query.Item> returning)
      implements Modification {}

  record Delete(
      Query.@Nullable With with,
      FromItem.Named target,
      List<FromItem> using,
      @Nullable Expression where,
      List<Query.Item> returning)
      implements Modification {}

  record Merge(
      Query.@Nullable With with,
      FromItem.Named target,
      FromItem source,
      Expression on,
      List<MergeClause> clauses)
      implements Modification {}

  record MergeClause(boolean matched, @Nullable Expression condition, MergeAction action) {}

  sealed interface MergeAction {}

  record MergeUpdate(List<SetClause> updates) implements MergeAction {}

  record MergeDelete() implements MergeAction {}

  record MergeInsert(NewRows row) implements MergeAction {}

  record MergeNothing() implements MergeAction {}
}
