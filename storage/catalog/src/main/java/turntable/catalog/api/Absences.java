package turntable.catalog.api;

import java.util.List;
import java.util.stream.Stream;
import turntable.net.Address;

/**
 * The members that have been taken out of the voters. They stay members, so a majority is still one
 * of the whole group. testing/model/absence.pml checks the rules.
 *
 * @param out those that count toward no commit and no election
 * @param excused those among them that a recovery does not wait for
 */
public record Absences(List<Address> out, List<Address> excused) {
  public static final int SINCE_VERSION = 7;

  public static final Absences NONE = new Absences(List.of(), List.of());

  public boolean isOut(Address member) {
    return out.contains(member);
  }

  public boolean isExcused(Address member) {
    return excused.contains(member);
  }

  /** One step further out. No step may be skipped, since the entry for it may never commit. */
  public Absences stepOut(Address member) {
    return isOut(member)
        ? new Absences(out, with(excused, member))
        : new Absences(with(out, member), excused);
  }

  /** One step back. A member must be waited for before a commit can rest on its disk. */
  public Absences stepBack(Address member) {
    return isExcused(member)
        ? new Absences(out, without(excused, member))
        : new Absences(without(out, member), excused);
  }

  private static List<Address> with(List<Address> members, Address member) {
    return Stream.concat(members.stream(), Stream.of(member)).distinct().toList();
  }

  private static List<Address> without(List<Address> members, Address member) {
    return members.stream().filter(each -> !each.equals(member)).toList();
  }
}
