package turntable.parquet;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Vector;
import turntable.parquet.FileColumn.Form;
import turntable.parquet.page.Damage;
import turntable.sql.SqlException;
import turntable.sql.memory.ValueSizes;
import turntable.sql.type.Json;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.SqlType;

/** Puts lists, maps and structs together again from their leaves' levels, as arrays or jsonb. */
final class NestedReader implements ColumnReader {
  /** About how much of the file one vector should hold. */
  private static final long RAW_BYTES_AT_ONCE = 512 << 10;

  /** What an element or a field takes while a row is built, besides its value. */
  private static final int PART_BYTES = 64;

  /** A character that JSON adds may take two bytes, in each of three copies. */
  private static final int GROWTH_BYTES = 6;

  /** Memory is reserved in steps of this. */
  private static final int STEP_BYTES = 16 << 10;

  /** Reads a value that is not NULL. Its cursors are all those that it moves. */
  private record Part<T>(FileColumn column, List<LeafCursor> cursors, Supplier<T> present) {}

  private final ParquetFile file;
  private final BiFunction<FileColumn, Decoding, Pages> opener;
  private final Host host;
  private final Holding vectorMemory;
  private final long rows;
  private final Part<Object> top;
  private long rawBytes;
  private long unreserved;
  private long nextRow;

  /** {@code rows} are those of the row group. */
  NestedReader(
      ParquetFile file,
      FileColumn column,
      Output.Stored output,
      long rows,
      BiFunction<FileColumn, Decoding, Pages> opener,
      Host host) {
    this.file = file;
    this.opener = opener;
    this.host = host;
    this.rows = rows;
    vectorMemory = new Holding(host);
    top =
        output.field().shape() instanceof Field.ListOf list && !output.asJson()
            ? array(column, list.element())
            : jsonb(column, output.field().shape());
  }

  @Override
  public int rowsAtHand(long row) {
    return Math.clamp(RAW_BYTES_AT_ONCE / (1 + Math.max(0, rawBytes) / rows), 1, Integer.MAX_VALUE);
  }

  @Override
  public Vector read(long row, int count, int @Nullable [] picks) {
    vectorMemory.resize(0);
    int size = picks == null ? count : picks.length;
    return new Vector.Boxed(
        BadValue.box(null, size, i -> readRow(row + (picks == null ? i : picks[i]))), size);
  }

  private @Nullable Object readRow(long row) {
    for (; nextRow < row; nextRow++) {
      top.cursors().forEach(cursor -> cursor.skip(0));
    }
    requireRowsStart();
    Object value = read(top, 0);
    nextRow++;
    requireRowsStart();
    return value;
  }

  private void requireRowsStart() {
    for (LeafCursor cursor : top.cursors()) {
      if (cursor.repetition() != 0 || cursor.isAtEnd() != (nextRow == rows)) {
        throw disagreement();
      }
    }
  }

  private static SqlException disagreement() {
    return Damage.of("the levels of a nested column do not fit together");
  }

  /** {@code outer} is the definition level that the part's parent has shown. */
  private <T> @Nullable T read(Part<T> part, int outer) {
    charge(PART_BYTES);
    long level = part.cursors().getFirst().definition();
    if (level < outer) {
      throw disagreement();
    }
    if (level >= part.column().defined()) {
      return part.present().get();
    }
    skipEmpty(part.cursors(), part.column(), level);
    return null;
  }

  /** A NULL or an empty list has one entry in each leaf. */
  private static void skipEmpty(List<LeafCursor> cursors, FileColumn column, long level) {
    for (LeafCursor cursor : cursors) {
      if (cursor.definition() != level) {
        throw disagreement();
      }
      cursor.skip(column.depth());
    }
  }

  private <T extends @Nullable Object> List<T> entries(
      FileColumn column, List<LeafCursor> cursors, Supplier<T> entry) {
    List<T> entries = new ArrayList<>();
    LeafCursor lead = cursors.getFirst();
    if (lead.definition() == column.defined()) {
      skipEmpty(cursors, column, column.defined());
      return entries;
    }
    do {
      entries.add(entry.get());
    } while (lead.repetition() > column.depth());
    return entries;
  }

  private void charge(long bytes) {
    unreserved += bytes;
    if (unreserved > STEP_BYTES) {
      vectorMemory.reserve(unreserved);
      unreserved = 0;
    }
  }

  private LeafCursor cursor(FileColumn leaf, Decoding decoding) {
    Pages pages = opener.apply(leaf, decoding);
    rawBytes += Math.max(pages.rawBytes(), pages.entries() * Long.BYTES);
    return new LeafCursor(pages, leaf, decoding, host);
  }

