package turntable.net.codec;

import static com.google.protobuf.WireFormat.WIRETYPE_END_GROUP;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_START_GROUP;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A value under its tag. One switch serves all plain types, since a call through an interface for
 * each field costs more than its bytes do.
 *
 * @param parts for the forms that are not plain
 */
record Field(String name, int tag, Form form, @Nullable Payload parts, Absence absence)
    implements Payload {
  enum Form {
    BOOLEAN(WIRETYPE_VARINT, false),
    CHAR(WIRETYPE_VARINT, '\0'),
    INT(WIRETYPE_VARINT, 0),
    LONG(WIRETYPE_VARINT, 0L),
    DOUBLE(WIRETYPE_FIXED64, 0.0),
    STRING(WIRETYPE_LENGTH_DELIMITED, ""),
    BYTES(WIRETYPE_LENGTH_DELIMITED, new byte[0]),
    INTS(WIRETYPE_LENGTH_DELIMITED, new int[0]),
    LONGS(WIRETYPE_LENGTH_DELIMITED, new long[0]),
    CONSTANT(WIRETYPE_FIXED32, null),
    LIST(WIRETYPE_START_GROUP, List.of()),
    MAP(WIRETYPE_START_GROUP, Collections.emptyMap()),
    GROUP(WIRETYPE_START_GROUP, null);

    private final int wireType;

    @SuppressWarnings("ImmutableEnumChecker") // Each is empty, and cannot change.
    private final @Nullable Object empty;

    Form(int wireType, @Nullable Object empty) {
      this.wireType = wireType;
      this.empty = empty;
    }
  }

  /** What it means that a message lacks the field. That value takes no bytes. */
  enum Absence {
    REFUSED,
    NULL,
    EMPTY
  }

  static Field numbered(String name, int number, Tagged.Type type) {
    return numbered(name, number, type, Absence.REFUSED);
  }

  static Field component(String name, int number, Tagged.Type type, boolean nullable) {
    return numbered(
        name,
        number,
        type,
        nullable ? Absence.NULL : type.form().empty == null ? Absence.REFUSED : Absence.EMPTY);
  }

  private static Field numbered(String name, int number, Tagged.Type type, Absence absence) {
    return new Field(name, number << 3 | type.form().wireType, type.form(), type.parts(), absence);
  }

  @Override
  public void write(@Nullable Object value, CodedOutputStream out) throws IOException {
    if (value == null && absence == Absence.NULL) {
      return;
    }
    requireNonNull(value, name);
    if (absence == Absence.EMPTY && isEmpty(value)) {
      return;
    }
    out.writeUInt32NoTag(tag);
    switch (form) {
      case BOOLEAN -> out.writeBoolNoTag((Boolean) value);
      case CHAR -> out.writeUInt32NoTag((Character) value);
      case INT -> out.writeSInt32NoTag((Integer) value);
      case LONG -> out.writeSInt64NoTag((Long) value);
      case DOUBLE -> out.writeDoubleNoTag((Double) value);
      case STRING -> out.writeByteArrayNoTag(((String) value).getBytes(UTF_8));
      case BYTES -> out.writeByteArrayNoTag((byte[]) value);
      case INTS -> writeLongs(Arrays.stream((int[]) value).asLongStream().toArray(), out);
      case LONGS -> writeLongs((long[]) value, out);
      case CONSTANT -> requireNonNull(parts).write(value, out);
      case LIST, MAP, GROUP -> {
        requireNonNull(parts).write(value, out);
        out.writeUInt32NoTag(endTag());
      }
    }
  }

  private boolean isEmpty(Object value) {
    return switch (form) {
      case BOOLEAN -> !(Boolean) value;
      case INT -> (Integer) value == 0;
      case LONG -> (Long) value == 0;
      case STRING -> ((String) value).isEmpty();
      case BYTES -> ((byte[]) value).length == 0;
      case INTS -> ((int[]) value).length == 0;
      case LONGS -> ((long[]) value).length == 0;
      case LIST -> ((List<?>) value).isEmpty();
      case MAP -> ((Map<?, ?>) value).isEmpty();
      case CHAR, DOUBLE, CONSTANT, GROUP -> value.equals(form.empty);
    };
  }

  @Override
  @SuppressWarnings("NullAway") // Only a nullable component is null when it is absent.
  public Object read(FieldReader in) throws IOException {
    if (in.seek(tag)) {
      return readFound(in);
    }
    if (absence == Absence.REFUSED) {
      throw new UnreadableException(name + " is missing");
    }
    return absence == Absence.NULL ? null : form.empty;
  }

  Object readFound(FieldReader in) throws IOException {
    CodedInputStream stream = in.stream;
    Object value =
        switch (form) {
          case BOOLEAN -> stream.readBool();
          case CHAR -> (char) stream.readUInt32();
          case INT -> stream.readSInt32();
          case LONG -> stream.readSInt64();
          case DOUBLE -> stream.readDouble();
          case STRING -> stream.readString();
          case BYTES -> stream.readByteArray();
          case INTS -> Arrays.stream(readLongs(stream)).mapToInt(Math::toIntExact).toArray();
          case LONGS -> readLongs(stream);
          case CONSTANT -> requireNonNull(parts).read(in);
          case LIST, MAP, GROUP -> {
            in.advance();
            Object whole = requireNonNull(parts).read(in);
            in.finish(endTag());
            yield whole;
          }
        };
    in.advance();
    return value;
  }

  private int endTag() {
    return tag - WIRETYPE_START_GROUP + WIRETYPE_END_GROUP;
  }

  private static void writeLongs(long[] values, CodedOutputStream out) throws IOException {
    int bytes = 0;
    for (long value : values) {
      bytes += CodedOutputStream.computeSInt64SizeNoTag(value);
    }
    out.writeUInt32NoTag(bytes);
    for (long value : values) {
      out.writeSInt64NoTag(value);
    }
  }

  private static long[] readLongs(CodedInputStream stream) throws IOException {
    int outerLimit = stream.pushLimit(stream.readUInt32());
    long[] values = new long[2];
    int count = 0;
    while (stream.getBytesUntilLimit() > 0) {
      if (count == values.length) {
        values = Arrays.copyOf(values, 4 * count);
      }
      values[count++] = stream.readSInt64();
    }
    stream.popLimit(outerLimit);
    return count == values.length ? values : Arrays.copyOf(values, count);
  }
}
