package turntable.catalog.api;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.net.Address;

/**
 * The nodes that the catalog leader holds to be alive. It guides progress only.
 *
 * @param limping the names of those that are far slower than their peers, and get work only when no
 *     other can
 * @param shares by {@link Member#key}, how many sixteenths of its tables each engine node has that
 *     is taking them over or giving them up. A proxy that is leaving has none.
 * @param homes by id, the tables that share another's writer, or are about to
 */
public record Fleet(
    long version,
    List<Member> members,
    List<String> limping,
    Map<String, Integer> shares,
    Map<Long, Home> homes) {
  /**
   * Where a table is written.
   *
   * @param key the id by which its writer is chosen, in place of its own
   * @param other the key that it is about to have, or had last. That writer may have its locks.
   */
  public record Home(long key, long other) {}

  public static final int WHOLE_SHARE = 16;

  /** The share of a node that has all its tables for good, and is not listed. */
  public static final int SETTLED = WHOLE_SHARE + 1;

  /** A node that asks for this share is taken out of the fleet. */
  public static final int GONE = -1;

  public Fleet(long version, List<Member> members) {
    this(version, members, List.of(), Map.of());
  }

  public Fleet(
      long version, List<Member> members, List<String> limping, Map<String, Integer> shares) {
    this(version, members, limping, shares, Map.of());
  }

  public int shareOf(Member member) {
    return shares.getOrDefault(member.key(), SETTLED);
  }

  /** Whether it wants no work: it is leaving, or has only just come. */
  public boolean standsAside(Member member) {
    return !shares.isEmpty() && shareOf(member) == 0;
  }

  /** As it will be once every node has taken its tables. */
  public Fleet withWholeShares() {
    return shares.isEmpty() ? this : new Fleet(version, members, limping, Map.of(), homes);
  }

  /** Whether tables may be moving between this engine's nodes. */
  public boolean isSharingOut(Engine engine) {
    return !shares.isEmpty()
        && withRole(roleOf(engine)).stream().anyMatch(member -> shareOf(member) < SETTLED);
  }

  public boolean limps(Member member) {
    return !limping.isEmpty() && limping.contains(member.name());
  }

  public boolean limpsAt(Address address) {
    return !limping.isEmpty()
        && members.stream().anyMatch(member -> member.address().equals(address) && limps(member));
  }

  public List<Member> engines() {
    return members.stream()
        .filter(member ->
            member.role() == Member.Role.ENGINE_A || member.role() == Member.Role.ENGINE_B)
        .toList();
  }

  public List<Member> withRole(Member.Role role) {
    return members.stream().filter(member -> member.role() == role).toList();
  }

  /**
   * The table's writer on this engine, which its reads also prefer. Few tables move when a node
   * comes or goes.
   */
  public @Nullable Member writer(Engine engine, long tableId) {
    return writer(engine, tableId, _ -> true);
  }

  /** The writer that the table would have if only the usable nodes were alive. */
  public @Nullable Member writer(Engine engine, long tableId, Predicate<Member> usable) {
    return byKey(engine, homeOf(tableId), usable);
  }

  /** The same for all the tables of a group that shares a writer. */
  public long homeOf(long tableId) {
    Home home = homes.isEmpty() ? null : homes.get(tableId);
    return home == null ? tableId : home.key();
  }

  /** The writers between which a table has moved, or will move, to be with other tables. */
  public List<Member> writersOfBothHomes(Engine engine, long tableId) {
    Home home = homes.get(tableId);
    return home == null
        ? List.of()
        : Stream.of(home.key(), home.other())
            .flatMap(key -> Stream.ofNullable(byKey(engine, key, _ -> true)))
            .distinct()
            .toList();
  }

  private @Nullable Member byKey(Engine engine, long tableId, Predicate<Member> usable) {
    Member ready =
        shares.isEmpty()
            ? null
            : best(
                engine,
                tableId,
                member -> isReady(member, tableId) && !limps(member) && usable.test(member));
    if (ready != null) {
      return ready;
    }
    // One that is leaving must be rid of its tables, even if only a limping node can take them.
    Member staying =
        shares.isEmpty() || limping.isEmpty()
            ? null
            : soundest(engine, tableId, member -> !standsAside(member) && usable.test(member));
    return staying != null ? staying : soundest(engine, tableId, usable);
  }

  private @Nullable Member soundest(Engine engine, long tableId, Predicate<Member> usable) {
    Member sound =
        limping.isEmpty()
            ? null
            : best(engine, tableId, member -> !limps(member) && usable.test(member));
    return sound != null ? sound : best(engine, tableId, usable);
  }

  private boolean isReady(Member member, long tableId) {
    return Math.floorMod(HashCommon.murmurHash3(tableId), WHOLE_SHARE) < shareOf(member);
  }

  private static Member.Role roleOf(Engine engine) {
    return engine == Engine.A ? Member.Role.ENGINE_A : Member.Role.ENGINE_B;
  }

  private @Nullable Member best(Engine engine, long tableId, Predicate<Member> usable) {
    Member.Role role = roleOf(engine);
    Member best = null;
    long bestScore = Long.MIN_VALUE;
    for (Member member : members) {
      if (member.role() != role) {
        continue;
      }
      long score = HashCommon.murmurHash3(tableId * 0x9E3779B97F4A7C15L + member.name().hashCode());
      if ((best == null || score > bestScore || (score == bestScore && replaces(member, best)))
          && usable.test(member)) {
        best = member;
        bestScore = score;
      }
    }
    return best;
  }

  /** Of two nodes with one name, the one that is taking its tables over. */
  private boolean replaces(Member one, Member other) {
    return !standsAside(one) && (standsAside(other) || shareOf(one) < shareOf(other));
  }
}
