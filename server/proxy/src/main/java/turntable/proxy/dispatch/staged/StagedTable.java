package turntable.proxy.dispatch.staged;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Member;
import turntable.catalog.api.TableHead;
import turntable.engineapi.Call;
import turntable.engineapi.Grant;
import turntable.engineapi.LockMode;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;
import turntable.proxy.dispatch.fleet.Nodes;
import turntable.proxy.dispatch.lock.HeldLocks;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.SqlException;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredObject;

/** A transaction's parts for one table, and its locks there. */
public final class StagedTable {
  private static final int FEW_WRITES = 4;
  private static final int SMALL_BYTES = 8 << 10;

  /** A part whose rows are in files costs each statement as much as this many bytes of rows. */
  private static final long BYTES_PER_RUN = 64 << 10;

  private static final int MAX_ROWS_IN_LOG = 1_000;

  /** About how much larger a definition is as objects than as bytes. */
  private static final int DECODED_GROWTH = 4;

  /**
   * What goes with a part.
   *
   * @param writtenAs the table's definition, with the transaction's changes up to then
   * @param definitionBytes what keeping that costs, unless the part before has it too
   * @param weight what folding the parts up to it would gain, in bytes
   * @param runStart the index of the first part that it could be folded with
   */
  private record Note(
      int step, Definition.Table writtenAs, long definitionBytes, long weight, int runStart) {}

  /** As committed, whatever the transaction has staged. */
  private Definition.Table definition;

  /** Whether another has redefined the table, and that is not yet known to have left the locks. */
  private boolean redefined;

  private final List<StagedPart> parts = new ArrayList<>();
  private final List<Note> notes = new ArrayList<>();

  /** For each node, how many of the parts it was last known to have. */
  private final Map<Member, Integer> cached = new HashMap<>(0);

  /** The ids of the parts that wrote the committed rows anew, and changed none. */
  private final List<Long> copies = new ArrayList<>(0);

  private Request.Target target;
  private int firstVisible;
  private boolean emptied;
  private boolean beyondUse;

  /** The part from which on it has the table to itself. */
  private @Nullable StagedPart lock;

  /** Null for a table that the transaction creates. */
  private @Nullable HeldLocks locks;

  /** What its writer sealed as the last part was staged. */
  private Reply.@Nullable Sealed sealed;

  private long oldestEpoch = Long.MAX_VALUE;

  /** {@code definition} is the one that the table had when it was first written. */
  StagedTable(Request.Target target, Definition.Table definition) {
    this.target = target;
    this.definition = definition;
  }

  public long id() {
    return target.head().id();
  }

  public Definition.Table definition() {
    return definition;
  }

  public List<StagedPart> parts() {
    return parts;
  }

  public Request.Target target() {
    return target;
  }

  boolean locked() {
    return lock != null;
  }

  boolean isLockedAfter(long position) {
    return lock != null && lock.basePosition() > position;
  }

  public boolean isEmptied() {
    return emptied;
  }

  /**
   * Notes the table's newest route, and refuses a transaction whose parts can no longer commit.
   * Locks that let another redefine the table go on under the new definition.
   */
  public void update(@Nullable TableHead head, long position) {
    if (head == null || head.definedAt() > target.head().definedAt()) {
      if (isOnlyRead()) {
        throw new ReadRedefinedException();
      }
      if (head == null || !outlastsDefinition()) {
        throw overtaken();
      }
      redefined = true;
      locks().doubt();
      target = new Request.Target(head, position);
    } else if (position >= target.position() && head.definedAt() == target.head().definedAt()) {
      target = new Request.Target(head, position);
    }
  }

  public boolean outlastsDefinition() {
    return hasLocks() && grants().allMatch(grant -> grant.table().outlastsDefinition());
  }

  SqlException overtaken() {
    beyondUse = true;
    return RetryBudget.refusal(
        "could not serialize access due to concurrent change of a table's definition");
  }

