package turntable.adoption;

import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobException;
import turntable.blob.ForeignStore;
import turntable.controlapi.Adoption;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.table.AdoptedTables;

/** A lake's tables share its S3 endpoint, so it gets another only if that has the same files. */
record LakeMoves(Cluster cluster) {
  private enum Found {
    SAME,
    /** The table may be far behind its source, which has since deleted the file. */
    PERHAPS_EXPIRED,
    OTHER
  }

  private record Sample(String table, String location, Found found) {}

  /** It tries one file of each table, with the settings that have been proposed. */
  void requireSameFiles(String lake) {
    if (!cluster.access.isMoving(lake)) {
      return;
    }
    List<Sample> samples =
        Cluster.adoptedIn(cluster.entries())
            .filter(table -> Cluster.adoptionOf(table).lake().equals(lake))
            .gather(Gatherers.mapConcurrent(Adopter.TABLES_AT_ONCE, table -> sample(table.id())))
            .filter(Objects::nonNull)
            .toList();
    boolean proven = samples.stream().anyMatch(sample -> sample.found() == Found.SAME);
    for (Sample sample : samples) {
      if (sample.found() == Found.OTHER || !proven) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "that S3 endpoint has other files than the one in use: it lacks \"%s\" as the table %s has it"
                .formatted(sample.location(), sample.table()));
      }
    }
  }

  private @Nullable Sample sample(long tableId) {
    Cluster.Table table = cluster.table(tableId);
    AdoptedTables.Shown shown = table == null ? null : table.shown();
    ForeignStore.Entry file = shown == null ? null : cluster.tables.anyFileOf(shown.table());
    if (table == null || shown == null || file == null || !LakeAccess.isInS3(file.location())) {
      return null;
    }
    Adoption adoption = table.adoption();
    Found found;
    try {
      ForeignStore store = cluster.access.open(adoption.lake(), shown.table().origin().root());
      found = store.stat(file.location()).equals(file) ? Found.SAME : Found.OTHER;
    } catch (BlobException e) {
      if (e.reason() != BlobException.Reason.MISSING) {
        throw e;
      }
      boolean expires = adoption.kind() != Adoption.Kind.FOLDER && adoption.taken() == null;
      found = expires ? Found.PERHAPS_EXPIRED : Found.OTHER;
    }
    return new Sample(table.item().name(), file.location(), found);
  }
}
