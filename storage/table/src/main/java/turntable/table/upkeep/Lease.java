package turntable.table.upkeep;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import turntable.blob.BlobException;
import turntable.blob.BlobStore;
import turntable.table.cache.FileStore;
import turntable.table.format.Envelope;
import turntable.table.format.FileName;
import turntable.table.layer.Run;

/**
 * Keeps a table's files for a reader outside the cluster, which cannot say when it has finished. It
 * ends when the horizon passes the position in its name.
 *
 * <p>Its writer stores it and then checks that the files are still needed. Clean-up finds that
 * files are not needed and then lists the leases. So one of them sees the other.
 */
public record Lease(List<Run> runs, List<FileName> files) {
  private static final Envelope<Lease> STORED =
      new Envelope<>(Lease.class, "lease", Envelope.WITH_RUNS);
  private static final String PREFIX = "leases/";
  private static final int NAMES_PER_LISTING = 1_000;

  public void store(BlobStore blobs, FileName name) {
    blobs.put(PREFIX + name, STORED.wrap(this));
  }

  /** Deletes the leases that have ended, and returns the others by table. */
  static Map<Long, List<FileName>> inForce(BlobStore blobs, LongUnaryOperator horizonOfTable) {
    Map<Long, List<FileName>> leases = new HashMap<>();
    for (List<String> names = blobs.list(PREFIX, NAMES_PER_LISTING);
        !names.isEmpty();
        names = blobs.list(names.getLast(), NAMES_PER_LISTING)) {
      for (String name : names) {
        if (!name.startsWith(PREFIX)) {
          return leases;
        }
        FileName lease = FileName.parse(name.substring(PREFIX.length()));
        if (lease != null && lease.position() < horizonOfTable.applyAsLong(lease.tableId())) {
          blobs.delete(name);
        } else if (lease != null) {
          leases.computeIfAbsent(lease.tableId(), _ -> new ArrayList<>()).add(lease);
        }
      }
    }
    return leases;
  }

  static Set<FileName> filesHeldBy(List<FileName> leases, BlobStore blobs, FileStore store) {
    Set<FileName> held = new HashSet<>();
    for (FileName name : leases) {
      Lease lease = STORED.unwrap(blobs.getWhole(PREFIX + name));
      held.addAll(lease.files);
      for (Run run : lease.runs) {
        try {
          store.walk(run.root(), segment -> held.add(segment.file()));
        } catch (BlobException e) {
          // A lease that came too late names a run that has gone. Its writer took another.
          if (e.reason() != BlobException.Reason.MISSING) {
            throw e;
          }
        }
      }
    }
    return held;
  }
}