  boolean isRedefined() {
    return redefined;
  }

  void adopt(Definition.Table committed) {
    definition = committed;
    redefined = false;
    cached.clear();
    neverFoldPresentParts();
  }

  public void relyOnEpoch(long epoch) {
    oldestEpoch = Math.min(oldestEpoch, epoch);
  }

  void requireTrusted() {
    if (oldestEpoch < target.head().route().trustedSince()) {
      beyondUse = true;
      throw distrusted();
    }
  }

  public void sealedAhead(Reply.@Nullable Sealed all) {
    sealed = all;
  }

  public boolean isSealedAhead() {
    return sealed != null;
  }

  /** A seal of all its parts under the present route, if it has one. It is given out only once. */
  public Reply.@Nullable Sealed takeSeal() {
    Reply.Sealed taken = sealed;
    sealed = null;
    return taken != null && taken.part().epoch() == target.head().route().epoch() ? taken : null;
  }

  /** Whether it has been found to be redefined, or moved by force. */
  boolean isBeyondUse() {
    return beyondUse;
  }

  /** Takes out the part of any one step, if there is one. No part may change rows. */
  void removeLocksOf(int step) {
    int index = countThrough(step) - 1;
    if (index >= 0 && notes.get(index).step() == step) {
      notes.remove(index);
      parts.remove(index);
    }
  }

  public boolean hasLocks() {
    return locks != null;
  }

  /** Whether a write would meet a writer that is not known to have its earlier locks. */
  public boolean straysTo(Member node, Request.Target sent) {
    return hasLocks()
        && (!locks().areAt(node) || !sent.head().route().equals(target.head().route()))
        && !isOnlyRead();
  }

  public HeldLocks locks() {
    return requireNonNull(locks);
  }

  private Stream<Grant> grants() {
    return parts.stream().map(StagedPart::grant).filter(Objects::nonNull);
  }

  boolean holds(LockMode mode) {
    return grants().anyMatch(grant -> grant.table().covers(mode));
  }

  boolean hasOnlyRows() {
    for (StagedPart part : parts) {
      Grant grant = part.grant();
      if ((part.kind() != StagedPart.Kind.ROWS && part.kind() != StagedPart.Kind.LOCKS)
          || grant == null
          || (grant.table() != LockMode.ROW_EXCLUSIVE && grant.table() != LockMode.ROW_SHARE)) {
        return false;
      }
    }
    return !redefined && !beyondUse;
  }

  public boolean isOnlyRead() {
    return hasLocks() && grants().allMatch(grant -> grant.table() == LockMode.READ);
  }

  List<StagedPart> lockingParts() {
    return parts.stream().filter(part -> part.grant() != null).map(StagedPart::locksOnly).toList();
  }

  public LockTrace trace() {
    return new LockTrace(
        id(),
        target.head().definedAt(),
        oldestEpoch,
        locks().tenure(),
        locks().since(),
        grants().anyMatch(Grant::beyondRows));
  }

  /** Whether it surely holds a row whose primary key is these columns, with these values. */
  public boolean holdsRow(List<Integer> columnIds, List<@Nullable Object> values) {
    Definition.Key primary = definition.primaryKey();
    if (primary == null || !Set.copyOf(primary.columnIds()).equals(Set.copyOf(columnIds))) {
      return false;
    }
    List<@Nullable Object> key = new ArrayList<>();
    primary.columnIds().forEach(id -> key.add(values.get(columnIds.indexOf(id))));
    return GrantedRows.include(parts, key);
  }

  public boolean writesAllItLocks() {
    return GrantedRows.areAllWritten(parts);
  }

  /** Takes up the locks that another proxy knew by this trace. */
  void resumeLocks(LockTrace trace, long version) {
    relyOnEpoch(trace.epoch());
    locks = new HeldLocks(trace, version);
  }

