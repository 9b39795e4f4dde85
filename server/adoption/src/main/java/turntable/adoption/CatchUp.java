package turntable.adoption;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.blob.ForeignStore;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Part;
import turntable.controlapi.Adoption;
import turntable.lake.FileErrors;
import turntable.lake.LakeFile;
import turntable.lake.LakeSnapshot;
import turntable.metadata.Item;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.table.AdoptedTables;
import turntable.table.format.FileName;
import turntable.table.format.ForeignManifest;
import turntable.table.format.ForeignTable;
import turntable.table.layer.Run;
import turntable.table.write.ForeignRunWriter;

/**
 * Brings a followed table up to its source in one version. The snapshots on the way are never
 * shown: one commit may hold several, such as an overwrite's delete and append, and not every
 * catalog records which of them were ever current.
 *
 * @param dryRun leaves out the commit
 */
record CatchUp(Cluster cluster, boolean dryRun) {
  /** About what a file of the snapshot before takes. */
  private static final int FILE_BYTES = 300;

  /**
   * The look that the table was brought to, the table before it, and whether that took a commit.
   */
  record Reached(SourceState source, Cluster.Table before, boolean moved) {}

  private record Described(LakeSnapshot snapshot, boolean onlyAdded) {}

  Optional<Reached> run(long tableId) {
    return run(tableId, UnaryOperator.identity());
  }

  /**
   * Empty if the table is gone or taken over.
   *
   * @param amend may give the table another metadata file or root
   */
  Optional<Reached> run(long tableId, UnaryOperator<Adoption> amend) {
    for (int attempt = 0; attempt < Cluster.MAX_ATTEMPTS; attempt++) {
      Cluster.Table table = cluster.table(tableId);
      if (table == null || table.adoption().taken() != null) {
        return Optional.empty();
      }
      Reached reached =
          cluster.memory.<@Nullable Reached>during(
              memory -> follow(table, amend.apply(table.adoption()), memory));
      if (reached != null) {
        return Optional.of(reached);
      }
    }
    throw Cluster.keepsChanging();
  }

  /** Null if another has moved the table meanwhile. */
  private @Nullable Reached follow(
      Cluster.Table table, Adoption adoption, DescriptionMemory.Share memory) {
    AdoptedTables.Shown shown = table.shown();
    if (shown == null || shown.covered()) {
      throw new SqlException(SqlState.DATA_CORRUPTED, "the table has rows of its own");
    }
    SourceState source = cluster.sources.look(adoption, memory);
    ForeignTable.Origin origin = shown.table().origin();
    if (source.origin().state() == origin.state() && adoption.equals(table.adoption())) {
      return new Reached(source, table, false);
    }
    if (source.isOlderThan(origin) || cluster.sources.hasPassed(table.adoption(), source, memory)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the source's metadata is older than the snapshot that the table shows");
    }
    return take(table.item().id(), shown.root(), source, memory)
        ? new Reached(source, table, true)
        : null;
  }

  /** False if {@code base} is no longer the table's root. */
  private boolean take(
      long tableId, FileName base, SourceState source, DescriptionMemory.Share memory) {
    Described described = null;
    for (int attempt = 0; attempt < Cluster.MAX_ATTEMPTS; attempt++) {
      Cluster.Table table = cluster.table(tableId);
      AdoptedTables.Shown shown = table == null ? null : table.shown();
      if (table == null
          || table.adoption().taken() != null
          || shown == null
          || shown.covered()
          || !shown.root().equals(base)) {
        return false;
      }
      if (described == null) {
        described = describe(shown.table(), source, memory);
      }
      if (commit(table, shown.table(), source, described)) {
        return true;
      }
    }
    throw Cluster.keepsChanging();
  }

  private Described describe(
      ForeignTable shown, SourceState source, DescriptionMemory.Share memory) {
    memory.forget();
    boolean sameRoot = shown.origin().root().equals(source.origin().root());
    LakeSnapshot added = sameRoot ? source.describeAppended(shown, memory) : null;
    if (added != null) {
      return new Described(added, true);
    }
    memory.reserve((long) FILE_BYTES * ForeignManifest.MAX_FILES * shown.manifests().size());
    LakeSnapshot previous = cluster.tables.snapshotOf(shown, source.recallsFacts());
    LakeSnapshot whole = source.describe(previous, memory);
    if (!sameRoot) {
      requireAllowed(whole, source);
    }
    return new Described(whole, false);
  }

  /** The files that are known already have not been asked for under the new root. */
  private static void requireAllowed(LakeSnapshot snapshot, SourceState source) {
    snapshot.files().stream()
        .flatMap(LakeFile::entries)
        .map(ForeignStore.Entry::location)
        .filter(location -> !source.store().allows(location))
        .forEach(location -> FileErrors.naming(location, () -> source.store().stat(location)));
  }

  private boolean commit(
      Cluster.Table table, ForeignTable earlier, SourceState source, Described described) {
    ForeignTable.Origin origin = source.origin();
    Item item = table.item();
    LakeSnapshot snapshot = described.snapshot();
    SourceColumns columns = SourceColumns.of(snapshot.columns(), earlier);
    columns.requireNoneNeeded(item, table.entries());
    if (dryRun) {
      return true;
    }
    long position = cluster.position();
    ForeignRunWriter writer = cluster.tables.writer(item.id(), position);
    Run run =
        described.onlyAdded()
            ? writer.append(origin, earlier, snapshot)
            : writer.write(
                origin,
                snapshot,
                columns.ids(),
                columns.definition().nextColumnId(),
                earlier.manifests());
    AdoptedTables.Replacement rows = AdoptedTables.replacingBy(run, position);
    List<Part> parts = List.of(Cluster.replacing(table.log().head(), rows, position));
    return cluster.commit(parts, changesOf(table, source.adoption(), columns));
  }

  private static List<EntryChange> changesOf(
      Cluster.Table table, Adoption adoption, SourceColumns columns) {
    Item item = table.item();
    if (columns.definition().equals(item.table()) && adoption.equals(table.adoption())) {
      return List.of(new EntryChange.Require(item.id(), item.entry().definedAt()));
    }
    Map<Integer, String> comments = new HashMap<>(item.rel().comments());
    comments.keySet().removeIf(id -> id != 0 && !columns.ids().contains(id));
    // A view that has been made since leaves a record under the table, and so fails the commit.
    List<EntryChange> changes = new ArrayList<>();
    table
        .entries()
        .recordsUnder(item.id())
        .forEach(seen -> changes.add(new EntryChange.Drop(seen.id(), EntryChange.Drop.IF_PRESENT)));
    changes.add(new EntryChange.RequireNoChildren(item.id()));
    changes.add(
        Cluster.redefining(
            item, adoption.marking(item.rel().with(columns.definition()).withComments(comments))));
    return changes;
  }
}
