package turntable.lake.source;

import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import turntable.blob.ForeignStore;
import turntable.parquet.Host;

/** An Iceberg writer stores a snapshot's list of manifests, and only then asks to commit it. */
public final class PendingCommits {
  private static final Pattern LIST =
      Pattern.compile(".*/snap-(-?\\d+)-[^/]*\\.avro", Pattern.DOTALL);

  private PendingCommits() {}

  /** Whether the file is of a snapshot that would follow the current one, and has not come. */
  public static boolean includes(
      String location, TableMetadata metadata, ForeignStore store, Host host) {
    Matcher name = LIST.matcher(location);
    if (!name.matches()
        || metadata.snapshots().stream()
            .anyMatch(known -> String.valueOf(known.snapshotId()).equals(name.group(1)))) {
      return false;
    }
    Snapshot current = metadata.currentSnapshot();
    try (DataFileStream<?> list =
        new DataFileStream<>(
            new MetadataFiles(store, host).newInputFile(location).newStream(),
            new GenericDatumReader<>())) {
      String parent = list.getMetaString("parent-snapshot-id");
      return current == null
          || parent == null
          || parent.equals(String.valueOf(current.snapshotId()));
    } catch (IOException _) {
      // It may be half written.
      return true;
    }
  }
}
