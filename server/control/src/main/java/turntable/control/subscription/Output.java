package turntable.control.subscription;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlState;

/** A message of PostgreSQL's pgoutput, in version 1 of its protocol. */
sealed interface Output {
  Instant EPOCH = Instant.parse("2000-01-01T00:00:00Z");

  record Begin(long commitPosition, long micros, int transaction) implements Output {
    Instant committedAt() {
      return EPOCH.plus(micros, ChronoUnit.MICROS);
    }
  }

  record Commit(long endPosition) implements Output {}

  record Field(String name, boolean identifies, long typeId, int modifier) {}

  /** With {@code wholeRows}, old rows come with all their fields, and need not be unique. */
  record Relation(long id, String name, boolean wholeRows, List<Field> fields) implements Output {}

  /**
   * Rows are texts by the field's number, without large values that did not change. An insert has
   * no {@code before}, and a delete no {@code after}.
   */
  record Change(
      long relation,
      @Nullable Map<Integer, @Nullable String> before,
      @Nullable Map<Integer, @Nullable String> after)
      implements Output {}

  /** What {@link BoundedMessages} sends in place of a change that is too large to read. */
  record Oversized(long relation, long bytes) implements Output {
    static final byte KIND = '!';
  }

  record Truncate(List<Long> relations, boolean restartsIdentity) implements Output {}

  /** The name of an origin or of a type. */
  record Remark() implements Output {}

  static Output read(ByteBuffer in) throws SQLException {
    try {
      return readKind(in.get(), in);
    } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException e) {
      throw Sql.refusal(SqlState.PROTOCOL_VIOLATION, "the source sent a malformed message: %s", e);
    }
  }

  private static Output readKind(byte kind, ByteBuffer in) {
    return switch (kind) {
      case 'B' -> new Begin(in.getLong(), in.getLong(), in.getInt());
      case 'C' -> new Commit(in.getLong(in.position() + 1 + Long.BYTES));
      case 'R' -> relation(in);
      case 'I', 'U', 'D' -> change(kind, in);
      case 'T' -> {
        List<Long> relations = new ArrayList<>();
        int count = in.getInt();
        boolean restartsIdentity = (in.get() & 2) != 0;
        while (relations.size() < count) {
          relations.add(id(in));
        }
        yield new Truncate(relations, restartsIdentity);
      }
      case Oversized.KIND -> new Oversized(id(in), in.getLong());
      case 'O', 'Y' -> new Remark();
      default -> throw new IllegalArgumentException("kind " + kind);
    };
  }

  private static Relation relation(ByteBuffer in) {
    long id = id(in);
    String name = Table.nameOf(name(in), name(in));
    boolean wholeRows = in.get() == 'f';
    List<Field> fields = new ArrayList<>();
    for (int left = in.getShort(); left > 0; left--) {
      boolean identifies = (in.get() & 1) != 0;
      fields.add(new Field(name(in), identifies, id(in), in.getInt()));
    }
    return new Relation(id, name, wholeRows, fields);
  }

  private static Change change(byte kind, ByteBuffer in) {
    long relation = id(in);
    Map<Integer, @Nullable String> first = row(in);
    // An update has an old row only if its key changed, or the whole row is its identity.
    return new Change(
        relation,
        kind == 'I' ? null : first,
        kind == 'D' ? null : in.hasRemaining() ? row(in) : first);
  }

  private static Map<Integer, @Nullable String> row(ByteBuffer in) {
    in.get();
    Map<Integer, @Nullable String> row = new LinkedHashMap<>();
    for (int field = 0, count = in.getShort(); field < count; field++) {
      switch (in.get()) {
        case 'n' -> row.put(field, null);
        case 't' -> row.put(field, text(in, in.getInt()));
        case 'u' -> {}
        default -> throw new IllegalArgumentException("field " + field);
      }
    }
    return row;
  }

  private static long id(ByteBuffer in) {
    return Integer.toUnsignedLong(in.getInt());
  }

  private static String name(ByteBuffer in) {
    int length = 0;
    while (in.get(in.position() + length) != 0) {
      length++;
    }
    String name = text(in, length);
    in.get();
    return name;
  }

  private static String text(ByteBuffer in, int length) {
    String text = UTF_8.decode(in.slice(in.position(), length)).toString();
    in.position(in.position() + length);
    return text;
  }
}