  /** For the part that last emptied the table. In it, rows changed before look like the others. */
  public void noteMereCopy() {
    if (emptied
        && parts.subList(0, firstVisible).stream()
            .allMatch(part -> part.kind() == StagedPart.Kind.LOCKS || copies.contains(part.id()))) {
      copies.add(parts.get(firstVisible).id());
    }
  }

  /** A part's id is the stamp of its rows. */
  public long copyStamp() {
    long id = emptied ? parts.get(firstVisible).id() : 0;
    return copies.contains(id) ? id : 0;
  }

  /** By the statements that have added more than they removed, since it was last emptied. */
  public long addedRows() {
    return parts.stream().skip(firstVisible).mapToLong(part -> Math.max(0, part.rowDelta())).sum();
  }

  public boolean changesRows() {
    return parts.stream().anyMatch(part -> part.kind() != StagedPart.Kind.LOCKS);
  }

  /** {@code asked} is the target of the request that the writer answered. */
  void noteGrant(Grant grant, Member writer, Request.Target asked) {
    if (locks == null) {
      locks = new HeldLocks(grant, writer, asked);
    } else {
      locks.noteGrant(grant, writer);
    }
  }

  private static boolean excludesOthers(StagedPart part) {
    return part.grant() != null && part.grant().table().covers(LockMode.EXCLUSIVE);
  }

  void add(int step, Definition.Table writtenAs, StagedPart part, boolean folded) {
    Note last = notes.isEmpty() ? null : notes.getLast();
    boolean joins =
        last != null
            && canFold(part)
            && canFold(parts.getLast())
            && claimAlike(part.grant(), parts.getLast().grant());
    boolean inFiles =
        part.kind() == StagedPart.Kind.BULK || Math.abs(part.rowDelta()) > MAX_ROWS_IN_LOG;
    // What a fold leaves in memory is sent and read again by the next.
    long weight =
        folded
            ? BYTES_PER_RUN / 4 - (part.bytes() - part.change().length)
            : part.bytes() + (inFiles ? BYTES_PER_RUN : 0);
    // The plan's own may be a copy, and the first is the table's.
    Definition.Table before = last == null ? definition : last.writtenAs();
    boolean same = writtenAs.equals(before);
    notes.add(
        new Note(
            step,
            same ? before : writtenAs,
            same ? 0 : (long) DECODED_GROWTH * StoredObject.tableBytes(writtenAs).length,
            weight + (last == null ? 0 : last.weight()),
            joins ? requireNonNull(last).runStart() : parts.size()));
    add(part);
  }

  /** A folded part has one claim, with one strength. */
  private static boolean claimAlike(@Nullable Grant one, @Nullable Grant other) {
    return one == null ? other == null : other != null && one.forUpdate() == other.forUpdate();
  }

  /** Not one that empties the table, or locks it in a way that writes do not. */
  private static boolean canFold(StagedPart part) {
    return part.kind() != StagedPart.Kind.REPLACE
        && (part.grant() == null
            || part.grant().table() == LockMode.ROW_EXCLUSIVE
            || part.grant().table() == LockMode.ROW_SHARE);
  }

  /** The last parts after a step, if they are worth folding; otherwise none. */
  List<StagedPart> foldable(int afterStep, long leastBytes) {
    int from = Math.max(notes.getLast().runStart(), countThrough(afterStep));
    long weight = notes.getLast().weight() - (from == 0 ? 0 : notes.get(from - 1).weight());
    List<StagedPart> last = parts.subList(from, parts.size());
    boolean worthIt =
        weight >= leastBytes
            && canFold(parts.getLast())
            && (last.size() > 1 || parts.getLast().bytes() >= leastBytes)
            && last.stream()
                .anyMatch(
                    part -> part.grant() == null || part.grant().table() == LockMode.ROW_EXCLUSIVE);
    return worthIt ? List.copyOf(last) : List.of();
  }

  private int countThrough(int step) {
    int index =
        Collections.binarySearch(
            notes, new Note(step, definition, 0, 0, 0), Comparator.comparingInt(Note::step));
    return index < 0 ? -index - 1 : index + 1;
  }

