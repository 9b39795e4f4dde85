package turntable.sql.function;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Array constructors, subscripts, operators and functions. */
final class ArrayFunctions {
  private ArrayFunctions() {}

  static void register(Registry r) {
    r.nullAware("array(anycompatible...): anycompatiblearray", ArrayFunctions::construct);
    r.add("[](anyarray, int4...): anyelement", ArrayFunctions::element);
    r.add("[:](anyarray, int4, int4...): anyarray", a -> slice(a, a.array(0), 1));
    r.nullAware(
        "|| or array_cat(anycompatiblearray, anycompatiblearray): anycompatiblearray",
        a -> a.isNull(0) ? a.nullable(1) : a.isNull(1) ? a.get(0) : concat(a.array(0), a.array(1)));
    r.nullAware(
        "|| or array_append(anycompatiblearray, anycompatible): anycompatiblearray",
        a -> concat(flat(a, 0), Collections.singletonList(a.nullable(1))));
    r.nullAware(
        "|| or array_prepend(anycompatible, anycompatiblearray): anycompatiblearray",
        a ->
            SqlArrays.startingAs(
                flat(a, 1), concat(Collections.singletonList(a.nullable(0)), flat(a, 1))));
    r.add(
        "@>(anyarray, anyarray): bool",
        a -> SqlArrays.flatten(a.array(1)).stream().allMatch(containedIn(a, 0)));
    r.add(
        "<@(anyarray, anyarray): bool",
        a -> SqlArrays.flatten(a.array(0)).stream().allMatch(containedIn(a, 1)));
    r.add(
        "&&(anyarray, anyarray): bool",
        a -> SqlArrays.flatten(a.array(1)).stream().anyMatch(containedIn(a, 0)));
    r.nullAware(
        "array_position(anycompatiblearray, anycompatible; int4): int4",
        a -> a.isNull(0) ? null : positions(a).stream().findFirst().orElse(null));
    r.nullAware(
        "array_positions(anycompatiblearray, anycompatible): int4[]",
        a -> a.isNull(0) ? null : positions(a));
    r.nullAware(
        "array_remove(anycompatiblearray, anycompatible): anycompatiblearray",
        a ->
            a.isNull(0)
                ? null
                : SqlArrays.startingAs(
                    a.array(0),
                    searchable(a).stream().filter(item -> !isSought(a, item)).toList()));
    r.nullAware(
        "array_replace(anycompatiblearray, anycompatible, anycompatible): anycompatiblearray",
        a ->
            a.isNull(0)
                ? null
                : SqlArrays.map(a.array(0), item -> isSought(a, item) ? a.nullable(2) : item));
    r.nullAware("array_fill(anyelement, int4[]; int4[]): anyarray", ArrayFunctions::fill);
    r.add("trim_array(anyarray, int4): anyarray", ArrayFunctions::trim);
    // See EqualNulls.
    r.nullAware(
        "pg_key_part(anynonarray): anyarray", a -> Collections.singletonList(a.nullable(0)));
    r.showing("array_to_string(anyarray, text; text): text", ArrayFunctions::join);
    r.add("width_bucket(anycompatible, anycompatiblearray): int4", ArrayFunctions::bucket);
    r.table("unnest(anyarray): anyelement", a -> SqlArrays.flatten(a.array(0)).iterator());
    registerBounds(r);
  }

  private static void registerBounds(Registry r) {
    r.add("cardinality(anyarray): int4", a -> (long) SqlArrays.flatten(a.array(0)).size());
    r.add(
        "array_ndims(anyarray): int4",
        a -> a.array(0).isEmpty() ? null : Long.valueOf(SqlArrays.dimensions(a.array(0)).size()));
    r.add(
        "array_length(anyarray, int4): int4", a -> length(a) == 0 ? null : Long.valueOf(length(a)));
    r.add("array_lower(anyarray, int4): int4", a -> length(a) == 0 ? null : Long.valueOf(lower(a)));
    r.add(
        "array_upper(anyarray, int4): int4",
        a -> length(a) == 0 ? null : Long.valueOf(lower(a) + length(a) - 1));
    r.add(
        "array_dims(anyarray): text",
        a -> a.array(0).isEmpty() ? null : SqlArrays.boundsText(a.array(0)));
    r.table(
        "generate_subscripts(anyarray, int4; bool): int4",
        a -> {
          List<Long> subscripts = LongStream.range(lower(a), lower(a) + length(a)).boxed().toList();
          return (a.count() > 2 && a.bool(2) ? subscripts.reversed() : subscripts).iterator();
        });
    r.put(
        "_pg_expandarray(anyarray): anyelement",
        new Registry.Table(
            List.of("x", "n"),
            List.of(SqlType.INT4),
            true,
            a ->
                IntStream.range(0, a.array(0).size())
                    .mapToObj(i -> new Object[] {a.array(0).get(i), i + 1L})
                    .iterator()));
  }

