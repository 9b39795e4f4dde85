package turntable.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.CatalogClient;
import turntable.catalog.Hearing;
import turntable.catalog.api.Member.Role;
import turntable.catalog.api.Sighting;
import turntable.catalog.store.SightingFiles;

/**
 * Keeps what a node has seen of the catalog in its data directory. So the directory names its
 * cluster, and old catalog disks are noticed even after every node has stopped.
 */
final class SeenNote implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SeenNote.class);

  private static final Set<Role> KEEPERS = Set.of(Role.BLOB, Role.PROXY, Role.CONTROLLER);

  private final Path data;
  private final CatalogClient catalog;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("seen note").factory());
  private @Nullable Sighting written;

  static SeenNote start(ClusterDirectory directory, NodeDescription node, CatalogClient catalog)
      throws IOException {
    Path data = directory.dataDirectory(node);
    if (node.memberRole() == Role.BLOB && SightingFiles.readSeen(data).isEmpty()) {
      UnnamedBlobDisk.check(node.name(), data, catalog, new Origins(directory));
    }
    return new SeenNote(data, catalog);
  }

  private SeenNote(Path data, CatalogClient catalog) {
    this.data = data;
    this.catalog = catalog;
    write();
    var _ = timer.scheduleWithFixedDelay(this::write, 1, 1, TimeUnit.SECONDS);
  }

  static boolean isKeptBy(NodeDescription node) {
    return KEEPERS.contains(node.memberRole());
  }

  static Hearing hearingOf(ClusterDirectory directory, ClusterDescription cluster)
      throws IOException {
    List<Path> notes = new ArrayList<>();
    for (NodeDescription node : cluster.nodes()) {
      if (isKeptBy(node)) {
        notes.add(directory.dataDirectory(node));
      }
    }
    return new Hearing(
        cluster.nodes().stream()
            .flatMap(node -> SparePorts.of(node, cluster).stream())
            .map(NodeDescription::address)
            .toList(),
        notes);
  }

  private synchronized void write() {
    Sighting seen = catalog.witness().seen();
    if (seen != null && !seen.equals(written)) {
      try {
        SightingFiles.writeSeen(data, seen);
        written = seen;
      } catch (IOException e) {
        LOG.debug("could not note the catalog's position in {}", data, e);
      }
    }
  }

  @Override
  public void close() {
    timer.close();
    write();
  }
}