  private Part<Object> scalar(FileColumn column, SqlType type) {
    LeafCursor cursor = cursor(column, FileType.decodingAs(type, column, file.oldCalendar()));
    return new Part<>(
        column,
        List.of(cursor),
        () -> {
          Object value = cursor.take();
          // It may be held as itself, as JSON, and in the text of the whole.
          charge(3 * ValueSizes.of(value));
          return value;
        });
  }

  private Part<Object> array(FileColumn column, Field.Shape shape) {
    FileColumn inner = requireForm(column, Form.LIST, "a list").children().getFirst();
    Part<Object> element =
        shape instanceof Field.Scalar(SqlType type) ? scalar(inner, type) : jsonb(inner, shape);
    return new Part<>(
        column,
        element.cursors(),
        () ->
            SqlArrays.of(
                this.<@Nullable Object>entries(
                    column, element.cursors(), () -> read(element, column.defined() + 1))));
  }

  private Part<Object> jsonb(FileColumn column, Field.Shape shape) {
    Part<Json> json = json(column, shape);
    return new Part<>(column, json.cursors(), () -> json.present().get().text());
  }

  private Part<Json> json(FileColumn column, Field.Shape shape) {
    return switch (shape) {
      case Field.Scalar(SqlType type) -> {
        Part<Object> scalar = scalar(column, type);
        yield new Part<>(
            column,
            scalar.cursors(),
            () -> {
              Object value = scalar.present().get();
              charge(GROWTH_BYTES * JsonValues.growthOf(value));
              return JsonValues.of(value, type.kind());
            });
      }
      case Field.ListOf(Field.Shape element) ->
          list(requireForm(column, Form.LIST, "a list"), element);
      case Field.MapOf map -> map(requireForm(column, Form.MAP, "a map"), map);
      case Field.Struct(List<Field> fields) ->
          struct(requireForm(column, Form.STRUCT, "a struct"), fields);
    };
  }

  private static FileColumn requireForm(FileColumn column, Form form, String wanted) {
    if (column.form() != form) {
      throw FileType.mismatch(column, wanted, "of another form");
    }
    return column;
  }

  private Json readJson(@Nullable Part<Json> part, int outer) {
    Json value = part == null ? null : read(part, outer);
    return value == null ? Json.Literal.NULL : value;
  }

  private Part<Json> list(FileColumn column, Field.Shape shape) {
    Part<Json> element = json(column.children().getFirst(), shape);
    return new Part<>(
        column,
        element.cursors(),
        () ->
            Json.array(
                entries(column, element.cursors(), () -> readJson(element, column.defined() + 1))));
  }

  private Part<Json> map(FileColumn column, Field.MapOf shape) {
    List<FileColumn> parts = column.children();
    Part<Json> key = json(parts.getFirst(), shape.key());
    Part<Json> value = parts.size() == 1 ? null : json(parts.getLast(), shape.value());
    List<LeafCursor> cursors = new ArrayList<>(key.cursors());
    cursors.addAll(value == null ? List.of() : value.cursors());
    Supplier<Map.Entry<String, Json>> entry =
        () -> {
          Json name = read(key, column.defined() + 1);
          if (name == null) {
            throw SqlException.unsupported("a NULL key in a Parquet map");
          }
          return Map.entry(
              name instanceof Json.Text text ? text.value() : name.text(),
              readJson(value, column.defined() + 1));
        };
    return new Part<>(column, cursors, () -> Json.object(entries(column, cursors, entry)));
  }

  private Part<Json> struct(FileColumn column, List<Field> fields) {
    List<@Nullable Part<Json>> parts = new ArrayList<>();
    List<LeafCursor> cursors = new ArrayList<>();
    for (Field field : fields) {
      host.checkCancelled();
      FileColumn stored = file.find(field, column.children());
      Part<Json> part = stored == null ? null : json(stored, field.shape());
      parts.add(part);
      cursors.addAll(part == null ? List.of() : part.cursors());
    }
    List<Json> missing = fields.stream().map(JsonValues::ofMissing).toList();
    // If all its fields have been replaced, one of the old must still tell whether it is NULL.
    boolean witnessed = cursors.isEmpty();
    if (witnessed) {
      cursors.add(
          cursor(column.leaves().findFirst().orElseThrow(), new Decoding.OnlyNulls(SqlType.TEXT)));
    }
    return new Part<>(
        column,
        cursors,
        () -> {
          List<Map.Entry<String, Json>> values = new ArrayList<>();
          for (int i = 0; i < fields.size(); i++) {
            String name = fields.get(i).name();
            charge(PART_BYTES + name.length() + GROWTH_BYTES * JsonValues.growthOf(name));
            Part<Json> part = parts.get(i);
            values.add(
                Map.entry(name, part == null ? missing.get(i) : readJson(part, column.defined())));
          }
          if (witnessed) {
            cursors.getFirst().skip(column.depth());
          }
          return Json.object(values);
        });
  }
}
