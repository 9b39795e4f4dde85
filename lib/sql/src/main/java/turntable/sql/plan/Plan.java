package turntable.sql.plan;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.TableFunction;

/** A typed relational tree. Filter, Project, Limit and DistinctOn keep their input's row order. */
public sealed interface Plan {
  List<Column> output();

  /** A node that passes on its input's columns. */
  sealed interface SameColumns extends Plan {
    Plan input();

    @Override
    default List<Column> output() {
      return input().output();
    }
  }

  record Assignment(Column column, Expr value) {}

  /**
   * Reads the source in {@code slot}. Output column i is the source's column {@code fields.get(i)}.
   */
  record Scan(int slot, List<Integer> fields, List<Column> output) implements Plan {}

  /** Literal rows. A query without FROM reads one row of no columns. */
  record Values(List<List<Expr>> rows, List<Column> output) implements Plan {}

  /** The function's columns, then a bigint row number if {@code ordinality}. */
  record FunctionScan(
      TableFunction function, List<Expr> arguments, boolean ordinality, List<Column> output)
      implements Plan {}

  record Filter(Plan input, Expr condition) implements SameColumns {}

  /** An assignment of a column to itself passes it on under the same id. */
  record Project(Plan input, List<Assignment> assignments) implements Plan {
    @Override
    public List<Column> output() {
      return assignments.stream().map(Assignment::column).toList();
    }
  }

  enum JoinKind {
    INNER,
    LEFT,
    RIGHT,
    FULL
  }

  /** The right side of a lateral join may refer to the left side's columns. */
  record Join(JoinKind kind, Plan left, Plan right, Expr condition, boolean lateral)
      implements Plan {
    @Override
    public List<Column> output() {
      return Stream.concat(left.output().stream(), right.output().stream()).toList();
    }
  }

  /**
   * Groups rows; DISTINCT is a grouping with no calls.
   *
   * @param sets the grouping sets as indexes into {@code keys}, or empty for one set of all keys
   * @param groupingId with sets: a bigint with a bit set for each key left out, the first key's
   *     highest
   */
  record Aggregate(
      Plan input,
      List<Assignment> keys,
      List<List<Integer>> sets,
      List<AggregateCall> calls,
      @Nullable Column groupingId)
      implements Plan {
    @Override
    public List<Column> output() {
      return Stream.of(
              keys.stream().map(Assignment::column),
              calls.stream().map(AggregateCall::output),
              Stream.ofNullable(groupingId))
          .flatMap(columns -> columns)
          .toList();
    }
  }

  record Window(Plan input, List<Expr> partition, List<SortKey> order, List<WindowCall> calls)
      implements Plan {
    @Override
    public List<Column> output() {
      return Stream.concat(input.output().stream(), calls.stream().map(WindowCall::output))
          .toList();
    }
  }

  record Sort(Plan input, List<SortKey> keys) implements SameColumns {}

  /**
   * Counts are bigint, and NULL means none. Rows that tie with the last on {@code ties} are kept
   * too.
   */
  record Limit(Plan input, @Nullable Expr count, @Nullable Expr offset, List<SortKey> ties)
      implements SameColumns {}

  /** Keeps the first row, in input order, of each group. */
  record DistinctOn(Plan input, List<Expr> keys) implements SameColumns {}

  enum SetKind {
    UNION,
    INTERSECT,
    EXCEPT
  }

  /** Columns match by position and already have the output's types. */
  record SetOperation(SetKind kind, boolean all, Plan left, Plan right, List<Column> output)
      implements Plan {}

  /** Computes {@code definition} once, for each SharedScan of this id under {@code input}. */
  record With(int id, Plan definition, Plan input) implements SameColumns {}

  /**
   * Repeats {@code step}, where a SharedScan of this id reads the last round's rows, until it makes
   * none.
   */
  record Recursive(int id, boolean all, Plan seed, Plan step, List<Column> output)
      implements Plan {}

  record SharedScan(int id, List<Column> output) implements Plan {}
}