  private static long lower(Arguments a) {
    return length(a) == 0 ? 1 : SqlArrays.lowerBounds(a.array(0)).get(a.int4(1) - 1);
  }

  /** The length of the dimension that the second argument names, or 0 if there is none. */
  private static long length(Arguments a) {
    List<Integer> lengths = SqlArrays.dimensions(a.array(0));
    return a.int4(1) >= 1 && a.int4(1) <= lengths.size() ? lengths.get(a.int4(1) - 1) : 0;
  }

  private static List<?> construct(Arguments a) {
    List<?> items = Arrays.asList(Arrays.copyOf(a.values(), a.count()));
    return a.type(0).array() ? SqlArrays.stack(items) : SqlArrays.of(items);
  }

  private static @Nullable Object element(Arguments a) {
    Object found = a.get(0);
    for (int i = 1; i < a.count(); i++) {
      if (!(SqlArrays.isSubArray(found) && found instanceof List<?> level)) {
        return null;
      }
      long index = a.int8(i) - SqlArrays.lowerBound(level);
      found = index >= 0 && index < level.size() ? level.get((int) index) : null;
    }
    return SqlArrays.isSubArray(found) ? null : found;
  }

  /**
   * Applies the pair of bounds that starts at argument {@code pair}, and later pairs to inner
   * dimensions.
   */
  private static List<?> slice(Arguments a, List<?> array, int pair) {
    int from = Math.clamp(a.int8(pair) - SqlArrays.lowerBound(array), 0, array.size());
    int to = Math.clamp(a.int8(pair + 1) - SqlArrays.lowerBound(array) + 1, from, array.size());
    List<?> part = array.subList(from, to);
    if (pair + 2 >= a.count()) {
      return SqlArrays.renumbered(part);
    }
    return SqlArrays.stack(
        part.stream()
            .map(row -> SqlArrays.isSubArray(row) ? slice(a, (List<?>) row, pair + 2) : List.of())
            .toList());
  }

  private static List<?> concat(List<?> left, List<?> right) {
    if (left.isEmpty() || right.isEmpty()) {
      return left.isEmpty() ? right : left;
    }
    int depth = SqlArrays.dimensions(left).size() - SqlArrays.dimensions(right).size();
    List<@Nullable Object> joined = new ArrayList<>(depth < 0 ? List.of(left) : left);
    joined.addAll(depth > 0 ? List.of(right) : right);
    return SqlArrays.startingAs(
        depth < 0 ? right : left,
        SqlArrays.isSubArray(joined.getFirst()) ? SqlArrays.stack(joined) : joined);
  }

  /** An array of at most one dimension, with NULL taken as empty. */
  private static List<?> flat(Arguments a, int index) {
    List<?> array = a.isNull(index) ? List.of() : a.array(index);
    if (SqlArrays.dimensions(array).size() > 1) {
      throw new SqlException(
          SqlState.DATA_EXCEPTION, "argument must be empty or one-dimensional array");
    }
    return array;
  }

  private static List<?> searchable(Arguments a) {
    if (SqlArrays.dimensions(a.array(0)).size() > 1) {
      throw SqlException.unsupported("searching for elements in multidimensional arrays");
    }
    return a.array(0);
  }

  private static Predicate<@Nullable Object> containedIn(Arguments a, int index) {
    Set<Object> members = new TreeSet<>(equality(a.type(index).element())::compare);
    for (Object item : SqlArrays.flatten(a.array(index))) {
      if (item != null) {
        members.add(item);
      }
    }
    return item -> item != null && members.contains(item);
  }

