package turntable.adoption;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.controlapi.Adoption;
import turntable.controlapi.TableName;
import turntable.controlapi.TablePattern;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.net.Deadline;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.table.format.ForeignTable;

/**
 * One run of the command that takes tables over. A table is brought up to its source, which must
 * then stand still for a while, and until its snapshot is tagged there. One commit ends the
 * following, and holds only if the table shows just that snapshot.
 *
 * <p>Some catalogs keep only one of two commits that race. So no tag is set while a writer's files
 * show a commit under way, and one that began in the last moment is named afterwards.
 *
 * @param tags whether a catalog's table must be tagged
 */
public record TakeOver(Cluster cluster, boolean tags, boolean dryRun) {
  /** A writer that is still running usually shows itself within this time. */
  private static final Duration QUIET = Duration.ofSeconds(3);

  /** The source as the wait began. */
  private record Start(long state, WriterTraces traces) {}

  /** It has either a start or a report. */
  private record Begun(long id, String name, @Nullable Start start, @Nullable Report report) {}

  public void run(TablePattern pattern, String firstDatabase, Report.Listener listener) {
    Entries entries = cluster.entries();
    Function<Item, TableName> naming =
        table -> TableName.of(table.id(), id -> entryOf(entries, id)).orElseThrow();
    List<Begun> begun =
        Cluster.adoptedIn(entries)
            .filter(
                table -> pattern.matches(naming.apply(table).namingFirstDatabase(firstDatabase)))
            .gather(
                Gatherers.mapConcurrent(
                    Adopter.TABLES_AT_ONCE,
                    table -> begin(table.id(), naming.apply(table).toString())))
            .toList();
    if (begun.stream().anyMatch(table -> table.report() == null)) {
      for (Deadline quiet = Deadline.after(QUIET); !quiet.passed(); ) {
        LockSupport.parkNanos(QUIET.toNanos() / 10);
      }
    }
    begun.stream()
        .gather(Gatherers.mapConcurrent(Adopter.TABLES_AT_ONCE, this::finish))
        .forEach(report -> listener.hear(report, begun.size()));
  }

  private static @Nullable Entry entryOf(Entries entries, long id) {
    Item item = entries.byId(id);
    return item == null ? null : item.entry();
  }

  private Begun begin(long id, String name) {
    try {
      return new CatchUp(cluster, dryRun)
          .run(id)
          .map(CatchUp.Reached::source)
          .map(source -> new Start(source.origin().state(), WriterTraces.of(source)))
          .map(start -> new Begun(id, name, start, null))
          .orElse(new Begun(id, name, null, Report.of(name, Report.Result.ALREADY)));
    } catch (RuntimeException e) {
      return new Begun(id, name, null, Report.failed(name, e));
    }
  }

  private Report finish(Begun begun) {
    if (begun.report() != null) {
      return begun.report();
    }
    try {
      for (int attempt = 0; attempt < Cluster.MAX_ATTEMPTS; attempt++) {
        Cluster.Table table = cluster.table(begun.id());
        if (table == null || table.adoption().taken() != null) {
          return Report.of(begun.name(), Report.Result.ALREADY);
        }
        if (take(table, requireNonNull(begun.start()))) {
          String note =
              isTagged(table.adoption()) ? "" : "no tag protects its files, so keep them yourself";
          return new Report(begun.name(), Report.Result.DONE, 0, 0, 0, note);
        }
      }
      throw Cluster.keepsChanging();
    } catch (RuntimeException e) {
      return Report.failed(begun.name(), e);
    }
  }

  private boolean isTagged(Adoption adoption) {
    return tags && adoption.kind() == Adoption.Kind.CATALOG;
  }

  private boolean take(Cluster.Table table, Start start) {
    Adoption adoption = table.adoption();
    ForeignTable stored = requireNonNull(table.shown()).table();
    ForeignTable.Origin shown = stored.origin();
    long state = start.state();
    if (shown.state() != state && !dryRun) {
      throw stillWritten();
    }
    SourceState now = requireStill(adoption, state);
    requireNone(cluster.memory.during(host -> start.traces().unfinishedFile(now, host)));
    // Spark empties a folder long before its tasks make the files that show a job.
    if (now instanceof FolderState folder && folder.listing().files().isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE,
          "its folder holds no Parquet file, as when a job has begun to overwrite it; let the job end, or replace the table with a new one if it is meant to be empty");
    }
    if (adoption.kind() == Adoption.Kind.METADATA_FILE) {
      LaterFiles.requireNoLaterData(now, () -> cluster.tables.snapshotOf(stored, false));
    }
    if (dryRun) {
      return true;
    }
    long id = table.item().id();
    String tag = null;
    if (isTagged(adoption) && shown.snapshotId() != 0) {
      tag = tag(adoption, shown.snapshotId(), start.traces());
      requireTagHarmless(adoption, start, tag);
    }
    Adoption taken = adoption.takenAt(new Adoption.Taken(shown.snapshotId(), state, tag));
    return cluster.commit(
        List.of(),
        List.of(
            new EntryChange.RequireUnwritten(id, table.log().head().version(), null),
            Cluster.redefining(table.item(), taken.marking(table.item().rel()))));
  }

  private String tag(Adoption adoption, long snapshotId, WriterTraces traces) {
    String name = "turntable-" + snapshotId;
    try {
      return cluster.sources.ask(
          adoption.lake(),
          catalog -> {
            catalog.tag(adoption.path(), snapshotId, name, () -> requireNone(traces.newFile()));
            return name;
          });
    } catch (SqlException e) {
      if (e.state() == SqlState.OBJECT_IN_USE) {
        throw e;
      }
      throw new SqlException(
          e.state(),
          "its snapshot could not be tagged, and might expire (see --untagged): " + e.getMessage());
    }
  }

  private SourceState requireStill(Adoption adoption, long state) {
    SourceState now = cluster.memory.during(host -> cluster.sources.look(adoption, host));
    if (now.origin().state() != state) {
      throw stillWritten();
    }
    String doubt = now.doubt();
    if (doubt != null) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, doubt + "; adopt that one first");
    }
    return now;
  }

  private void requireTagHarmless(Adoption adoption, Start start, String tag) {
    String raced = start.traces().newFile();
    SourceState now = requireStill(adoption, start.state());
    if (raced != null) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE,
          "\"%s\" was written as the tag was set, and some catalogs lose a commit that races with another; stop the writers, check that the source has their last commit, and run this again"
              .formatted(raced));
    }
    if (!now.hasTag(tag)) {
      throw new SqlException(
          SqlState.IO_ERROR, "the catalog has not kept the tag on its snapshot (see --untagged)");
    }
  }

  private static void requireNone(@Nullable String unfinishedFile) {
    if (unfinishedFile != null) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE,
          "a writer has just made \"%s\"; stop the writers, and run this again in a minute"
              .formatted(unfinishedFile));
    }
  }

  private static SqlException stillWritten() {
    return new SqlException(
        SqlState.OBJECT_IN_USE,
        "its source has just changed; stop the writers, and run this again");
  }
}
