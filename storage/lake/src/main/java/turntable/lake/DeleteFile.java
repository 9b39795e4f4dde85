package turntable.lake;

import java.util.List;
import turntable.blob.ForeignStore;
import turntable.parquet.Field;

/**
 * A file that deletes rows of others.
 *
 * @param key the fields by whose values it does so, which the table may since have dropped; empty
 *     if it goes by position
 */
public record DeleteFile(ForeignStore.Entry entry, long rows, List<Field> key) {
  public DeleteFile {
    key = List.copyOf(key);
  }
}