  private static boolean isSought(Arguments a, @Nullable Object item) {
    return SqlArrays.compareElements(item, a.nullable(1), equality(a.type(1))) == 0;
  }

  private static TypeCodec equality(SqlType element) {
    if (element.kind() == TypeKind.JSON) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION, "could not identify an equality operator for type json");
    }
    return Types.codec(element);
  }

  private static List<Long> positions(Arguments a) {
    List<?> array = searchable(a);
    boolean hopeless =
        array.isEmpty() || (a.isNull(1) && array.stream().allMatch(Objects::nonNull));
    if (a.count() > 2 && a.isNull(2) && !hopeless) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "initial position must not be null");
    }
    return IntStream.range(0, array.size())
        .filter(i -> isSought(a, array.get(i)))
        .mapToObj(i -> (long) i + SqlArrays.lowerBound(array))
        .filter(position -> position >= a.int8Or(2, 0))
        .toList();
  }

  /** The search is binary, which decides the answer for bounds that are out of order. */
  private static long bucket(Arguments a) {
    List<?> bounds = plainList(a, 1, "thresholds");
    int low = 0;
    int high = bounds.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (SqlArrays.compareElements(a.get(0), bounds.get(middle), a.codec(0)) < 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** An argument that must have one dimension and no NULL. */
  private static List<?> plainList(Arguments a, int index, String what) {
    if (!a.isNull(index) && SqlArrays.dimensions(a.array(index)).size() > 1) {
      throw new SqlException(
          SqlState.ARRAY_SUBSCRIPT_ERROR, what + " must be a one-dimensional array");
    }
    if (a.isNull(index) || a.array(index).stream().anyMatch(Objects::isNull)) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, what + " must not be null");
    }
    return a.array(index);
  }

  private static Object fill(Arguments a) {
    if (a.type(0).array()) {
      throw SqlException.unsupported("filling an array with arrays");
    }
    List<?> lengths = plainList(a, 1, "dimensions");
    SqlArrays.checkDimensions(lengths.size());
    if (a.count() > 2) {
      List<?> lowerBounds = plainList(a, 2, "lower bounds");
      if (lowerBounds.size() != lengths.size()) {
        throw new SqlException(SqlState.ARRAY_SUBSCRIPT_ERROR, "wrong number of array subscripts");
      }
      if (!lowerBounds.stream().allMatch(Long.valueOf(1)::equals)) {
        throw SqlArrays.unusualLowerBound();
      }
    }
    // It counts a pointer for each element.
    Texts.requireRoomInPostgres(
        (long)
            lengths.stream()
                .mapToDouble(each -> (Long) each < 0 ? Long.MAX_VALUE : (Long) each)
                .reduce(Long.BYTES, (bytes, length) -> bytes * length));
    Object filled = a.nullable(0);
    long size = 1;
    for (Object dimension : lengths.reversed()) {
      long length = (Long) dimension;
      size = Texts.checkLength(length < 0 ? Long.MAX_VALUE : size * length);
      filled = Collections.nCopies((int) length, filled);
    }
    return size == 0 || a.array(1).isEmpty() ? List.of() : requireNonNull(filled);
  }

  private static List<?> trim(Arguments a) {
    int size = a.array(0).size();
    if (a.int4(1) < 0 || a.int4(1) > size) {
      throw new SqlException(
          SqlState.ARRAY_SUBSCRIPT_ERROR,
          "number of elements to trim must be between 0 and " + size);
    }
    return SqlArrays.renumbered(a.array(0).subList(0, size - a.int4(1)));
  }

  private static @Nullable String join(Arguments a) {
    if (a.isNull(0) || a.isNull(1)) {
      return null;
    }
    TypeCodec codec = Types.codec(a.type(0).element());
    List<String> parts = new ArrayList<>();
    for (Object item : SqlArrays.flatten(a.array(0))) {
      if (item != null) {
        parts.add(codec.toText(item, a.environment()));
      } else if (a.count() > 2 && !a.isNull(2)) {
        parts.add(a.text(2));
      }
    }
    return TextFunctions.join(a.text(1), parts);
  }
}
