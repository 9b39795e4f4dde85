package turntable.sql.type;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.WorkMemory;

/** Arrays of any type. */
record ArrayCodec(SqlType type, TypeCodec element, int elementId) implements TypeCodec {
  private static final int FIRST_UNFIXED_ID = 10_000;

  @Override
  public int compare(Object left, Object right) {
    List<?> a = SqlArrays.flatten((List<?>) left);
    List<?> b = SqlArrays.flatten((List<?>) right);
    for (int i = 0; i < Math.min(a.size(), b.size()); i++) {
      int order = SqlArrays.compareElements(a.get(i), b.get(i), element);
      if (order != 0) {
        return order;
      }
    }
    return Arrays.compare(shape(a.size(), left), shape(b.size(), right));
  }

  private static int[] shape(int count, Object array) {
    List<Integer> lengths = SqlArrays.dimensions((List<?>) array);
    return Stream.of(
            List.of(count, lengths.size()), lengths, SqlArrays.lowerBounds((List<?>) array))
        .flatMap(List::stream)
        .mapToInt(Integer::intValue)
        .toArray();
  }

  @Override
  public long hash(Object value) {
    return hash(value, element::hash);
  }

  @Override
  public long lastingHash(Object value) {
    return hash(value, element::lastingHash);
  }

  private static long hash(Object value, ToLongFunction<Object> ofElement) {
    long hash = 0;
    for (Object item : SqlArrays.flatten((List<?>) value)) {
      hash = Wire.mix(hash + (item == null ? 1 : ofElement.applyAsLong(item)));
    }
    return hash;
  }

  @Override
  public String toText(Object value, Environment environment) {
    List<?> array = (List<?>) value;
    return (SqlArrays.lowerBounds(array).contains(0) ? SqlArrays.boundsText(array) + "=" : "")
        + elements(array, environment);
  }

  private String elements(List<?> array, Environment environment) {
    StringJoiner out = type.isVector() ? new StringJoiner(" ") : new StringJoiner(",", "{", "}");
    long count = 0;
    for (Object item : array) {
      out.add(
          item == null
              ? "NULL"
              : SqlArrays.isSubArray(item)
                  ? elements((List<?>) item, environment)
                  : quote(element.toText(item, environment)));
      Texts.checkLength(out.length());
      SqlArrays.expectElements(++count);
    }
    return out.toString();
  }

  private static String quote(String text) {
    boolean plain =
        !text.isEmpty()
            && !text.equalsIgnoreCase("null")
            && text.chars().noneMatch(c -> Texts.isSpace(c) || "\"\\{},".indexOf(c) >= 0);
    return plain ? text : '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  @Override
  public Object fromText(String text, Environment environment) {
    if (text.length() > WorkMemory.LARGE_BYTES) {
      SqlArrays.expectElements(text.chars().filter(c -> c == ',' || c == ' ').count());
    }
    if (type.isVector()) {
      return Stream.of(text.split(" ", -1))
          .filter(word -> !word.isEmpty())
          .map(word -> element.fromText(word, environment))
          .toList();
    }
    return SqlArrays.map(
        ArrayLiteral.parse(text),
        item -> item == null ? null : element.fromText((String) item, environment));
  }

  @Override
  public byte[] toBinary(Object value) {
    List<?> array = (List<?>) value;
    List<Integer> lengths = type.isVector() ? List.of(array.size()) : SqlArrays.dimensions(array);
    List<Integer> starts = type.isVector() ? List.of(0) : SqlArrays.lowerBounds(array);
    List<?> items = SqlArrays.flatten(array);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Wire.writeInt(out, lengths.size());
    Wire.writeInt(out, items.stream().anyMatch(Objects::isNull) ? 1 : 0);
    Wire.writeInt(out, elementId);
    for (int i = 0; i < lengths.size(); i++) {
      Wire.writeInt(out, lengths.get(i));
      Wire.writeInt(out, starts.get(i));
    }
    for (Object item : items) {
      Wire.writeElement(out, item, element);
    }
    return out.toByteArray();
  }

  @Override
  public Object fromBinary(byte[] bytes) {
    return Wire.decode(bytes, this::read);
  }

  private Object read(ByteBuffer in) {
    int count = in.getInt();
    int flags = in.getInt();
    if (count < 0 || (flags & ~1) != 0) {
      throw Wire.badBinary();
    }
    SqlArrays.checkDimensions(count);
    int sentId = in.getInt();
    if (sentId != elementId && isBuiltIn(sentId) && isBuiltIn(elementId)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH, "binary data has the wrong array element type");
    }
    int[] lengths = new int[count];
    for (int i = 0; i < count; i++) {
      lengths[i] = in.getInt();
      if (lengths[i] < 0) {
        throw Wire.badBinary();
      }
      if (in.getInt() != (type.isVector() ? 0 : 1) && lengths[i] > 0) {
        throw SqlArrays.unusualLowerBound();
      }
    }
    if (type.isVector() && (count > 1 || flags != 0)) {
      throw Wire.badBinary();
    }
    return count == 0 || IntStream.of(lengths).anyMatch(length -> length == 0)
        ? List.of()
        : readLevel(in, lengths, 0);
  }

  /** Other types' ids differ between servers, and drivers send a domain under its base's. */
  private static boolean isBuiltIn(int typeId) {
    return Integer.compareUnsigned(typeId, FIRST_UNFIXED_ID) < 0;
  }

  private List<?> readLevel(ByteBuffer in, int[] lengths, int level) {
    List<@Nullable Object> items = new ArrayList<>();
    for (int i = 0; i < lengths[level]; i++) {
      items.add(
          level + 1 < lengths.length
              ? readLevel(in, lengths, level + 1)
              : Wire.readElement(in, element));
    }
    return SqlArrays.of(items);
  }
}
