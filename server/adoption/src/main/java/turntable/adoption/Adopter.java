package turntable.adoption;

import static java.util.Objects.requireNonNullElse;
import static turntable.adoption.Cluster.adoptionOf;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobException;
import turntable.blob.ForeignStore;
import turntable.controlapi.Adoption;
import turntable.controlapi.TableName;
import turntable.controlapi.TablePattern;
import turntable.lake.LakeFile;
import turntable.lake.LakeSnapshot;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.parquet.Host;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.table.AdoptedTables;

/**
 * One run of the command that adopts. A table that an earlier run has adopted is brought up to
 * date, so a run that failed can simply be repeated. One table's failure stops no other.
 */
public final class Adopter {
  /** Each is mostly a few waits. */
  static final int TABLES_AT_ONCE = 32;

  /** Every statement in the fleet waits to hear of a new definition, so they come in batches. */
  private static final int TABLES_PER_COMMIT = 200;

  private record Wanted(TableName name, Adoption adoption) {}

  private record Prepared(Report report, NewTables.@Nullable Draft draft) {}

  private final Cluster cluster;
  private final Entries entries;
  private final String database;
  private final NewTables newTables;
  private final String root;
  private final boolean dryRun;

  /**
   * @param database empty for the cluster's first
   * @param root the folder whose files may be read. Empty for each table's own.
   */
  public Adopter(Cluster cluster, String database, String root, boolean dryRun) {
    this.cluster = cluster;
    this.database = database;
    this.root = root.isEmpty() ? root : TableFolder.chosen(root).root();
    this.dryRun = dryRun;
    Entries all = cluster.entries();
    if (cluster.catalog.version() < Adoption.SINCE) {
      throw new IllegalStateException("run turntable upgrade finalize before adopting tables");
    }
    Item named = all.database(database);
    if (named == null && !database.isEmpty()) {
      throw new IllegalArgumentException("there is no database " + database);
    }
    long id = named == null ? Entries.FIRST_DATABASE : named.id();
    entries = all.in(id);
    newTables = new NewTables(cluster, id);
  }

  /** A namespace becomes a schema, with dots between its levels. */
  public void adoptCatalog(LakeSettings lake, TablePattern pattern, Report.Listener listener) {
    String name = lake.name();
    propose(name, lake);
    List<Wanted> wanted =
        pathsIn(name, listener).stream()
            .map(path ->
                new Wanted(
                    new TableName(
                        database,
                        String.join(".", path.subList(0, path.size() - 1)),
                        path.getLast()),
                    new Adoption(Adoption.Kind.CATALOG, name, path, "", root, null)))
            .filter(table -> pattern.matches(table.name()))
            .toList();
    // A table may have been renamed here since.
    Map<List<String>, Item> earlier = new HashMap<>();
    for (Item table : Cluster.adoptedIn(entries).filter(entries::isHere).toList()) {
      Adoption adoption = adoptionOf(table);
      if (adoption.lake().equals(name)) {
        earlier.put(adoption.path(), table);
      }
    }
    adopt(wanted, table -> earlier.get(table.adoption().path()), listener);
  }

  /**
   * A table that is taken over still needs the lake's keys when the catalog has forgotten it, or is
   * gone. While a table is followed, keys that the catalog may have refused must not be stored.
   */
  private List<List<String>> pathsIn(String lake, Report.Listener listener) {
    List<Item> adopted =
        Cluster.adoptedIn(entries).filter(table -> adoptionOf(table).lake().equals(lake)).toList();
    List<Item> taken = adopted.stream().filter(table -> !table.isFollowed()).toList();
    List<List<String>> listed = List.of();
    try {
      listed = cluster.sources.ask(lake, RestCatalog::tables);
    } catch (SqlException e) {
      if (taken.isEmpty() || taken.size() < adopted.size()) {
        throw e;
      }
      listener.hear(Report.failed("the catalog's other tables", e), 1);
    }
    return Stream.concat(
            listed.stream(),
            taken.stream().filter(entries::isHere).map(table -> adoptionOf(table).path()))
        .distinct()
        .toList();
  }

  private void propose(String name, LakeSettings lake) {
    cluster.access.propose(name, lake);
    new LakeMoves(cluster).requireSameFiles(name);
  }

