package turntable.cli;

import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import turntable.blob.BlobRepair;
import turntable.blob.ReplicatedStore;
import turntable.catalog.api.Catalog;
import turntable.net.Transport;
import turntable.table.TableCheck;

@Command(
    name = "check",
    description =
        "Read every copy of every stored object, replace damaged ones, and verify every table's retained versions.")
final class CheckCommand implements Callable<Integer> {
  @Mixin private DirectoryOption where = new DirectoryOption();

  @Override
  public Integer call() throws IOException {
    return where.cluster().withCatalog(CheckCommand::check);
  }

  private static int check(Transport transport, Catalog catalog) {
    BlobRepair repair = new BlobRepair(transport, catalog);
    int damaged = repair.scrubAll();
    BlobRepair.Report copies = repair.repair();
    System.out.printf(
        Locale.ROOT,
        "Blobs: %,d objects, %,d damaged copies found, %,d copies made.%n",
        copies.objects(),
        damaged,
        copies.copied());
    if (copies.shortGroups() > 0) {
      System.out.printf(
          Locale.ROOT,
          "Problem: %d groups have too few copies. Start the nodes that are down %s, or make room on full ones.%n",
          copies.shortGroups(),
          copies.nodesDown());
    }
    TableCheck.Report tables =
        new TableCheck(catalog, new ReplicatedStore(transport, catalog)).checkAll();
    System.out.printf(
        Locale.ROOT,
        "Tables: %,d, with %,d files and %,d stored rows.%n",
        tables.tables(),
        tables.files(),
        tables.rows());
    tables.problems().forEach(problem -> System.out.println("Problem: " + problem));
    boolean sound = copies.shortGroups() == 0 && tables.problems().isEmpty();
    System.out.println(sound ? "All is sound." : "The check failed.");
    return sound ? 0 : 1;
  }
}
