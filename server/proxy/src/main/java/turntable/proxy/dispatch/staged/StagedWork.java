package turntable.proxy.dispatch.staged;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.Route;
import turntable.catalog.api.TableHead;
import turntable.engineapi.Grant;
import turntable.engineapi.LockMode;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;
import turntable.engineapi.Tenures;
import turntable.proxy.dispatch.readset.ReadSet;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredObject;

/**
 * All that a transaction has staged, with the step that staged each piece so that it can be undone.
 */
public final class StagedWork {
  /** {@code partOf} is the table whose part it takes back, or 0. */
  private record Undo(int step, long partOf, Runnable action) {
    Undo(int step, Runnable action) {
      this(step, 0, action);
    }
  }

  /** Far below what is worth folding. */
  private static final long FEW_BYTES = 8 << 10;

  private static final int FEW_PARTS = 16;

  private final Map<Long, StagedTable> tables = new HashMap<>(4);
  private final List<EntryChange> changes = new ArrayList<>();
  private List<EntryChange> requirements = List.of();

  private List<EntryChange> premises = List.of();
  private List<EntryChange> announcements = List.of();
  private List<EntryChange> readConditions = List.of();
  private final Map<Long, EntryChange.Create> created = new HashMap<>(0);

  /** By id, the index of the last change that made, redefined or dropped an entry. */
  private final Map<Long, Integer> latest = new HashMap<>(0);

  /** By sequence, its latest alteration. */
  private final Map<Long, Long> alterations = new HashMap<>(0);

  /** The tables that it has locked more strongly than by ACCESS SHARE, or once had. */
  private final Set<Long> watched = new LinkedHashSet<>(4);

  /** By view, the modes that it holds. Their parts are those of another table. */
  private final Map<Long, List<LockMode>> views = new HashMap<>(0);

  private final List<Undo> undo = new ArrayList<>();

  /** The tables that have had parts added since {@link #takeGrown}. */
  private final Set<Long> grown = new LinkedHashSet<>(4);

  private final Charge memory =
      MemoryAccount.ofHeap().open("the rows that the transaction has written");
  private long bytes;

  /** The table whose keys are the locks of all that is no table, once it has locked one. */
  private long keeperId;

  private @Nullable LockTrace ungranted;
  private @Nullable NamedLocks guard;
  private @Nullable ReadPoint lastWritePoint;
  private @Nullable Tenures tenures;
  private @Nullable ReadSet reads;

  private record Drawn(Statement statement, List<Reply.LastValue> values, List<Reply.Spare> runs) {}

  private @Nullable Drawn drawn;

  /** Keeps the values of a run that is thrown away, so that the next leaves no gap. */
  public void keepDrawn(Statement statement, List<Reply.LastValue> values) {
    drawn = new Drawn(statement, values, List.of());
  }

  /** As {@link #keepDrawn}, for one that has drawn for several rows. */
  public void keepSpare(Statement statement, List<Reply.Spare> runs) {
    drawn = new Drawn(statement, List.of(), runs);
  }

  /** They are given out once, as the run that gets them may give some back. */
  public List<Reply.Spare> takeSpare(Statement statement) {
    if (drawn == null || drawn.runs().isEmpty() || !drawn.statement().equals(statement)) {
      return List.of();
    }
    List<Reply.Spare> runs = drawn.runs();
    drawn = null;
    return runs;
  }

  public List<Reply.LastValue> drawnFor(Statement statement) {
    return drawn != null && drawn.statement().equals(statement) ? drawn.values() : List.of();
  }

  /** For when the statement has ended, well or not. */
  public void forgetDrawn() {
    drawn = null;
  }

  public void noteWritePoint(ReadPoint point) {
    lastWritePoint = point;
  }

  public @Nullable ReadPoint lastWritePoint() {
    return lastWritePoint;
  }

  public void keepReads(boolean wanted) {
    if (reads != null) {
      reads.close();
    }
    reads = wanted ? new ReadSet(created::containsKey) : null;
  }

  /** Null unless it is SERIALIZABLE. */
  public @Nullable ReadSet reads() {
    return reads;
  }

  public void guardWith(NamedLocks locks) {
    guard = locks;
  }

  /** The session's own locks, which must last as the transaction's do. Null if it holds none. */
  public @Nullable NamedLocks guard() {
    return guard != null && guard.any() ? guard : null;
  }

  public boolean isEmpty() {
    return undo.isEmpty() && announcements.isEmpty();
  }

  /** Whether it has only a few small parts, under the locks that any write of rows takes. */
  public boolean hasOnlyAFewRows() {
    return bytes < FEW_BYTES
        && undo.size() <= FEW_PARTS
        && changes.isEmpty()
        && announcements.isEmpty()
        && premises.isEmpty()
        && requirements.isEmpty()
        && keeperId == 0
        && ungranted == null
        && reads == null
        && guard() == null
        && tables.values().stream().allMatch(StagedTable::hasOnlyRows);
  }

