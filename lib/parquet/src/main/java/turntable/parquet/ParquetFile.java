package turntable.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;
import turntable.parquet.page.Bytes;
import turntable.parquet.page.Damage;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * What a file's footer says. It does not change, so any number of scans and threads may share it.
 */
public final class ParquetFile {
  private static final int MAGIC_BYTES = 4;
  private static final int TRAILER_BYTES = Integer.BYTES + MAGIC_BYTES;

  /** Most footers fit, and then take one request. */
  private static final int TAIL_BYTES = 64 << 10;

  private final FileMetaData footer;
  private final List<FileColumn> columns;
  private final List<Span> groups = new ArrayList<>();
  private final boolean hasIds;
  private final Set<FileType.Kind> oldCalendar;

  private ParquetFile(FileMetaData footer) {
    this.footer = footer;
    columns = FileColumn.allOf(footer);
    hasIds = requireNonNull(footer.getSchema()).stream().skip(1).anyMatch(ParquetFile::hasId);
    oldCalendar = OldCalendar.kindsIn(footer);
    long rows = 0;
    for (RowGroup group : requireNonNull(footer.getRow_groups())) {
      groups.add(new Span(rows, Math.addExact(rows, group.getNum_rows())));
      rows += group.getNum_rows();
    }
    if (rows != footer.getNum_rows() || groups.stream().anyMatch(group -> group.length() < 0)) {
      throw Damage.of("its row counts do not add up");
    }
  }

  private static boolean hasId(SchemaElement element) {
    return element.isSetField_id() && element.getField_id() >= 0;
  }

  /** What it reserves is the caller's to give back, once it drops the result. */
  public static ParquetFile open(RangedFile file, Host host) {
    return Damage.guarding(() -> new ParquetFile(readFooter(file, host)));
  }

  private static FileMetaData readFooter(RangedFile file, Host host) {
    long end = file.size() - TRAILER_BYTES;
    if (end < MAGIC_BYTES) {
      throw notParquet();
    }
    byte[] tail = new byte[(int) Math.min(file.size(), TAIL_BYTES)];
    file.read(file.size() - tail.length, tail, 0, tail.length);
    String magic = new String(tail, tail.length - MAGIC_BYTES, MAGIC_BYTES, US_ASCII);
    if (magic.equals("PARE")) {
      throw SqlException.unsupported("an encrypted Parquet file");
    }
    if (!magic.equals("PAR1")) {
      throw notParquet();
    }
    int length = Bytes.intAt(tail, tail.length - TRAILER_BYTES);
    if (length < 0 || length > end - MAGIC_BYTES) {
      throw Damage.of("its footer is longer than the file");
    }
    host.reserve((long) Thrift.GROWTH * length);
    int start = tail.length - TRAILER_BYTES - length;
    if (start >= 0) {
      return Thrift.parse(new FileMetaData(), tail, start, length);
    }
    byte[] whole = new byte[length];
    file.read(end - length, whole, 0, -start);
    System.arraycopy(tail, 0, whole, -start, length + start);
    return Thrift.parse(new FileMetaData(), whole, 0, length);
  }

  private static SqlException notParquet() {
    return new SqlException(
        SqlState.DATA_CORRUPTED, "this is not a Parquet file, or it was cut short");
  }

  public long rows() {
    return footer.getNum_rows();
  }

  /** The rows of each row group. Scans that divide a file should do so between them. */
  public List<Span> rowGroups() {
    return List.copyOf(groups);
  }

  public boolean hasFieldIds() {
    return hasIds;
  }

  public List<String> columnNames() {
    return columns.stream().map(FileColumn::name).toList();
  }

  /** A column as the file has it, or a refusal that names it. */
  public Field field(int column) {
    return Damage.guarding(() -> fieldOf(columns.get(column)));
  }

  private Field fieldOf(FileColumn column) {
    return Field.named(column.name(), shapeOf(column));
  }

  private Field.Shape shapeOf(FileColumn column) {
    List<FileColumn> parts = column.children();
    return switch (column.form()) {
      case LEAF, UNKNOWN -> new Field.Scalar(FileType.of(column, oldCalendar).type());
      case LIST -> new Field.ListOf(shapeOf(parts.getFirst()));
      case MAP ->
          new Field.MapOf(
              shapeOf(parts.getFirst()),
              parts.size() == 1 ? new Field.Scalar(FileType.OF_NULLS) : shapeOf(parts.getLast()));
      case STRUCT -> new Field.Struct(parts.stream().map(this::fieldOf).toList());
    };
  }

  public boolean has(Field field) {
    return find(field, columns) != null;
  }

  /** From the footer's statistics. Null unless every row group has them. */
  public @Nullable Bounds bounds(Field field) {
    FileColumn column = find(field, columns);
    return column == null || !(field.shape() instanceof Field.Scalar)
        ? null
        : Damage.guarding(() -> new ColumnStatistics(this, column, field.type()).ofFile());
  }

  /** Throws if the footer already shows that a column has a time which cannot be read. */
  public void requireReadableTimes(Field field) {
    FileColumn column = find(field, columns);
    if (column != null
        && field.shape() instanceof Field.Scalar(SqlType type)
        && Set.of(TypeKind.TIME, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ).contains(type.kind())) {
      new ColumnStatistics(this, column, type).requireReadableTimes();
    }
  }

  List<FileColumn> columns() {
    return columns;
  }

  /** The kinds of value that may be in the {@link OldCalendar}. */
  Set<FileType.Kind> oldCalendar() {
    return oldCalendar;
  }

  FileMetaData footer() {
    return footer;
  }

  /** The one of these siblings that holds a field, if any does. */
  @Nullable FileColumn find(Field field, List<FileColumn> siblings) {
    boolean byId = hasIds && field.id() != Field.NO_ID;
    FileColumn found = null;
    for (FileColumn column : siblings) {
      if (byId
          ? (hasId(column.element()) && column.element().getField_id() == field.id())
          : field.storedNames().contains(column.name())) {
        if (found != null) {
          throw SqlException.unsupported(
              "a Parquet file with several columns for \"" + field.name() + "\"");
        }
        found = column;
      }
    }
    return found;
  }

  ColumnChunk chunk(int group, FileColumn leaf) {
    RowGroup rows = requireNonNull(footer.getRow_groups()).get(group);
    ColumnChunk chunk = requireNonNull(rows.getColumns()).get(leaf.chunk());
    if (chunk.isSetFile_path() || chunk.isSetCrypto_metadata()) {
      throw SqlException.unsupported("a Parquet column that is encrypted, or is in another file");
    }
    ColumnMetaData about = chunk.getMeta_data();
    if (about == null
        || about.getType() != leaf.element().getType()
        || (leaf.depth() == 0
            ? about.getNum_values() != rows.getNum_rows()
            : about.getNum_values() < rows.getNum_rows())) {
      throw Damage.of("a row group does not fit its schema");
    }
    return chunk;
  }
}
