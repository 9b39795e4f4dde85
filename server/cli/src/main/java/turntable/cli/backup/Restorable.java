package turntable.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import turntable.blob.BlobStore;
import turntable.blob.Seeding;
import turntable.catalog.CatalogImage;
import turntable.catalog.api.Entry;
import turntable.catalog.api.Member;
import turntable.catalog.api.Origin;
import turntable.catalog.api.Sighting;
import turntable.catalog.protocol.AppliedBatch;
import turntable.catalog.store.SightingFiles;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.NodeDescription;
import turntable.cli.cluster.Origins;
import turntable.cli.cluster.S3Access;
import turntable.control.backup.LocalFolder;
import turntable.metadata.Item;
import turntable.proxy.session.DatabaseUsers;
import turntable.proxy.session.TemporarySchema;

/** A cluster at one position, whose files have been checked, and from which a new one can go on. */
public abstract sealed class Restorable permits Backup, PointInTime {
  interface Destination {
    void put(String name, byte[] contents) throws IOException;
  }

  public abstract BackupInfo info();

  /** For the caller to change. */
  abstract CatalogImage catalog() throws IOException;

  /** Differs between two states, and is the same on every machine that restores one. */
  abstract String identity();

  abstract void copyObjects(Destination destination);

  /**
   * Gives the catalog members and blob nodes among {@code nodes} the disks of a new cluster that
   * goes on from this backup. Each disk gets its name only when it is whole. With S3, the
   * controller's machine uploads the files.
   */
  public void restore(
      ClusterDirectory directory, ClusterDescription cluster, List<NodeDescription> nodes)
      throws IOException {
    if (!BackupFiles.isVacant(directory.dataRoot())) {
      throw new IllegalArgumentException(
          directory.dataRoot() + " is not empty; a backup is restored only into a new cluster");
    }
    Map<String, Path> blobDisks = new HashMap<>();
    Map<String, Path> catalogDisks = new HashMap<>();
    for (NodeDescription node : nodes) {
      Path draft = directory.dataRoot().resolve(node.name() + ".unfinished");
      if (node.memberRole() == Member.Role.BLOB) {
        blobDisks.put(node.name(), draft);
      } else if (node.memberRole() == Member.Role.CATALOG) {
        catalogDisks.put(node.name(), draft);
      }
    }
    CatalogImage catalog = catalog();
    catalog.forgetPast();
    // The destination stays the old cluster's.
    catalog.dropRecords(AppliedBatch.WANTED_BY.name());
    // The new cluster may have no proxies of those names to say that the sessions have ended.
    catalog.dropRecords(DatabaseUsers.PREFIX);
    for (NodeDescription heir : cluster.withRole(Member.Role.PROXY).stream().limit(1).toList()) {
      catalog.entries().stream()
          .filter(Entry::isTemporarySchema)
          .forEach(schema ->
              catalog.redefine(
                  schema.name(), TemporarySchema.claimedBy(heir.name(), Item.of(schema))));
    }
    if (cluster.s3() == null) {
      Seeding blobs =
          new Seeding(
              cluster.withRole(Member.Role.BLOB).stream().map(node -> node.member(0)).toList(),
              blobDisks);
      copyObjects(blobs::put);
      blobs.placeIn(catalog);
    } else if (nodes.contains(uploader(cluster))) {
      try (BlobStore store = new S3Access(directory, cluster.s3()).open()) {
        copyObjects(store::put);
      }
    }
    Origins origins = new Origins(directory);
    Origin origin = origins.choose(cluster, nodes, identity());
    for (Path disk : catalogDisks.values()) {
      catalog.found(disk, cluster.catalogAddresses(), origin);
    }
    for (Path disk : blobDisks.values()) {
      SightingFiles.writeSeen(disk, new Sighting(origin, 0, 0, 0, 0));
    }
    origins.note(origin);

    for (Map<String, Path> disks : List.of(blobDisks, catalogDisks)) {
      for (Map.Entry<String, Path> disk : disks.entrySet()) {
        LocalFolder.publish(disk.getValue(), directory.dataDirectory(cluster.node(disk.getKey())));
      }
    }
  }

  /** With S3, the node whose machine uploads the files. Not every machine has the key. */
  public static NodeDescription uploader(ClusterDescription cluster) {
    return cluster.withRole(Member.Role.CONTROLLER).getFirst();
  }

  /**
   * Makes a whole new cluster on this machine. Roles keep their passwords, so {@code password} is
   * the one that the administrator had.
   */
  public void restoreAsNew(ClusterDirectory directory, ClusterDescription layout, String password)
      throws IOException {
    ClusterDescription cluster =
        new ClusterDescription(
            layout.format(),
            info().database(),
            info().administrator(),
            layout.endpointHost(),
            layout.endpointPort(),
            layout.consolePort(),
            layout.icebergPort(),
            layout.s3(),
            layout.nodes());
    directory.create(cluster, password, () -> restore(directory, cluster, cluster.nodes()));
  }
}
