package turntable.proxy.transaction;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.metadata.Entries;
import turntable.proxy.ddl.edit.RoleUse;
import turntable.proxy.ddl.rebase.LateDependents;
import turntable.proxy.ddl.rebase.Rebase;
import turntable.sql.schema.StoredObject;

/** A transaction's changes to definitions, and how they look over the committed ones. */
final class StagedDefinitions {
  private final BooleanSupplier writesRows;
  private static final long SMALL_BYTES = 1 << 20;

  private final List<EntryChange> changes = new ArrayList<>();

  /** Keeps the transaction's own copy of the changes in step. */
  private final Consumer<UnaryOperator<EntryChange>> restageWork;

  /** By sequence, the staged alterations of it, oldest first. */
  private final Map<Long, List<Long>> alterations = new HashMap<>(0);

  /** The changes laid over {@code overlayBase}. */
  private Entries overlay = Entries.EMPTY;

  private @Nullable Entries overlayBase;
  private boolean overtaken;

  /** What may yet be staged before superseded versions are looked for. */
  private long allowance = SMALL_BYTES;

  /** The committed entries that the changes were last carried over to. */
  private Entries stagedOn = Entries.EMPTY;

  StagedDefinitions(Consumer<UnaryOperator<EntryChange>> restageWork, BooleanSupplier writesRows) {
    this.writesRows = writesRows;
    this.restageWork = restageWork;
  }

  List<EntryChange> changes() {
    return Collections.unmodifiableList(changes);
  }

  boolean isEmpty() {
    return changes.isEmpty();
  }

  /** Whether the overlay hides a change that another session has committed. */
  boolean overtaken() {
    return overtaken;
  }

  Entries over(Entries committed) {
    if (changes.isEmpty()) {
      return committed;
    }
    if (!committed.equals(overlayBase)) {
      overlayBase = committed;
      restage(new Rebase(changes, stagedOn, committed, writesRows.getAsBoolean())::of);
      stagedOn = committed;
      overlay = committed.with(changes, overlay);
      overtaken =
          changes.stream().anyMatch(change -> Rebase.isHopeless(change, committed))
              || LateDependents.areStranded(changes, committed, overlay);
    }
    return overlay;
  }

  void restage(UnaryOperator<EntryChange> renewed) {
    IdentityHashMap<EntryChange, EntryChange> done = new IdentityHashMap<>();
    changes.replaceAll(change -> done.computeIfAbsent(change, renewed));
    restageWork.accept(change -> done.computeIfAbsent(change, renewed));
  }

  boolean isWorthThinning() {
    return allowance < 0;
  }

  /**
   * Lets go of each version of a definition that neither the commit nor a savepoint needs. Those
   * that give an entry its place or a new name stay. Returns their bytes.
   *
   * @param savepoints how many changes there were at each
   */
  long thinOut(Set<Integer> savepoints) {
    Set<EntryChange> unneeded = Collections.newSetFromMap(new IdentityHashMap<>());
    Map<Long, Entry.Name> names = new HashMap<>();
    Map<Long, EntryChange> spare = new HashMap<>();
    long bytes = 0;
    long freed = 0;
    for (int i = 0; i < changes.size(); i++) {
      if (savepoints.contains(i)) {
        spare = new HashMap<>();
      }
      Entry entry = Rebase.entryOf(changes.get(i));
      if (entry != null) {
        bytes += entry.definition().length;
        EntryChange earlier = spare.remove(entry.id());
        if (earlier != null) {
          unneeded.add(earlier);
          freed += requireNonNull(Rebase.entryOf(earlier)).definition().length;
        }
        if (entry.name().equals(names.put(entry.id(), entry.name()))
            && changes.get(i) instanceof EntryChange.Replace) {
          spare.put(entry.id(), changes.get(i));
        }
      }
    }
    if (!unneeded.isEmpty()) {
      restage(change -> unneeded.contains(change) ? EntryChange.NOTHING : change);
    }
    allowance = Math.max(SMALL_BYTES, bytes - freed);
    return freed;
  }

  void add(EntryChange change, Entries committed) {
    if (changes.isEmpty()) {
      stagedOn = committed;
    }
    changes.add(change);
    Entry entry = Rebase.entryOf(change);
    allowance -= entry == null ? 0 : entry.definition().length;
    if (change instanceof EntryChange.KeepSequence(long id, long alteration)) {
      alterations.computeIfAbsent(id, _ -> new ArrayList<>()).add(alteration);
    }
    if (overlayBase != null) {
      overlay = overlay.with(List.of(change));
      overtaken |= Rebase.isHopeless(change, overlayBase);
    }
  }

  void keepFirst(int count, LongConsumer endAlteration) {
    for (EntryChange change : changes.subList(count, changes.size()).reversed()) {
      if (change instanceof EntryChange.KeepSequence(long id, long alteration)) {
        endAlteration.accept(alteration);
        alterations.computeIfPresent(
            id,
            (_, made) -> {
              made.removeLast();
              return made.isEmpty() ? null : made;
            });
      }
    }
    changes.subList(count, changes.size()).clear();
    overlayBase = null;
    overtaken = false;
    stagedOn = changes.isEmpty() ? Entries.EMPTY : stagedOn;
    overlay = Entries.EMPTY;
  }

  List<Long> alterationsOf(long sequenceId) {
    return alterations.getOrDefault(sequenceId, List.of());
  }

  /** What must be committed with them, for the roles that they name. */
  void forEachRoleUse(Consumer<EntryChange> action) {
    RoleUse.atCommit(changes, stagedOn).forEach(action);
  }

  List<Long> replacedTables() {
    return changes.stream()
        .flatMap(change ->
            change instanceof EntryChange.Replace(Entry entry, long _)
                    && entry.kind() == Entry.Kind.TABLE
                ? Stream.of(entry.id())
                : Stream.empty())
        .distinct()
        .toList();
  }

  List<Long> indexedTables() {
    return changes.isEmpty()
        ? List.of()
        : changes.stream()
            .flatMap(change -> Stream.ofNullable(Rebase.entryOf(change)))
            .filter(entry -> entry.kind() == Entry.Kind.INDEX)
            .map(entry -> (StoredObject.Index) StoredObject.fromBytes(entry.definition()))
            // One that partitions are still joining is built when the last has.
            .filter(index -> index.isKept() && index.reach() == null)
            .map(StoredObject.Index::tableId)
            .distinct()
            .toList();
  }
}