  void neverFoldPresentParts() {
    Note last = notes.removeLast();
    notes.add(
        new Note(
            last.step(), last.writtenAs(), last.definitionBytes(), last.weight(), parts.size()));
  }

  /** What the last part takes in memory, with the definition that only it brought. */
  long lastBytes() {
    return parts.getLast().bytes() + notes.getLast().definitionBytes();
  }

  int lastStep() {
    return notes.getLast().step();
  }

  public Definition.Table lastDefinition() {
    return notes.getLast().writtenAs();
  }

  private void add(StagedPart part) {
    if (part.kind() == StagedPart.Kind.REPLACE) {
      firstVisible = parts.size();
      emptied = true;
      cached.clear();
    } else if (lock == null && excludesOthers(part)) {
      lock = part;
    }
    sealed = null;
    relyOnEpoch(part.epoch());
    parts.add(part);
  }

  /** Returns what {@link #lastBytes} gave for it. */
  long removeLast() {
    long bytes = lastBytes();
    sealed = null;
    notes.removeLast();
    StagedPart part = parts.removeLast();
    cached.clear();
    if (part.kind() == StagedPart.Kind.REPLACE || excludesOthers(part)) {
      List<StagedPart> kept = List.copyOf(parts);
      parts.clear();
      firstVisible = 0;
      emptied = false;
      lock = null;
      kept.forEach(this::add);
    }
    return bytes;
  }

  /**
   * Lays the parts over what a statement would otherwise see. Those that the node has, if one is
   * given, are left out.
   */
  public Call.Table over(Call.Table committed, @Nullable Member node) {
    int from = node == null ? firstVisible : cached.getOrDefault(node, firstVisible);
    long version =
        emptied ? Call.Table.UNCOMMITTED : lock != null ? lock.baseVersion() : committed.version();
    long position = lock != null ? lock.basePosition() : committed.position();
    return new Call.Table(
        committed.id(),
        version,
        position,
        from > firstVisible ? parts.get(from - 1).id() : 0,
        List.copyOf(parts.subList(from, parts.size())));
  }

  /** As {@link #over}, without the parts of later steps. None of those may empty the table. */
  public Call.Table overThrough(Call.Table committed, int step) {
    Call.Table all = over(committed, null);
    return new Call.Table(
        all.id(),
        all.version(),
        all.position(),
        0,
        all.parts().subList(0, countThrough(step) - firstVisible));
  }

  public List<StagedPart> partsAfter(int step) {
    return parts.subList(countThrough(step), parts.size());
  }

  public void noteSentTo(Member node) {
    List<StagedPart> visible = parts.subList(firstVisible, parts.size());
    if (visible.size() > Call.Table.UNCACHED_PARTS
        && (!cached.isEmpty() || !areFewAndSmall(visible))) {
      cached.put(node, parts.size());
    }
  }

  /** A writer that is sent them all seals them as it goes, which spares the commit a trip. */
  private static boolean areFewAndSmall(List<StagedPart> some) {
    return some.stream().filter(part -> part.kind() != StagedPart.Kind.LOCKS).count() <= FEW_WRITES
        && some.stream()
            .allMatch(
                part -> part.kind() == StagedPart.Kind.ROWS || part.kind() == StagedPart.Kind.LOCKS)
        && some.stream().mapToLong(StagedPart::bytes).sum() <= SMALL_BYTES;
  }

  /** The node that writes the table now, or null if none does. */
  public @Nullable Member writerAmong(Nodes nodes) {
    return nodes.writer(target().head().route().engine(), id());
  }

  public static Definition.Table definitionOf(Relation table) {
    return (Definition.Table) table.definition();
  }

  /** For work that was done on an engine which a forced flip has since disowned. */
  public static SqlException distrusted() {
    return RetryBudget.refusal("the table was moved to another engine by force");
  }
}
