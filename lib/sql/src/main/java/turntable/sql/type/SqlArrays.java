package turntable.sql.type;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Effort;
import turntable.sql.memory.ValueSizes;
import turntable.sql.memory.WorkMemory;

/**
 * Array values. Further dimensions are nested lists. Only what is made of a catalog's vector starts
 * at 0: the vector itself is a plain list, which its cast to an array renumbers.
 */
public final class SqlArrays {
  static final int MAX_DIMENSIONS = 6;

  /** A short string, and its place in a list or two. */
  private static final int ELEMENT_BYTES = 64;

  private static final class ZeroBased extends AbstractList<@Nullable Object> {
    private final List<?> elements;

    ZeroBased(List<?> elements) {
      this.elements = elements;
    }

    @Override
    public @Nullable Object get(int index) {
      return elements.get(index);
    }

    @Override
    public int size() {
      return elements.size();
    }
  }

  private SqlArrays() {}

  public static List<?> startingAt(int lowerBound, List<?> elements) {
    return lowerBound == 0 && !elements.isEmpty() ? new ZeroBased(elements) : of(elements);
  }

  public static SqlException unusualLowerBound() {
    return SqlException.unsupported("an array whose lower bound is not 1");
  }

  public static int lowerBound(List<?> array) {
    return array instanceof ZeroBased ? 0 : 1;
  }

  /** These elements, starting where the other array does. */
  public static List<?> startingAs(List<?> other, List<?> elements) {
    return startingAt(lowerBound(other), elements);
  }

  /** Call it before making this many elements out of a text. It may wait for memory, or throw. */
  public static void expectElements(long count) {
    WorkMemory.expect(count * ELEMENT_BYTES);
  }

  /** Wraps elements, which may be NULL and which the caller no longer changes. */
  public static List<?> of(List<?> elements) {
    return Collections.unmodifiableList(elements);
  }

  public static boolean isSubArray(@Nullable Object element) {
    return element instanceof List && !(element instanceof RowValue);
  }

  /** The length of each dimension; none for an empty array. */
  public static List<Integer> dimensions(List<?> array) {
    List<Integer> lengths = new ArrayList<>();
    Object level = array;
    while (isSubArray(level) && level instanceof List<?> list && !list.isEmpty()) {
      lengths.add(list.size());
      level = list.getFirst();
    }
    return lengths;
  }

  /** The first subscript of each dimension. */
  public static List<Integer> lowerBounds(List<?> array) {
    List<Integer> bounds = new ArrayList<>();
    Object level = array;
    while (isSubArray(level) && level instanceof List<?> list && !list.isEmpty()) {
      bounds.add(lowerBound(list));
      level = list.getFirst();
    }
    return bounds;
  }

  /** As in {@code [1:2][0:3]}. */
  public static String boundsText(List<?> array) {
    List<Integer> lengths = dimensions(array);
    List<Integer> starts = lowerBounds(array);
    return IntStream.range(0, lengths.size())
        .mapToObj(i -> "[" + starts.get(i) + ":" + (starts.get(i) + lengths.get(i) - 1) + "]")
        .collect(Collectors.joining());
  }

  /** The same elements, with every dimension starting at 1. */
  public static List<?> renumbered(List<?> array) {
    return of(
        array.isEmpty() || !isSubArray(array.getFirst())
            ? array
            : array.stream().map(row -> renumbered((List<?>) row)).toList());
  }

  /** Every element, in storage order. */
  public static List<?> flatten(List<?> array) {
    if (array.isEmpty() || !isSubArray(array.getFirst())) {
      return array;
    }
    List<@Nullable Object> elements = new ArrayList<>();
    for (Object inner : array) {
      elements.addAll(flatten((List<?>) inner));
    }
    return elements;
  }

  /** Converts each element, NULLs included, and keeps the shape. */
  public static List<?> map(List<?> array, Function<@Nullable Object, @Nullable Object> convert) {
    List<@Nullable Object> converted = new ArrayList<>(array.size());
    Effort effort = new Effort();
    long bytes = 0;
    for (Object element : array) {
      Object value = isSubArray(element) ? map((List<?>) element, convert) : convert.apply(element);
      converted.add(value);
      long size = ValueSizes.of(value);
      effort.add(size);
      bytes += size;
      WorkMemory.expect(bytes);
    }
    return startingAs(array, converted);
  }

  /** Makes the arrays, which must have one shape, the rows of a new outer dimension. */
  public static List<?> stack(List<?> rows) {
    Set<List<Integer>> shapes = new HashSet<>();
    for (Object row : rows) {
      shapes.add(row == null ? List.of() : dimensions((List<?>) row));
    }
    if (shapes.size() > 1
        || rows.stream()
                .filter(Objects::nonNull)
                .map(row -> lowerBounds((List<?>) row))
                .distinct()
                .count()
            > 1) {
      throw new SqlException(
          SqlState.ARRAY_SUBSCRIPT_ERROR,
          "multidimensional arrays must have array expressions with matching dimensions");
    }
    for (List<Integer> shape : shapes) {
      checkDimensions(shape.size() + 1);
    }
    return shapes.contains(List.<Integer>of()) ? List.of() : of(rows);
  }

  public static void checkDimensions(int count) {
    if (count > MAX_DIMENSIONS) {
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "number of array dimensions (" + count + ") exceeds the maximum allowed (6)")
          .from(SqlException.Origin.POSTGRES);
    }
  }

  /** Orders two elements, with NULL equal to itself and above all else. */
  public static int compareElements(
      @Nullable Object left, @Nullable Object right, TypeCodec codec) {
    return left == null || right == null
        ? Boolean.compare(left == null, right == null)
        : codec.compare(left, right);
  }
}
