package turntable.kernel.sort;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.Rows;
import turntable.kernel.vector.RowOrder;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.plan.SortKey;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/** An order of rows by some of their columns. */
public record Ordering(List<Key> keys) {
  public record Key(int column, boolean descending, boolean nullsFirst, TypeCodec codec) {
    public static Key of(int column, SortKey key) {
      return new Key(column, key.descending(), key.nullsFirst(), Types.codec(key.value().type()));
    }

    public static Key ascending(int column, SqlType type) {
      return new Key(column, false, false, Types.codec(type));
    }

    /** Compares any two values, NULL or not. */
    public int compare(@Nullable Object left, @Nullable Object right) {
      return left == null || right == null
          ? placeNulls(left == null, right == null)
          : descending ? codec.compare(right, left) : codec.compare(left, right);
    }

    private int placeNulls(boolean leftNull, boolean rightNull) {
      return nullsFirst
          ? Boolean.compare(rightNull, leftNull)
          : Boolean.compare(leftNull, rightNull);
    }

    /** Compares any two rows, NULL or not. */
    public RowOrder between(Vector left, Vector right) {
      RowOrder values = RowOrder.of(left, right, codec);
      return (i, j) -> {
        boolean leftNull = left.isNull(i);
        boolean rightNull = right.isNull(j);
        if (leftNull || rightNull) {
          return placeNulls(leftNull, rightNull);
        }
        return descending ? -Integer.signum(values.compare(i, j)) : values.compare(i, j);
      };
    }
  }

  /** Compares any two rows, NULL or not. */
  public RowOrder between(Rows left, Rows right) {
    RowOrder[] orders = new RowOrder[keys.size()];
    Arrays.setAll(
        orders,
        i ->
            keys.get(i).between(left.column(keys.get(i).column), right.column(keys.get(i).column)));
    return (i, j) -> {
      for (RowOrder order : orders) {
        int result = order.compare(i, j);
        if (result != 0) {
          return result;
        }
      }
      return 0;
    };
  }

  /** Passes the first row of each run of equal rows. */
  public UnaryOperator<Rows> firstOfEachRun() {
    return new UnaryOperator<>() {
      private @Nullable Rows previous;

      @Override
      public Rows apply(Rows rows) {
        RowOrder order = between(rows, rows);
        int[] firsts = new int[rows.size()];
        int count =
            previous == null || between(previous, rows).compare(previous.size() - 1, 0) != 0
                ? 1
                : 0;
        for (int row = 1; row < rows.size(); row++) {
          if (order.compare(row - 1, row) != 0) {
            firsts[count++] = row;
          }
        }
        previous = rows;
        return rows.keep(firsts, count);
      }
    };
  }

  /** The first {@code limit} rows in this order. Equal rows keep their order. */
  Rows sort(Rows rows, int limit) {
    int[] places = Rows.sequence(0, rows.size());
    int count = Math.min(limit, places.length);
    sortFrom(0, rows, new Column[keys.size()], places, 0, places.length, count);
    return rows.pick(places, count);
  }

  /** A key as longs, if it has any, and its order. */
  private record Column(long[] ranks, RowOrder order) {
    static Column of(Vector vector, Key key) {
      long[] ranks = Ordering.ranks(vector, key);
      return new Column(
          ranks,
          ranks.length > 0
              ? (i, j) -> Long.compare(ranks[i], ranks[j])
              : key.between(vector, vector));
    }
  }

  /** Sorts a range by one key, and then each run of ties by the next. It fills {@code columns}. */
  private void sortFrom(
      int index, Rows rows, Column[] columns, int[] places, int from, int to, int wanted) {
    if (index == keys.size() || to - from < 2) {
      return;
    }
    if (columns[index] == null) {
      columns[index] = Column.of(rows.column(keys.get(index).column), keys.get(index));
    }
    long[] rank = columns[index].ranks;
    RowOrder order = columns[index].order;
    if (rank.length > 0) {
      LongArrays.radixSortIndirect(places, rank, from, to, true);
    } else {
      int[] range = Arrays.copyOfRange(places, from, to);
      IntArrays.mergeSort(range, order::compare);
      System.arraycopy(range, 0, places, from, range.length);
    }
    for (int start = from, end = from + 1;
        index + 1 < keys.size() && start < Math.min(to, wanted);
        start = end++) {
      while (end < to && order.compare(places[start], places[end]) == 0) {
        end++;
      }
      sortFrom(index + 1, rows, columns, places, start, end, wanted);
    }
  }

  /** Longs that sort as the key does, or none if there are no such longs. */
  private static long[] ranks(Vector vector, Key key) {
    long[] values = Vectors.longs(vector);
    if (values == null) {
      return LongArrays.EMPTY_ARRAY;
    }
    boolean[] nulls = Vectors.nulls(vector);
    long rankOfNull = key.nullsFirst ? Long.MIN_VALUE : Long.MAX_VALUE;
    long[] ranks = new long[vector.size()];
    for (int row = 0; row < ranks.length; row++) {
      ranks[row] = key.descending ? ~values[row] : values[row];
      if (nulls != null && nulls[row]) {
        ranks[row] = rankOfNull;
      } else if (nulls != null && ranks[row] == rankOfNull) {
        return LongArrays.EMPTY_ARRAY;
      }
    }
    return ranks;
  }
}
