package turntable.table.export;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.parquet.Bounds;
import turntable.sql.schema.Definition;
import turntable.table.format.FileName;
import turntable.table.format.Segment;
import turntable.table.format.StoredBounds;

/**
 * One version of a table as plain Parquet files, for readers that know nothing of layers. The files
 * hold the table's rows and columns, and none that it had before.
 *
 * @param definedAt the log position of the definition
 * @param position a log position at which this was the head
 */
public record Export(
    long tableId,
    long version,
    long definedAt,
    long position,
    Definition.Table definition,
    byte[] storedDefinition,
    List<File> files) {
  /** {@code least} and {@code greatest} are by column id, where they are known. */
  public record File(
      Listing.Entry entry, long rows, Map<Integer, Object> least, Map<Integer, Object> greatest) {
    static File of(Segment segment, @Nullable Recipe recipe, List<Definition.TableColumn> columns) {
      Map<Integer, Object> least = new HashMap<>();
      Map<Integer, Object> greatest = new HashMap<>();
      for (Definition.TableColumn column : columns) {
        Bounds bounds = StoredBounds.of(segment, column.id());
        if (bounds != null) {
          least.put(column.id(), bounds.least());
          greatest.put(column.id(), bounds.greatest());
        }
      }
      return new File(
          new Listing.Entry(segment.file().toString(), segment.bytes(), recipe),
          segment.rows(),
          least,
          greatest);
    }

    public String name() {
      return entry.name();
    }
  }

  /** A new name for a file that describes this export. Clean-up takes it when the export ends. */
  public FileName newName(FileName.Kind kind) {
    return new FileName(tableId, position, new SecureRandom().nextLong(), kind);
  }
}
