package turntable.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.blob.IdleDisk;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.ReadPoint;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.table.format.FileName;
import turntable.table.upkeep.Reachable;

/**
 * Earlier releases left no note of whose a blob disk is, and clean-up would delete another
 * cluster's files. Their names are random, so one that the catalog knows shows a common past.
 */
final class UnnamedBlobDisk {
  private static final Logger LOG = LoggerFactory.getLogger(UnnamedBlobDisk.class);
  private static final Duration MAX_WAIT = Duration.ofMinutes(1);

  private UnnamedBlobDisk() {}

  static void check(String node, Path data, CatalogClient catalog, Origins origins)
      throws IOException {
    IdleDisk disk = new IdleDisk(data);
    OptionalLong newest =
        disk.names()
            .map(FileName::parse)
            .filter(Objects::nonNull)
            .mapToLong(FileName::position)
            .max();
    if (newest.isEmpty()) {
      return;
    }
    ReadPoint now = Transport.await(catalog.allTables(Deadline.after(MAX_WAIT)));
    List<String> known = new ArrayList<>();
    boolean shares =
        now.tables().keySet().stream()
            .flatMap(id ->
                Transport.await(catalog.tableLog(id, 0, now.position(), Deadline.after(MAX_WAIT)))
                    .stream())
            .flatMap(Reachable::roots)
            .map(FileName::toString)
            .peek(known::add)
            .anyMatch(disk::holds);
    if (shares
        && newest.getAsLong() <= now.position()
        && origins.isOfEarlierRelease(catalog.witness().seen())) {
      // A disk from before a restore shares files too. FileProof tells them from its newer ones.
      disk.keepUnproven();
      return;
    }
    LOG.warn(
        "{} may be another cluster's disk, so its files are kept in {}; delete that if no other cluster needs them",
        data,
        disk.keepAside(shares || !IdleDisk.shouldHoldAny(node, known, catalog)));
  }
}
