package turntable.adoption;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Part;
import turntable.controlapi.Adoption;
import turntable.lake.LakeSnapshot;
import turntable.metadata.Item;
import turntable.net.Deadline;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.table.AdoptedTables;
import turntable.table.format.FileName;
import turntable.table.format.ForeignManifest;
import turntable.table.format.ForeignTable;
import turntable.table.layer.Run;
import turntable.table.write.ForeignRunWriter;

/** Brings a followed table up to its source, with one version for each snapshot. */
record CatchUp(Cluster cluster) {
  /** A source that commits faster than its snapshots can be described would never be reached. */
  private static final Duration LONGEST_REPLAY = Duration.ofSeconds(20);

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
    SourceState.Step newest = source.newest();
    if (newest.origin().state() == origin.state() && source.adoption().equals(table.adoption())) {
      return new Reached(source, table, false);
    }
    List<SourceState.Step> steps = source.stepsAfter(origin);
    Deadline replay = Deadline.after(LONGEST_REPLAY);
    FileName root = shown.root();
    for (int i = 0; root != null && i < steps.size() && !replay.passed(); i++) {
      try {
        root = take(table.item().id(), root, source, steps.get(i), memory);
      } catch (SqlException e) {
        // One that has expired meanwhile, or cannot be shown, must not hide those after it.
        if (e.state() == SqlState.SERIALIZATION_FAILURE
            || e.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
          throw e;
        }
      }
    }
    return root == null || take(table.item().id(), root, source, newest, memory) == null
        ? null
        : new Reached(source, table, true);
  }

  /** Returns the table's new root, or null if {@code base} is no longer its root. */
  private @Nullable FileName take(
      long tableId,
      FileName base,
      SourceState source,
      SourceState.Step step,
      DescriptionMemory.Share memory) {
    Described described = null;
    for (int attempt = 0; attempt < Cluster.MAX_ATTEMPTS; attempt++) {
      Cluster.Table table = cluster.table(tableId);
      AdoptedTables.Shown shown = table == null ? null : table.shown();
      if (table == null
          || table.adoption().taken() != null
          || shown == null
          || shown.covered()
          || !shown.root().equals(base)) {
        return null;
      }
      if (described == null) {
        described = describe(shown.table(), source, step, memory);
      }
      FileName root = commit(table, shown.table(), source.adoption(), step.origin(), described);
      if (root != null) {
        return root;
      }
    }
    throw Cluster.keepsChanging();
  }

  private Described describe(
      ForeignTable shown,
      SourceState source,
      SourceState.Step step,
      DescriptionMemory.Share memory) {
    memory.forget();
    LakeSnapshot added = step.describeAppended(shown, memory);
    if (added != null) {
      return new Described(added, true);
    }
    memory.reserve((long) FILE_BYTES * ForeignManifest.MAX_FILES * shown.manifests().size());
    LakeSnapshot previous = cluster.tables.snapshotOf(shown, source.recallsFacts());
    return new Described(step.describe(previous, memory), false);
  }

  private @Nullable FileName commit(
      Cluster.Table table,
      ForeignTable earlier,
      Adoption adoption,
      ForeignTable.Origin origin,
      Described described) {
    Item item = table.item();
    LakeSnapshot snapshot = described.snapshot();
    SourceColumns columns = SourceColumns.of(snapshot.columns(), earlier);
    columns.requireNoneNeeded(item, table.entries());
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
    return cluster.commit(parts, changesOf(table, adoption, columns)) ? rows.root() : null;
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