  public void announce(byte[] message) {
    announcements = List.of(new EntryChange.Announce(message));
  }

  public List<EntryChange> announcements() {
    return announcements;
  }

  public List<EntryChange> changes() {
    return changes;
  }

  /** For an early write, which must be planned again unless these hold at the commit. */
  public void assume(List<EntryChange> conditions) {
    premises = conditions;
  }

  public List<EntryChange> premises() {
    return premises;
  }

  public void require(List<EntryChange> conditions) {
    requirements = conditions;
  }

  public List<EntryChange> requirements() {
    return requirements;
  }

  /** Sets what the commit requires in place of READ locks. If that fails, it must take those. */
  public void protectReadsBy(List<EntryChange> conditions) {
    readConditions = conditions;
  }

  public List<EntryChange> readConditions() {
    return readConditions;
  }

  public Map<Long, Long> alterations() {
    return Map.copyOf(alterations);
  }

  /** As {@link #alterations}, of the sequences that others can use too. */
  Map<Long, Long> heldSequences() {
    return alterations.isEmpty()
        ? Map.of()
        : alterations.entrySet().stream()
            .filter(each -> !created.containsKey(each.getKey()))
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  public void noteKeeper(long tableId) {
    keeperId = tableId;
  }

  /**
   * Stands for a lock that no engine was there to grant. It has a tenure of its own, below those of
   * writers, so this commit and any other with a lock of that table are rivals, and the later is
   * refused.
   */
  public void claimUngranted(TableHead table, long since, long uniqueId) {
    if (ungranted == null) {
      ungranted =
          new LockTrace(
              table.id(), table.definedAt(), table.route().epoch(), -1 - uniqueId, since, true);
    }
  }

  public @Nullable LockTrace ungranted() {
    return ungranted;
  }

  boolean isKeeper(StagedTable table) {
    return table.id() == keeperId;
  }

  public @Nullable StagedTable table(long id) {
    return tables.get(id);
  }

  /** The tables whose commit has a part: those with changed rows, or a new definition. */
  public List<StagedTable> written() {
    List<StagedTable> written = new ArrayList<>(tables.size());
    tables.forEach((id, table) -> {
      EntryChange change = latestTo(id);
      if ((change == null || change instanceof EntryChange.SameRows)
          ? table.changesRows()
          : !(change instanceof EntryChange.Drop)) {
        written.add(table);
      }
    });
    return written;
  }

  private @Nullable EntryChange latestTo(long id) {
    Integer index = latest.get(id);
    return index == null ? null : changes.get(index);
  }

  /**
   * A locked table's definition as its writer has it. A plan's may have more indexes, which the
   * transaction has made, or fewer, if another has made some since.
   */
  public Definition.Table committed(Relation table) {
    StagedTable staged = tables.get(table.id());
    return staged == null || !staged.hasLocks() || staged.isRedefined()
        ? StagedTable.definitionOf(table)
        : staged.definition();
  }

  /** Whether the plan has a unique key that the transaction has made or changed. */
  public boolean hasOwnKeys(Relation table) {
    return latestTo(table.id()) instanceof EntryChange.Replace
        && !StagedTable.definitionOf(table)
            .withoutKeyNames()
            .uniqueKeys()
            .equals(committed(table).withoutKeyNames().uniqueKeys());
  }

  public void noteTenures(@Nullable Tenures shown) {
    tenures = shown;
  }

  @Nullable Tenures tenures() {
    return tenures;
  }

  public List<StagedTable> locked() {
    return tables.values().stream().filter(StagedTable::hasLocks).toList();
  }

  public boolean watchesLocks() {
    return !watched.isEmpty() || guard() != null || ungranted != null || !heldSequences().isEmpty();
  }

  /** The locked tables that each statement must check. */
  List<StagedTable> watched() {
    return watched.stream()
        .map(tables::get)
        .filter(table -> table != null && table.hasLocks())
        .toList();
  }

  public boolean holds(long id, LockMode mode) {
    return created.containsKey(id)
        || (tables.containsKey(id) && tables.get(id).holds(mode))
        || views.getOrDefault(id, List.of()).stream().anyMatch(held -> held.covers(mode));
  }

  public void noteView(int step, long id, LockMode mode) {
    remember(
        step,
        views,
        id,
        Stream.concat(views.getOrDefault(id, List.of()).stream(), Stream.of(mode)).toList());
  }

  /** Adds a part that this writer has just answered with. */
  public StagedTable add(
      int step,
      Request.Target target,
      Definition.Table definition,
      StagedPart part,
      Member writer) {
    add(step, target, definition, part);
    StagedTable table = requireNonNull(tables.get(target.head().id()));
    Grant grant = part.grant();
    if (grant != null) {
      table.noteGrant(grant, writer, target);
      if (!grant.table().onlyReads()) {
        watched.add(table.id());
      }
    }
    return table;
  }

  /** How a table that this transaction creates will start out; null for any other. */
  public @Nullable TableHead newTable(long id) {
    EntryChange.Create create = created.get(id);
    return create == null ? null : new TableHead(id, 0, 0, new Route(create.engine(), 1, 0), 0);
  }

  /** Whether no other transaction can be writing the table. */
  public boolean hasAlone(long id) {
    return created.containsKey(id) || (tables.containsKey(id) && tables.get(id).locked());
  }

  /** Whether it locked the table after this position, and has not emptied or redefined it. */
  public boolean isOnlyLockedAfter(long id, long position) {
    StagedTable table = tables.get(id);
    return table != null
        && table.isLockedAfter(position)
        && !table.isEmptied()
        && !latest.containsKey(id);
  }

  public List<Long> heldExclusively() {
    return Stream.concat(tables.keySet().stream(), views.keySet().stream())
        .filter(id ->
            holds(id, LockMode.ACCESS_EXCLUSIVE)
                && !created.containsKey(id)
                && !(latestTo(id) instanceof EntryChange.Drop))
        .toList();
  }

  public Definition.Table definitionAtCommit(StagedTable table) {
    return switch (latestTo(table.id())) {
      case EntryChange.Create create -> StoredObject.tableDefinition(create.entry().definition());
      case EntryChange.Replace replace ->
          StoredObject.tableDefinition(replace.entry().definition());
      case null, default -> table.definition();
    };
  }

  public void add(int step, Request.Target target, Definition.Table definition, StagedPart part) {
    long id = target.head().id();
    StagedTable table = tables.computeIfAbsent(id, _ -> new StagedTable(target, definition));
    if (target.head().definedAt() < table.target().head().definedAt()) {
      throw table.overtaken();
    }
    table.update(target.head(), target.position());
    table.add(step, definition, part, false);
    bytes += table.lastBytes();
    grown.add(id);
    undo.add(new Undo(step, id, () -> removeLastPartOf(id)));
  }

  private void removeLastPartOf(long id) {
    StagedTable table = requireNonNull(tables.get(id));
    bytes -= table.removeLast();
    if (table.parts().isEmpty()) {
      tables.remove(id);
    }
  }

  /** The folded part has the step of the last that it replaces. */
  void replaceLast(StagedTable table, int count, StagedPart folded) {
    int step = table.lastStep();
    Definition.Table definition = table.lastDefinition();
    int from = undo.size();
    for (int left = count; left > 0; left--) {
      bytes -= table.removeLast();
      do {
        from--;
      } while (undo.get(from).partOf() != table.id());
    }
    undo.subList(from, undo.size())
        .removeIf(each -> each.partOf() == table.id() && each.step() != step);
    table.add(step, definition, folded, true);
    bytes += table.lastBytes();
  }

  List<StagedTable> takeGrown() {
    List<StagedTable> taken = grown.stream().map(tables::get).filter(Objects::nonNull).toList();
    grown.clear();
    return taken;
  }

  long bytes() {
    return bytes;
  }

  boolean isShortOfMemory() {
    return bytes > memory.bytes() && !memory.addOrSpill(bytes - memory.bytes());
  }

  /** Charges the node for the parts, or throws. {@link #releaseMemory} must follow in the end. */
  public void requireMemory() {
    if (bytes > memory.bytes()) {
      memory.add(bytes - memory.bytes());
    } else {
      memory.remove(memory.bytes() - bytes);
    }
  }

  public void releaseMemory() {
    memory.close();
    keepReads(false);
  }

  public void add(int step, EntryChange change) {
    int index = changes.size();
    changes.add(change);
    undo.add(new Undo(step, changes::removeLast));
    switch (change) {
      case EntryChange.Create create -> {
        remember(step, created, create.entry().id(), create);
        remember(step, latest, create.entry().id(), index);
      }
      case EntryChange.Replace replace -> remember(step, latest, replace.entry().id(), index);
      case EntryChange.Drop drop -> remember(step, latest, drop.id(), index);
      case EntryChange.SameRows same -> remember(step, latest, same.tableId(), index);
      case EntryChange.KeepSequence keep ->
          remember(step, alterations, keep.id(), keep.alteration());
      case EntryChange.Require _,
          EntryChange.RequireNoChildren _,
          EntryChange.RequireUnaltered _,
          EntryChange.RequireName _,
          EntryChange.RequireFree _,
          EntryChange.RequireTrusted _,
          EntryChange.RequireEpoch _,
          EntryChange.Draw _,
          EntryChange.RequireLineage _,
          EntryChange.RequireUnwritten _,
          EntryChange.Announce _,
          EntryChange.RequireUnchangedUnder _,
          EntryChange.BeyondRoom _,
          EntryChange.Quiet _,
          EntryChange.RequireUnchanged _ -> {}
    }
  }

  private <V> void remember(int step, Map<Long, V> map, long id, V value) {
    V before = map.put(id, value);
    undo.add(new Undo(step, () -> map.compute(id, (_, _) -> before)));
  }

  public void undoAfter(int step) {
    while (!undo.isEmpty() && undo.getLast().step() > step) {
      undo.removeLast().action().run();
    }
  }
}
