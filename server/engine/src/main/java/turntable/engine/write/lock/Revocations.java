package turntable.engine.write.lock;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Lineage;
import turntable.catalog.api.LockHistory;
import turntable.engineapi.LockMode;
import turntable.engineapi.RevokedLocks;
import turntable.engineapi.StagedPart;

/**
 * A tenure, and what was taken away at the end of each earlier one of its {@link Lineage}. That
 * tells those who lost a lock from those who stood by. See testing/model/lineage.pml.
 *
 * @param revoked by rank. A writer of an earlier release passes on the tenure without it.
 */
public record Revocations(long tenure, List<RevokedLocks> revoked) {
  /** Keeps what a hand-over carries to about a megabyte. */
  private static final int MAX_ENTRIES = 1 << 16;

  /** As many as a session may hold of advisory locks. */
  private static final int MAX_KEYS = 10_000;

  static Revocations none(long tenure) {
    return new Revocations(tenure, List.of());
  }

  /** The caller has the guard. */
  static List<RevokedLocks.Key> keysOf(Holder holder) {
    return holder.uses.stream()
        .map(Holder.Use::hold)
        .filter(hold -> hold.lock.key != null)
        .map(hold -> new RevokedLocks.Key(requireNonNull(hold.lock.key).hash(), hold.mode))
        .toList();
  }

  /** The caller has the guard. */
  static RevokedLocks locksOf(Holder holder, FreedRows.Rows rows, long seenThrough) {
    List<RevokedLocks.Key> keys = rows.keys();
    return new RevokedLocks(
        holder.transaction,
        holder.kept.stream().map(StagedPart::id).toList(),
        holder.uses.stream()
            .map(Holder.Use::hold)
            .filter(hold -> hold.lock.key == null)
            .map(hold -> hold.mode)
            .distinct()
            .toList(),
        // A batch gives its keys back before its commits apply.
        !rows.claims().isEmpty() || holder.borrowed || keys.size() > MAX_KEYS ? null : keys,
        seenThrough,
        Long.MAX_VALUE);
  }

  private boolean isWhole() {
    return revoked.size() == Lineage.rank(tenure);
  }

  boolean hasRoomFor(RevokedLocks next) {
    return isWhole()
        && Lineage.isShared(tenure, tenure + 1)
        && revoked.stream().mapToLong(Revocations::entries).sum() + entries(next) <= MAX_ENTRIES;
  }

  private static int entries(RevokedLocks locks) {
    return locks.parts().size() + (locks.keys() == null ? 0 : locks.keys().size());
  }

  Revocations then(RevokedLocks next) {
    return new Revocations(tenure + 1, Stream.concat(revoked.stream(), Stream.of(next)).toList());
  }

  /** Once a later tenure has committed, the catalog rejects whatever the earlier ones send. */
  Revocations after(LockHistory history) {
    LockHistory.Last last = history.any();
    int over = Lineage.isShared(tenure, last.tenure()) ? Lineage.rank(last.tenure()) : 0;
    return new Revocations(
        tenure,
        IntStream.range(0, revoked.size())
            .mapToObj(
                i -> i < over ? revoked.get(i).endingBy(last.otherPosition()) : revoked.get(i))
            .toList());
  }

  /** Whether the locks of these parts, last known under that tenure, have never been freed. */
  public boolean spared(Holder holder, long heldUnder, List<StagedPart> parts) {
    boolean ofOneTenure = Lineage.isShared(tenure, heldUnder);
    return isWhole()
        && (ofOneTenure || grantedAll(parts))
        && !tookAny(holder, parts, ofOneTenure ? Lineage.rank(heldUnder) : 0);
  }

  private boolean grantedAll(List<StagedPart> parts) {
    return parts.stream().allMatch(part -> Lineage.isShared(tenure, tenureOf(part)));
  }

  private static long tenureOf(StagedPart part) {
    return requireNonNull(part.grant()).tenure();
  }

  private boolean tookAny(Holder holder, List<StagedPart> parts, int fromRank) {
    Set<Long> ids = parts.stream().map(StagedPart::id).collect(Collectors.toSet());
    return revoked.stream()
        .skip(fromRank)
        .anyMatch(locks ->
            locks.transaction() == holder.transaction
                || locks.parts().stream().anyMatch(ids::contains));
  }

  /**
   * Those that would have been in the way of these parts, which were {@link #spared}.
   *
   * @param meets tells whether freed rows conflict with the parts'. It is given null for all rows.
   */
  public List<RevokedLocks> against(
      Holder holder,
      List<StagedPart> parts,
      FreedRows freed,
      Predicate<FreedRows.@Nullable Rows> meets) {
    List<LockMode> onTable =
        parts.stream().map(part -> requireNonNull(part.grant()).table()).distinct().toList();
    // Locks that were held side by side have no conflict, whichever rows they were on.
    int sideBySideFrom =
        grantedAll(parts) && !tookAny(holder, parts, 0)
            ? parts.stream().mapToInt(part -> Lineage.rank(tenureOf(part))).max().orElse(0)
            : revoked.size();
    long first = tenure - revoked.size();
    return IntStream.range(0, Math.min(sideBySideFrom, revoked.size()))
        .filter(rank ->
            revoked.get(rank).onTable().stream().anyMatch(mode -> conflicts(mode, onTable))
                || meets.test(freed.of(revoked.get(rank), first + rank)))
        .mapToObj(revoked::get)
        .toList();
  }

  public static boolean conflicts(LockMode mode, List<LockMode> others) {
    return others.stream().anyMatch(other -> mode.blocks(other) || other.blocks(mode));
  }
}
