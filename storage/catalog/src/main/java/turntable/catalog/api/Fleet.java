package turntable.catalog.api;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.net.Address;

/**
 * The nodes that the catalog leader holds to be alive. It guides progress only.
 *
 * @param limping the names of those that are far slower than their peers, and get work only when no
 *     other can
 */
public record Fleet(long version, List<Member> members, List<String> limping) {
  public Fleet(long version, List<Member> members) {
    this(version, members, List.of());
  }

  public boolean limps(Member member) {
    return !limping.isEmpty() && limping.contains(member.name());
  }

  public boolean limpsAt(Address address) {
    return !limping.isEmpty()
        && members.stream().anyMatch(member -> member.address().equals(address) && limps(member));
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
    Member sound =
        limping.isEmpty()
            ? null
            : best(engine, tableId, member -> !limps(member) && usable.test(member));
    return sound != null ? sound : best(engine, tableId, usable);
  }

  private @Nullable Member best(Engine engine, long tableId, Predicate<Member> usable) {
    Member.Role role = engine == Engine.A ? Member.Role.ENGINE_A : Member.Role.ENGINE_B;
    Member best = null;
    long bestScore = Long.MIN_VALUE;
    for (Member member : members) {
      if (member.role() != role) {
        continue;
      }
      long score = HashCommon.murmurHash3(tableId * 0x9E3779B97F4A7C15L + member.name().hashCode());
      if (score >= bestScore && usable.test(member)) {
        best = member;
        bestScore = score;
      }
    }
    return best;
  }
}
