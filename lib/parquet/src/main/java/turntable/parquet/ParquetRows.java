package turntable.parquet;

import static java.util.Objects.requireNonNull;

import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.type.TypeCodec;

/**
 * A file's rows, as the values of some table columns. It holds one page and one dictionary of each
 * column.
 */
public final class ParquetRows {
  /** What the reader needs of its caller. */
  public interface Host {
    /** Takes memory, or gives it back if negative. It throws if there is none. */
    void reserve(long bytes);

    /** Decodes UTF-8, or throws. */
    String text(byte[] bytes);

    /** Reads a string as a value of a type, as COPY's text format would. */
    Object parse(TypeCodec type, String text);
  }

  private record Column(String name, FileColumn source, UnaryOperator<Object> conversion) {}

  private final Source source;
  private final List<Column> columns;
  private final Iterator<RowGroup> groups;
  private final List<ChunkReader> readers = new ArrayList<>();
  private long leftInGroup;
  private @Nullable String reading;

  /** Columns are matched by name. Unless {@code chosen}, the file must have no others. */
  public ParquetRows(
      FileChannel file, List<Definition.TableColumn> targets, boolean chosen, Host host) {
    source = new Source(file, host);
    FileMetaData footer = source.footer();
    List<FileColumn> present = Source.decoding(() -> FileColumn.allOf(footer));
    columns =
        targets.stream()
            .map(target -> {
              FileColumn match = match(target.name(), present);
              return new Column(
                  target.name(),
                  match,
                  Conversions.between(FileType.of(match, footer), target, host));
            })
            .toList();
    for (FileColumn column : present) {
      long uses =
          columns.stream()
              .filter(each ->
                  each.source().position() == column.position()
                      && each.source().name().equals(column.name()))
              .count();
      if (uses > 1) {
        throw mismatch("the file's column \"" + column.name() + "\" matches several columns");
      }
      if (uses == 0 && !chosen) {
        throw mismatch("the file has a column \"" + column.name() + "\", and the table does not");
      }
    }
    List<RowGroup> all = requireNonNull(footer.getRow_groups());
    if (all.stream().anyMatch(group -> group.getNum_rows() < 0)
        || all.stream().mapToLong(RowGroup::getNum_rows).sum() != footer.getNum_rows()) {
      throw Source.damaged("its row counts do not add up");
    }
    if (targets.isEmpty()) {
      throw SqlException.unsupported("COPY from Parquet into a table without columns");
    }
    groups = all.iterator();
  }

  /** SQL folds names to lower case and files do not, so case decides only where it must. */
  private static FileColumn match(String name, List<FileColumn> present) {
    List<FileColumn> exact = present.stream().filter(column -> column.name().equals(name)).toList();
    List<FileColumn> found =
        exact.isEmpty()
            ? present.stream().filter(column -> column.name().equalsIgnoreCase(name)).toList()
            : exact;
    if (found.size() != 1) {
      throw mismatch(
              "the file has "
                  + (found.isEmpty() ? "no column" : "several columns named")
                  + " \""
                  + name
                  + "\"")
          .with(
              'D',
              "Its columns are "
                  + present.stream().map(FileColumn::name).limit(100).toList()
                  + ".");
    }
    return found.getFirst();
  }

  private static SqlException mismatch(String message) {
    return new SqlException(SqlState.BAD_COPY_FILE_FORMAT, message)
        .with(
            'H',
            "Columns are matched by name. To load only some, list them after the table's name.");
  }

  /** The column that was being read when {@link #next} failed, if any. */
  public @Nullable String failedColumn() {
    return reading;
  }

  /** Null at the end. */
  public @Nullable Object @Nullable [] next() {
    return Source.<@Nullable Object @Nullable []>decoding(this::read);
  }

  private @Nullable Object @Nullable [] read() {
    while (leftInGroup == 0) {
      readers.forEach(ChunkReader::finish);
      readers.clear();
      if (!groups.hasNext()) {
        return null;
      }
      open(groups.next());
    }
    leftInGroup--;
    @Nullable Object[] row = new Object[columns.size()];
    for (int i = 0; i < row.length; i++) {
      reading = columns.get(i).name();
      Object value = readers.get(i).next();
      row[i] = value == null ? null : columns.get(i).conversion().apply(value);
    }
    reading = null;
    return row;
  }

  private void open(RowGroup group) {
    leftInGroup = group.getNum_rows();
    for (Column column : columns) {
      ColumnChunk chunk = requireNonNull(group.getColumns()).get(column.source().position());
      if (chunk.isSetFile_path() || chunk.isSetCrypto_metadata()) {
        throw SqlException.unsupported("a Parquet column that is encrypted, or is in another file");
      }
      ColumnMetaData about = chunk.getMeta_data();
      if (about == null
          || about.getNum_values() != leftInGroup
          || about.getType() != column.source().element().getType()) {
        throw Source.damaged("a row group does not fit its schema");
      }
      readers.add(new ChunkReader(source, column.source().element(), about));
    }
  }
}
