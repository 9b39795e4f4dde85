package turntable.cli;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import turntable.adoption.Adopter;
import turntable.adoption.Cluster;
import turntable.adoption.LakeAccess;
import turntable.adoption.LakeKeys;
import turntable.adoption.LakeSettings;
import turntable.adoption.Report;
import turntable.adoption.TakeOver;
import turntable.blob.BlobStore;
import turntable.cli.cluster.ClusterDirectory;
import turntable.client.Progress;
import turntable.controlapi.Plural;
import turntable.controlapi.TablePattern;
import turntable.sql.SqlException;

@Command(
    name = "adopt",
    description =
        "Make tables of a lake's files where they lie, and follow their sources, or take them over. It is safe to run again.",
    footer =
        "%nKeys come from "
            + LakeKeys.ID_VARIABLE
            + " and "
            + LakeKeys.SECRET_VARIABLE
            + " for S3, and from TURNTABLE_LAKE_CATALOG_TOKEN or TURNTABLE_LAKE_CATALOG_CREDENTIAL for a catalog.")
final class AdoptCommand implements Callable<Integer> {
  private static final class Action {
    @Option(names = "--catalog", paramLabel = "URL", description = "An Iceberg REST catalog.")
    @Nullable String catalog;

    @Option(
        names = "--location",
        paramLabel = "URL",
        description = "An Iceberg metadata file or a folder of Parquet files, at s3:// or file://.")
    @Nullable String location;

    @Option(
        names = "--take-over",
        description = "Stop following these tables, which then take writes.")
    boolean takeOver;
  }

  @Mixin private DirectoryOption where = new DirectoryOption();

  @ArgGroup(multiplicity = "1")
  private Action action = new Action();

  @Option(
      names = "--tables",
      paramLabel = "PATTERN",
      description = "Names or schema.name, with * for any text, separated by commas.")
  private @Nullable String pattern;

  @Option(
      names = "--as",
      paramLabel = "TABLE",
      description = "With --location: the table's name or schema.name, just as it is to be stored.")
  private @Nullable String table;

  @Option(names = "--database", description = "Where new tables go, if not in the first.")
  private String database = "";

  @Option(names = "--warehouse", description = "For a catalog that serves several.")
  private @Nullable String warehouse;

  @Option(
      names = "--s3-endpoint",
      paramLabel = "URL",
      description = "The lake's, such as https://s3.eu-west-1.amazonaws.com.")
  private @Nullable String s3Endpoint;

  @Option(names = "--s3-region", paramLabel = "REGION", description = "The lake's region.")
  private String s3Region = "us-east-1";

  @Option(
      names = "--root",
      paramLabel = "PATH",
      description =
          "Read files anywhere below this path or s3:// folder, in place of a table's own folder.")
  private @Nullable String root;

  /**
   * Needs no right to write to the lake's catalog. Off, since snapshot expiry could then delete the
   * table's files. Turn it on if you cannot write there, and have stopped expiry. See
   * journal/decisions/switches.md.
   */
  @Option(
      names = "--untagged",
      description = "With --take-over: set no tag in the catalog. You must then stop its expiry.")
  private boolean untagged;

  @Option(names = "--dry-run", description = "Only report what would be done.")
  private boolean dryRun;

  private final Progress progress = new Progress();
  private final List<Report> reports = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    requireFittingOptions();
    ClusterDirectory directory = where.directory();
    String firstDatabase = directory.description().database();
    return where
        .cluster()
        .withCatalog((transport, catalog) -> {
          try (BlobStore store = directory.openStore(transport, catalog);
              LakeAccess lakes = directory.openLakes(catalog);
              Cluster cluster = new Cluster(catalog, store, lakes)) {
            run(cluster, firstDatabase);
          } catch (SqlException e) {
            throw new IllegalStateException(e.getMessage(), e);
          }
          return summarise();
        });
  }

  private void requireFittingOptions() {
    if ((action.location == null) != (table == null)) {
      throw new IllegalArgumentException("--location and --as go together");
    }
    if (action.takeOver ? pattern == null : action.location != null && pattern != null) {
      throw new IllegalArgumentException("--take-over needs --tables, and --location takes none");
    }
    if ((untagged && !action.takeOver) || (warehouse != null && action.catalog == null)) {
      throw new IllegalArgumentException(
          "--untagged goes with --take-over, and --warehouse with --catalog");
    }
    if (action.takeOver && (root != null || s3Endpoint != null || !database.isEmpty())) {
      throw new IllegalArgumentException(
          "--take-over keeps the lake's settings, and --tables can name a database");
    }
  }

  private void run(Cluster cluster, String firstDatabase) {
    TablePattern tables = new TablePattern(requireNonNullElse(pattern, "*"));
    if (action.takeOver) {
      new TakeOver(cluster, !untagged, dryRun).run(tables, firstDatabase, this::hear);
      return;
    }
    LakeSettings lake =
        new LakeSettings(
            action.catalog, warehouse, s3Endpoint, s3Region, LakeKeys.in(System.getenv()));
    Adopter adopter =
        new Adopter(
            cluster,
            database.equals(firstDatabase) ? "" : database,
            root == null
                ? ""
                : root.matches("(?s)(s3[an]?|file):/.*")
                    ? root
                    : Path.of(root).toAbsolutePath().toString(),
            dryRun);
    if (action.location == null) {
      adopter.adoptCatalog(lake, tables, this::hear);
    } else {
      String name = requireNonNull(table);
      int dot = name.lastIndexOf('.');
      String schema = dot < 0 ? "public" : name.substring(0, dot);
      adopter.adoptLocation(lake, action.location, schema, name.substring(dot + 1), this::hear);
    }
  }

  private void hear(Report report, int total) {
    reports.add(report);
    if (report.result() == Report.Result.FAILED) {
      System.out.println("Refused " + report.table() + ": " + report.note());
    } else if (!report.note().isEmpty()) {
      System.out.println("Note on " + report.table() + ": " + report.note());
    } else if (dryRun && report.result() == Report.Result.DONE) {
      System.out.println("Ready: " + report.table());
    }
    progress.show(action.takeOver ? "Taking over" : "Adopting tables", reports.size(), total, "");
  }

  private int summarise() {
    if (reports.isEmpty()) {
      throw new IllegalArgumentException(
          action.takeOver ? "no adopted table matches" : "the catalog has no table that matches");
    }
    long done = count(Report.Result.DONE);
    String tables = Plural.count(done, "table");
    System.out.printf(
        "%s. Done before: %,d. Refused: %,d.%n",
        action.takeOver
            ? (dryRun ? "Would take over " : "Took over ") + tables
            : "%s %s, with %s in %s of %,d MB"
                .formatted(
                    dryRun ? "Would adopt" : "Adopted",
                    tables,
                    Plural.count(sum(Report::rows), "row"),
                    Plural.count(sum(Report::files), "file"),
                    sum(Report::bytes) >> 20),
        count(Report.Result.ALREADY),
        count(Report.Result.FAILED));
    return count(Report.Result.FAILED) == 0 ? 0 : 1;
  }

  private long count(Report.Result result) {
    return sum(report -> report.result() == result ? 1 : 0);
  }

  private long sum(ToLongFunction<Report> part) {
    return reports.stream().mapToLong(part).sum();
  }
}
