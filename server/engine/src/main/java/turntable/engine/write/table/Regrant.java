package turntable.engine.write.table;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import turntable.catalog.api.Lineage;
import turntable.catalog.api.LockHistory;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.ReadPoint;
import turntable.engine.write.lock.Holder;
import turntable.engine.write.lock.LockedKeys;
import turntable.engine.write.lock.Locks;
import turntable.engine.write.lock.Revocations;
import turntable.engine.write.lock.Waiting;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.rows.Version;
import turntable.engineapi.Grant;
import turntable.engineapi.LockMode;
import turntable.engineapi.RevokedLocks;
import turntable.engineapi.StagedPart;

/** Grants a transaction the locks of its staged parts again: after a flip, or after a failure. */
public final class Regrant {
  private final TableWriter writer;
  private final Holder holder;
  private final List<StagedPart> parts;

  /** Each part must have a grant. */
  public Regrant(TableWriter writer, Holder holder, List<StagedPart> parts) {
    this.writer = writer;
    this.holder = holder;
    this.parts = parts;
  }

  /**
   * Returns false if another has one of the locks. Waiting for it could only end in a conflict, or
   * in a deadlock that the clients' own order of locking does not have.
   */
  public boolean grant(Waiting waiting) {
    Locks locks = writer.locks();
    Set<Long> held = locks.keptParts(holder);
    for (StagedPart part : parts) {
      if (!held.contains(part.id())) {
        if (!grant(part, waiting)) {
          return false;
        }
        locks.keep(holder, _ -> part);
      }
    }
    return true;
  }

  private boolean grant(StagedPart part, Waiting waiting) {
    Locks locks = writer.locks();
    Grant grant = requireNonNull(part.grant());
    return locks.acquire(holder, null, grant.table(), grant.step(), false, waiting)
        && keysOf(part).entrySet().stream()
            .allMatch(key ->
                locks.acquire(holder, key.getKey(), key.getValue(), grant.step(), false, waiting))
        && (part.kind() != StagedPart.Kind.BULK
            || locks
                .claims()
                .claim(holder, new StagedRegion(writer, part), grant.step(), false, waiting));
  }

  /** A view's lock is on a key, and has a table's modes. */
  private boolean keepsWritersOff(StagedPart part) {
    return requireNonNull(part.grant()).table().blocks(LockMode.ROW_EXCLUSIVE)
        || keysOf(part).values().stream().anyMatch(mode -> mode.blocks(LockMode.ROW_EXCLUSIVE));
  }

  private Map<RowKey, LockMode> keysOf(StagedPart part) {
    return LockedKeys.decode(requireNonNull(part.grant()).keys(), writer.layout());
  }

  /**
   * Whether a conflicting holder may have committed since the locks were last known to be held, at
   * this version. The read point must have been taken after they were granted again.
   */
  public boolean metRival(LockTrace held, long version, ReadPoint point) {
    LockHistory history = point.locksOf(held.tableId());
    if (!history.any().otherAfter(held.tenure(), held.since())) {
      return false;
    }
    Revocations revocations = writer.locks().revocationsAfter(history);
    boolean exposed = true;
    if (Lineage.isShared(revocations.tenure(), history.any().tenure())
        && point.lineageSince(held.tableId()) <= held.since()
        && revocations.spared(holder, held.tenure(), parts)) {
      // All who committed heeded these locks, but for those from whom they had been taken.
      List<RevokedLocks> former =
          revocations.against(
              holder, parts, writer.locks().freedRows(), new HeldRows(writer, parts)::meet);
      if (former.isEmpty()) {
        return false;
      }
      exposed =
          former.stream()
              .anyMatch(locks ->
                  Math.min(locks.lastChance(), history.any().position())
                      > Math.max(locks.seenThrough(), held.since()));
    }
    // Which keys a rival locked and did not write is not recorded, so any such lock counts.
    if ((exposed && history.beyondRows().otherAfter(held.tenure(), held.since()))
        || parts.stream().anyMatch(this::keepsWritersOff)) {
      return true;
    }
    Version through =
        new Version(requireNonNull(point.tables().get(held.tableId())).version(), point.position());
    Map<Long, Set<RowKey>> keysByVersion = new TreeMap<>();
    for (StagedPart part : parts) {
      long lockedAt = Math.max(version, part.baseVersion());
      keysByVersion.computeIfAbsent(lockedAt, _ -> new HashSet<>()).addAll(keysOf(part).keySet());
      if (part.kind() == StagedPart.Kind.BULK
          && new StagedRegion(writer, part).writtenBetween(lockedAt, through)) {
        return true;
      }
    }
    return keysByVersion.entrySet().stream()
        .anyMatch(keys ->
            !keys.getValue().isEmpty()
                && writer
                    .changes()
                    .anyBetween(
                        keys.getKey(),
                        through,
                        row ->
                            writer.layout().keys(row).stream()
                                .anyMatch(keys.getValue()::contains)));
  }
}
