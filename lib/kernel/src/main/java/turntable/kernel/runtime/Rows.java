package turntable.kernel.runtime;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;

/**
 * A batch in flight, used by one thread. Filters and joins only note which rows they pick; a column
 * is copied when it is first read, and never if it is not.
 */
@SuppressWarnings("ReferenceEquality") // Columns that were picked together share one array.
public final class Rows {
  /** Marks a column whose vector holds exactly these rows. */
  private static final int[] WHOLE = {};

  private static final int[][] ALL_WHOLE = {};

  /** One row of no columns, over which constant expressions are evaluated. */
  public static final Rows ONE = new Rows(new Vector[0], 1);

  private final Vector[] vectors;
  private final int[][] picks;
  private final int size;

  public Rows(Vector[] vectors, int size) {
    this(vectors, ALL_WHOLE, size);
  }

  private Rows(Vector[] vectors, int[][] picks, int size) {
    this.vectors = vectors;
    this.picks = picks;
    this.size = size;
  }

  public static Rows of(Batch batch) {
    return new Rows(batch.columns(), batch.size());
  }

  public int size() {
    return size;
  }

  public int width() {
    return vectors.length;
  }

  public Vector column(int index) {
    if (pickOf(index) != WHOLE) {
      vectors[index] = Vectors.gather(vectors[index], picks[index], size);
      picks[index] = WHOLE;
    }
    return vectors[index];
  }

  /**
   * The vector that a column's rows are picked from, for a reader that would rather not have them
   * copied.
   */
  public Vector source(int index) {
    return vectors[index];
  }

  /** Each row's place in the column's source, or null if that is the row's own number. */
  public int @Nullable [] places(int index) {
    return pickOf(index) == WHOLE ? null : picks[index];
  }

  /** The first {@code count} of the listed rows. The caller must not change the list afterwards. */
  public Rows pick(int[] rows, int count) {
    int[][] next = new int[vectors.length][];
    for (int column = 0; column < next.length; column++) {
      int[] earlier = pickOf(column);
      int twin = earlier == WHOLE ? column : firstWith(earlier);
      next[column] =
          earlier == WHOLE ? rows : twin < column ? next[twin] : compose(earlier, rows, count);
    }
    return new Rows(vectors.clone(), next, count);
  }

  /** As pick, for a list in ascending order without repeats. */
  public Rows keep(int[] rows, int count) {
    return count == size ? this : pick(rows, count);
  }

  public Rows slice(int start, int count) {
    return count == size ? this : pick(sequence(start, count), count);
  }

  public Rows select(int[] columns) {
    Vector[] chosen = new Vector[columns.length];
    for (int i = 0; i < chosen.length; i++) {
      chosen[i] = vectors[columns[i]];
    }
    if (picks == ALL_WHOLE) {
      return new Rows(chosen, size);
    }
    int[][] chosenPicks = new int[columns.length][];
    for (int i = 0; i < chosen.length; i++) {
      chosenPicks[i] = picks[columns[i]];
    }
    return new Rows(chosen, chosenPicks, size);
  }

  /** These columns, then those of other rows of the same size. */
  public Rows beside(Rows other) {
    int width = vectors.length;
    Vector[] both = Arrays.copyOf(vectors, width + other.vectors.length);
    System.arraycopy(other.vectors, 0, both, width, other.vectors.length);
    if (picks == ALL_WHOLE && other.picks == ALL_WHOLE) {
      return new Rows(both, size);
    }
    int[][] bothPicks = new int[both.length][];
    for (int i = 0; i < both.length; i++) {
      bothPicks[i] = i < width ? pickOf(i) : other.pickOf(i - width);
    }
    return new Rows(both, bothPicks, size);
  }

  public Batch toBatch() {
    for (int column = 0; column < vectors.length; column++) {
      Vector _ = column(column);
    }
    return new Batch(vectors, size);
  }

  /** Consecutive numbers. */
  public static int[] sequence(int start, int count) {
    int[] numbers = new int[count];
    for (int i = 0; i < count; i++) {
      numbers[i] = start + i;
    }
    return numbers;
  }

  /** The elements of {@code values} at the first {@code count} of the positions. */
  public static int[] compose(int[] values, int[] positions, int count) {
    int[] composed = new int[count];
    for (int i = 0; i < count; i++) {
      composed[i] = values[positions[i]];
    }
    return composed;
  }

  private int[] pickOf(int column) {
    return picks == ALL_WHOLE ? WHOLE : picks[column];
  }

  private int firstWith(int[] pick) {
    int column = 0;
    while (pickOf(column) != pick) {
      column++;
    }
    return column;
  }
}
