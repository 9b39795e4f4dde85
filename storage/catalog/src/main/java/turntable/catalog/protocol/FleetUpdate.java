package turntable.catalog.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;

/**
 * What turns the fleet that a node knows into a newer one. If {@code complete}, {@code joined} is
 * all of it. {@code homes} is null if they are as before.
 */
public record FleetUpdate(
    long version,
    boolean complete,
    List<Member> joined,
    List<String> left,
    List<String> limping,
    Map<String, Integer> shares,
    @Nullable Map<Long, Fleet.Home> homes) {
  static FleetUpdate between(@Nullable Fleet known, Fleet current) {
    if (known == null) {
      return new FleetUpdate(
          current.version(),
          true,
          current.members(),
          List.of(),
          current.limping(),
          current.shares(),
          current.homes());
    }
    Map<String, Member> gone = new TreeMap<>();
    known.members().forEach(member -> gone.put(member.key(), member));
    List<Member> joined = new ArrayList<>();
    for (Member member : current.members()) {
      if (!member.equals(gone.remove(member.key()))) {
        joined.add(member);
      }
    }
    return new FleetUpdate(
        current.version(),
        false,
        joined,
        List.copyOf(gone.keySet()),
        current.limping(),
        current.shares(),
        current.homes().equals(known.homes()) ? null : current.homes());
  }

  public Fleet appliedTo(Fleet known) {
    Map<String, Member> members = new TreeMap<>();
    if (!complete) {
      known.members().forEach(member -> members.put(member.key(), member));
    }
    left.forEach(members::remove);
    joined.forEach(member -> members.put(member.key(), member));
    return new Fleet(
        version,
        List.copyOf(members.values()),
        limping,
        shares,
        homes == null ? known.homes() : homes);
  }
}
