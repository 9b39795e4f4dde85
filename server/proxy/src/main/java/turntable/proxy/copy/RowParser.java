package turntable.proxy.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import turntable.proxy.wire.Utf8;
import turntable.sql.SqlException;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.type.Environment;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Turns the bytes of a COPY into rows of values. Each error says where it was. */
final class RowParser {
  /** Fewer rows are parsed as they arrive, on the caller's thread. */
  private static final int ROWS_BEFORE_READ_AHEAD = 10_000;

  /**
   * Past this many records of several lines, a broken constraint is placed by its record's number.
   */
  private static final int MAX_LINE_OFFSETS = 100_000;

  private final Input input;
  private final String table;
  private final List<TableColumn> columns;
  private final List<TypeCodec> codecs;
  private final CopyOptions options;
  private final Records records;
  private final Lines lines;
  private final Fields fields;
  private @Nullable ReadAhead ahead;
  private boolean started;
  private long binaryRows;
  private long rows;

  /**
   * From each of these rows on, how far a row's line is past its own number. A header and quoted
   * line breaks add to it.
   */
  private final NavigableMap<Long, Long> lineOffsets = new TreeMap<>();

  private long lineOffset;
  private long rowsWithLines;

  RowParser(
      Input input,
      String table,
      List<TableColumn> columns,
      CopyOptions options,
      Environment environment) {
    this.input = input;
    this.table = table;
    this.columns = columns;
    this.options = options;
    records = new Records(table, columns, options, environment);
    this.codecs = columns.stream().map(column -> Types.codec(column.type())).toList();
    this.lines = new Lines(input, options);
    this.fields = new Fields(options);
  }

  /** Null at the end, when all the input has been taken. */
  @Nullable Object @Nullable [] next() {
    try {
      if (!started) {
        started = true;
        if (options.binary()) {
          readSignature();
        } else {
          readHeader();
        }
      }
      @Nullable Object[] row = options.binary() ? binaryRow() : textRow();
      if (row == null) {
        input.drain();
      } else {
        noteLine();
      }
      return row;
    } catch (SqlException error) {
      throw located(error, "");
    }
  }

  private void noteLine() {
    long offset = (ahead != null ? ahead.line() : line()) - rows;
    if (rowsWithLines == rows && (offset == lineOffset || lineOffsets.size() < MAX_LINE_OFFSETS)) {
      if (offset != lineOffset) {
        lineOffsets.put(rows, offset);
        lineOffset = offset;
      }
      rowsWithLines++;
    }
    rows++;
  }

  /** Says where a row that was read earlier is, given its number from zero. */
  SqlException place(SqlException error, long row) {
    return error.with(
        'W',
        "COPY "
            + table
            + (row < rowsWithLines
                ? ", line " + (row + requireNonNull(lineOffsets.floorEntry(row)).getValue())
                : ", record " + (row + 1)));
  }

  private void readHeader() {
    if (options.header() == CopyOptions.Header.NONE) {
      return;
    }
    boolean present = lines.advance();
    if (options.header() == CopyOptions.Header.PRESENT) {
      if (present && options.charset().equals(UTF_8)) {
        Utf8.decode(input.bytes, input.start, lines.length());
      }
      return;
    }
    List<@Nullable String> names =
        fields.split(input.bytes, input.start, lines.length(), Integer.MAX_VALUE);
    if (names.size() != columns.size()) {
      throw Input.badFormat(
          "wrong number of fields in header line: got "
              + names.size()
              + ", expected "
              + columns.size());
    }
    for (int i = 0; i < names.size(); i++) {
      if (!columns.get(i).name().equals(names.get(i))) {
        throw Input.badFormat(
            "column name mismatch in header line field "
                + (i + 1)
                + ": got \""
                + names.get(i)
                + "\", expected \""
                + columns.get(i).name()
                + "\"");
      }
    }
  }

  private @Nullable Object @Nullable [] textRow() {
    if (rows == ROWS_BEFORE_READ_AHEAD && columns.stream().noneMatch(RowParser::needsSession)) {
      ahead = new ReadAhead(input, lines, records);
    }
    if (ahead != null) {
      return ahead.next();
    }
    return lines.advance()
        ? records.parse(input.bytes, input.start, lines.length(), lines.number())
        : null;
  }

  /** Such a value may be the name of an object, which only one thread at a time can look up. */
  private static boolean needsSession(TableColumn column) {
    return switch (column.type().kind()) {
      case REGCLASS, REGTYPE, REGPROC, REGPROCEDURE, REGNAMESPACE -> true;
      default -> false;
    };
  }

  private void readSignature() {
    byte[] signature = CopyOptions.signature();
    if (!input.has(signature.length) || !Arrays.equals(take(signature.length), signature)) {
      throw Input.badFormat("COPY file signature not recognized");
    }
    if (readInt() >>> 16 != 0) {
      throw Input.badFormat("unrecognized critical flags in COPY file header");
    }
    take(readInt());
  }

  private @Nullable Object @Nullable [] binaryRow() {
    binaryRows++;
    if (!input.has(Short.BYTES)) {
      return null;
    }
    short count = ByteBuffer.wrap(take(Short.BYTES)).getShort();
    if (count == -1) {
      if (input.has(1)) {
        throw Input.badFormat("received copy data after EOF marker");
      }
      return null;
    }
    if (count != columns.size()) {
      throw Input.badFormat("row field count is " + count + ", expected " + columns.size());
    }
    @Nullable Object[] row = new Object[count];
    for (int i = 0; i < count; i++) {
      try {
        if (columns.get(i).type().kind() == TypeKind.RECORD) {
          throw SqlException.unsupported("a composite value in binary COPY FROM");
        }
        int length = readInt();
        row[i] = length == -1 ? null : codecs.get(i).fromBinary(take(length));
      } catch (SqlException error) {
        throw located(error, ", column " + columns.get(i).name());
      }
    }
    return records.requireValues(row);
  }

  private int readInt() {
    return ByteBuffer.wrap(take(Integer.BYTES)).getInt();
  }

  private byte[] take(int length) {
    if (length < 0) {
      throw Input.badFormat("invalid field size");
    }
    if (!input.has(length)) {
      throw Input.badFormat("unexpected EOF in COPY data");
    }
    input.start += length;
    return Arrays.copyOfRange(input.bytes, input.start - length, input.start);
  }

  private long line() {
    return options.binary() ? binaryRows : lines.number();
  }

  private SqlException located(SqlException error, String detail) {
    return records.located(error, line(), detail);
  }
}
