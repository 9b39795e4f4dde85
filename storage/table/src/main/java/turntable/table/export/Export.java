package turntable.table.export;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.sql.schema.Definition;
import turntable.table.format.Bounds;
import turntable.table.format.FileName;
import turntable.table.format.Segment;

/**
 * One version of a table as plain Parquet files, for readers that know nothing of layers. The table
 * is the rows of each part's file, less the positions that the part's other file lists.
 *
 * @param position a log position at which this was the head
 */
public record Export(
    long tableId, long version, long position, Definition.Table definition, List<Part> parts) {
  /** The field ids that Iceberg reserves for the columns of a file of deleted positions. */
  public static final int PATH_FIELD = Integer.MAX_VALUE - 101;

  public static final int POSITION_FIELD = Integer.MAX_VALUE - 102;

  public record Part(File data, @Nullable File deletedPositions) {}

  /** {@code least} and {@code greatest} are by column id, where they are known. */
  public record File(
      String name,
      int bytes,
      long rows,
      Map<Integer, Object> least,
      Map<Integer, Object> greatest) {
    static File of(Segment segment, List<Definition.TableColumn> columns) {
      Map<Integer, Object> least = new HashMap<>();
      Map<Integer, Object> greatest = new HashMap<>();
      for (Definition.TableColumn column : columns) {
        Bounds bounds = Bounds.of(segment, column.id());
        if (bounds != null) {
          least.put(column.id(), bounds.least());
          greatest.put(column.id(), bounds.greatest());
        }
      }
      return new File(segment.file().toString(), segment.bytes(), segment.rows(), least, greatest);
    }
  }

  /** A new name for a file that describes this export. Clean-up takes it when the export ends. */
  public String newName(boolean avro) {
    return new FileName(
            tableId,
            position,
            new SecureRandom().nextLong(),
            avro ? FileName.Kind.AVRO : FileName.Kind.JSON)
        .toString();
  }

  /** Whether an export of this table could name this object. */
  public static boolean isReadable(long tableId, String name) {
    FileName file = FileName.parse(name);
    return file != null
        && file.tableId() == tableId
        && switch (file.kind()) {
          case PARQUET, AVRO, JSON -> true;
          case MANIFEST, HISTORY, LEASE, INDEX -> false;
        };
  }
}
