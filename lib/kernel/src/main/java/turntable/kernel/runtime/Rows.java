package turntable.kernel.runtime;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Scratch;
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
  private final Scratch scratch;

  public Rows(Vector[] vectors, int size) {
    this(vectors, ALL_WHOLE, size, Scratch.NONE);
  }

  private Rows(Vector[] vectors, int[][] picks, int size, Scratch scratch) {
    this.scratch = scratch;
    this.vectors = vectors;
    this.picks = picks;
    this.size = size;
  }

  public static Rows of(Batch batch) {
    return new Rows(batch.columns(), batch.size());
  }

  /** Rows that last only until the scratch is reused, as does whatever is made from them. */
  public static Rows lent(Batch batch, Scratch scratch) {
    return new Rows(batch.columns(), ALL_WHOLE, batch.size(), scratch);
  }

  /** Rows that last: these, or a copy if they are {@link #lent}. */
  public Rows kept() {
    if (scratch == Scratch.NONE) {
      return this;
    }
    Rows all = pick(sequence(0, size), size);
    return of(new Rows(all.vectors, all.picks, size, Scratch.NONE).toBatch());
  }

  /** For arrays that need last no longer than these rows. */
  public Scratch scratch() {
    return scratch;
  }

  public int size() {
    return size;
  }

  public int width() {
    return vectors.length;
  }

  public Vector column(int index) {
    if (pickOf(index) != WHOLE) {
      vectors[index] = Vectors.gather(vectors[index], picks[index], size, scratch);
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
    return new Rows(vectors.clone(), next, count, scratch);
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
      return new Rows(chosen, ALL_WHOLE, size, scratch);
    }
    int[][] chosenPicks = new int[columns.length][];
    for (int i = 0; i < chosen.length; i++) {
      chosenPicks[i] = picks[columns[i]];
    }
    return new Rows(chosen, chosenPicks, size, scratch);
  }

  /** These columns, then those of other rows of the same size. */
  public Rows beside(Rows other) {
    int width = vectors.length;
    Vector[] both = Arrays.copyOf(vectors, width + other.vectors.length);
    System.arraycopy(other.vectors, 0, both, width, other.vectors.length);
    Scratch shared = scratch == Scratch.NONE ? other.scratch : scratch;
    if (picks == ALL_WHOLE && other.picks == ALL_WHOLE) {
      return new Rows(both, ALL_WHOLE, size, shared);
    }
    int[][] bothPicks = new int[both.length][];
    for (int i = 0; i < both.length; i++) {
      bothPicks[i] = i < width ? pickOf(i) : other.pickOf(i - width);
    }
    return new Rows(both, bothPicks, size, shared);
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
