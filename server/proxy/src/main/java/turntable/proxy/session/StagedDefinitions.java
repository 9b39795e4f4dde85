package turntable.proxy.session;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.metadata.Entries;
import turntable.proxy.ddl.Rebase;
import turntable.proxy.ddl.RoleUse;
import turntable.sql.schema.StoredObject;

/** A transaction's changes to definitions, and how they look over the committed ones. */
final class StagedDefinitions {
  private final List<EntryChange> changes = new ArrayList<>();

  /** Keeps the transaction's own copy of the changes in step. */
  private final Consumer<UnaryOperator<EntryChange>> restageWork;

  /** By sequence, the staged alterations of it, oldest first. */
  private final Map<Long, List<Long>> alterations = new HashMap<>(0);

  /** The changes laid over {@code overlayBase}. */
  private Entries overlay = Entries.EMPTY;

  private @Nullable Entries overlayBase;
  private boolean overtaken;

  /** The committed entries that the changes were last carried over to. */
  private Entries stagedOn = Entries.EMPTY;

  StagedDefinitions(Consumer<UnaryOperator<EntryChange>> restageWork) {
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
      restage(new Rebase(changes, stagedOn, committed)::of);
      stagedOn = committed;
      overlay = committed.with(changes, overlay);
      overtaken = changes.stream().anyMatch(change -> Rebase.isHopeless(change, committed));
    }
    return overlay;
  }

  void restage(UnaryOperator<EntryChange> renewed) {
    changes.replaceAll(renewed);
    restageWork.accept(renewed);
  }

  void add(EntryChange change, Entries committed) {
    if (changes.isEmpty()) {
      stagedOn = committed;
    }
    changes.add(change);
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
            .filter(index -> index.kept() != null)
            .map(StoredObject.Index::tableId)
            .distinct()
            .toList();
  }
}
