package turntable.cli;

import static turntable.controlapi.Plural.count;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import turntable.adoption.LakeAccess;
import turntable.blob.BlobRepair;
import turntable.blob.BlobStore;
import turntable.blob.ClaimedStore;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.cli.cluster.Entrance;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.table.upkeep.TableCheck;

@Command(
    name = "check",
    description =
        "Read every copy of every stored object, replace damaged ones, and verify every table's retained versions.")
final class CheckCommand implements Callable<Integer> {
  @Mixin private DirectoryOption where = new DirectoryOption();

  @Override
  public Integer call() throws IOException {
    List<Member> blobs =
        where.directory().description().withRole(Member.Role.BLOB).stream()
            .map(node -> node.member(0))
            .toList();
    return where
        .cluster()
        .withCatalog((transport, catalog) -> {
          // Indexes are computed again, some of them in a zone.
          Entrance.takeZoneRules(catalog, Deadline.after(TimeLimits.STATEMENT));
          try (BlobStore store = where.directory().openStore(transport, catalog);
              LakeAccess lakes = where.directory().openLakes(catalog)) {
            boolean copiesSound =
                blobs.isEmpty() ? checkBucket(store) : checkCopies(transport, catalog, blobs);
            boolean sound = checkTables(catalog, store, lakes) && copiesSound;
            System.out.println(sound ? "All is sound." : "The check failed.");
            return sound ? 0 : 1;
          }
        });
  }

  private static boolean checkBucket(BlobStore store) {
    boolean shared = ClaimedStore.isShared(store);
    if (shared) {
      System.out.println("Problem: " + ClaimedStore.PROBLEM);
    }
    return !shared;
  }

  private static boolean checkCopies(Transport transport, Catalog catalog, List<Member> blobs) {
    BlobRepair repair = new BlobRepair(transport, catalog);
    int damaged = repair.scrubAll();
    BlobRepair.Report copies = repair.repair();
    long copied = copies.copied();
    while (copies.unfinished()
        || (!copies.settled() && copies.shortGroups() == 0 && repair.narrowGroups(blobs) > 0)) {
      copies = repair.repair();
      copied += copies.copied();
    }
    System.out.printf(
        Locale.ROOT,
        "Blobs: %s, %s found, %s made.%n",
        count(copies.objects(), "object"),
        count(damaged, "damaged copy", "damaged copies"),
        count(copied, "copy", "copies"));
    if (copies.shortGroups() > 0) {
      System.out.printf(
          Locale.ROOT,
          "Problem: %s too few copies. Start the nodes that are down %s, or make room on full ones.%n",
          count(copies.shortGroups(), "group of files has", "groups of files have"),
          copies.nodesDown());
    }
    int narrow = repair.narrowGroups(blobs);
    if (narrow > 0) {
      System.out.printf(
          Locale.ROOT,
          "Problem: %s copies in too few of the zones of cluster.json. Restart the blob nodes whose zone has changed, keep a controller running, and check again.%n",
          count(narrow, "group of files has", "groups of files have"));
    }
    return copies.shortGroups() == 0 && narrow == 0;
  }

  private static boolean checkTables(Catalog catalog, BlobStore store, LakeAccess lakes) {
    TableCheck.Report tables = new TableCheck(catalog, store, lakes).checkAll();
    System.out.printf(
        Locale.ROOT,
        "Tables: %,d, with %s and %s.%n",
        tables.tables(),
        count(tables.files(), "file"),
        count(tables.rows(), "stored row"));
    tables.problems().forEach(problem -> System.out.println("Problem: " + problem));
    return tables.problems().isEmpty();
  }
}