  /** {@code location} is that of an Iceberg metadata file, or of a folder. */
  public void adoptLocation(
      LakeSettings lake, String location, String schema, String table, Report.Listener listener) {
    if (!LakeAccess.isInS3(location) && !location.matches("(?s)file:(//)?/(?!/).*")) {
      throw new IllegalArgumentException("the location must be s3://BUCKET/PATH or file:///PATH");
    }
    boolean iceberg = Sources.isMetadataFile(location);
    Adoption.Kind kind = iceberg ? Adoption.Kind.METADATA_FILE : Adoption.Kind.FOLDER;
    List<String> path = List.of(iceberg || location.endsWith("/") ? location : location + "/");
    Item same = entries.relation(schema, table);
    Adoption earlier =
        same == null || !Adoption.KINDS.contains(same.kind()) ? null : Adoption.of(same.rel());
    boolean again =
        earlier != null
            && earlier.kind() == kind
            && ((iceberg && earlier.taken() == null) || earlier.path().equals(path));
    String name =
        earlier != null && again && LakeAccess.isAt(earlier.lake(), location)
            ? earlier.lake()
            : cluster.access.nameOf(location, lake.s3Endpoint());
    propose(name, lake);
    Adoption adoption = new Adoption(kind, name, path, "", root, null);
    adopt(
        List.of(new Wanted(new TableName(database, schema, table), adoption)),
        _ -> again ? same : null,
        listener);
  }

  private void adopt(
      List<Wanted> wanted, Function<Wanted, @Nullable Item> earlier, Report.Listener listener) {
    wanted.stream()
        .gather(
            Gatherers.mapConcurrent(TABLES_AT_ONCE, table -> prepare(table, earlier.apply(table))))
        .gather(Gatherers.windowFixed(TABLES_PER_COMMIT))
        .forEach(batch -> create(batch).forEach(report -> listener.hear(report, wanted.size())));
  }

  private Prepared prepare(Wanted wanted, @Nullable Item earlier) {
    try {
      return earlier == null
          ? cluster.memory.during(memory -> describe(wanted, memory))
          : new Prepared(renew(wanted, earlier), null);
    } catch (RuntimeException e) {
      return new Prepared(Report.failed(wanted.name().toString(), e), null);
    }
  }

  private Prepared describe(Wanted wanted, Host host) {
    NewTables.requireUsable(wanted.name());
    NewTables.requireFree(wanted.name(), entries);
    SourceState source = cluster.sources.look(wanted.adoption(), host);
    LakeSnapshot snapshot = source.describe(AdoptedTables.NO_SNAPSHOT, host);
    SourceColumns columns = SourceColumns.of(snapshot.columns(), null);
    Report report =
        new Report(
            wanted.name().toString(),
            Report.Result.DONE,
            snapshot.files().size(),
            snapshot.files().stream().mapToLong(LakeFile::rows).sum(),
            snapshot.files().stream().mapToLong(file -> file.entry().size()).sum(),
            requireNonNullElse(source.doubt(), ""));
    if (dryRun) {
      return new Prepared(report, null);
    }
    if (!snapshot.files().isEmpty() || !cluster.access.isStored(wanted.adoption().lake())) {
      cluster.access.keep(wanted.adoption().lake(), cluster.records);
    }
    return new Prepared(report, newTables.draft(wanted.name(), source, snapshot, columns));
  }

  /** New keys are stored once they have opened one of the table's files. */
  private Report renew(Wanted wanted, Item table) {
    if (!dryRun) {
      Adoption asked = wanted.adoption();
      if (cluster.access.isProposed(asked.lake())) {
        requireReadable(table.id(), asked.lake());
        cluster.access.keep(asked.lake(), cluster.records);
      }
      new CatchUp(cluster, false)
          .run(
              table.id(),
              old ->
                  new Adoption(
                      old.kind(),
                      asked.lake(),
                      asked.path(),
                      old.uuid(),
                      fits(old) ? root : old.root(),
                      null));
    }
    return Report.of(wanted.name().toString(), Report.Result.ALREADY);
  }

  /** Whether the command has a root for this table. A catalog may have some in S3, and some not. */
  private boolean fits(Adoption table) {
    return !root.isEmpty()
        && (table.kind() != Adoption.Kind.CATALOG
            || LakeAccess.isInS3(root) == LakeAccess.isInS3(table.root()));
  }

  private void requireReadable(long tableId, String lake) {
    Cluster.Table table = cluster.table(tableId);
    AdoptedTables.Shown shown = table == null ? null : table.shown();
    ForeignStore.Entry file = shown == null ? null : cluster.tables.anyFileOf(shown.table());
    if (shown != null && file != null && LakeAccess.isInS3(file.location())) {
      try {
        cluster.access.open(lake, shown.table().origin().root()).stat(file.location());
      } catch (BlobException e) {
        // The table may be far behind its source, which is no fault of the key.
        if (e.reason() != BlobException.Reason.MISSING) {
          throw e;
        }
      }
    }
  }

  private List<Report> create(List<Prepared> batch) {
    List<NewTables.Draft> drafts =
        batch.stream().flatMap(each -> Stream.ofNullable(each.draft())).toList();
    try {
      if (!drafts.isEmpty()) {
        newTables.create(drafts);
      }
      return batch.stream().map(Prepared::report).toList();
    } catch (SqlException e) {
      if (e.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        throw e;
      }
      return batch.size() == 1
          ? List.of(Report.failed(batch.getFirst().report().table(), e))
          : batch.stream().flatMap(one -> create(List.of(one)).stream()).toList();
    }
  }
}
