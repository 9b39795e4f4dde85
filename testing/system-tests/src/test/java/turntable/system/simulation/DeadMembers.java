package turntable.system.simulation;

import java.util.List;
import java.util.function.Predicate;
import turntable.catalog.api.Member.Role;

/** The catalog members of one zone stay dead, and later those of another restart. */
public final class DeadMembers {
  private DeadMembers() {}

  public static void main(String[] arguments) {
    Scenarios.play(arguments, "own disks", bed -> restartBesideTheDead(bed, false));
    Scenarios.play(arguments, "a lost disk", bed -> restartBesideTheDead(bed, true));
  }

  private static String restartBesideTheDead(Testbed bed, boolean losesDisk) {
    Client client = bed.client(1);
    Scenarios.createCounter(client, "t");
    List<Box> dead = membersOfAZone(bed, _ -> true);
    dead.forEach(Box::kill);
    bed.pause(2_500);
    List<Box> restarted = membersOfAZone(bed, box -> !dead.contains(box));
    CatalogMember first = bed.cluster().members.get(restarted.getFirst());
    first.backUp();
    client.run("UPDATE t SET n = n + 1");
    restarted.forEach(Box::kill);
    if (losesDisk) {
      first.loseData();
    }
    bed.pause(bed.world().random.nextInt(2_000));
    restarted.forEach(Box::startIfDown);
    long start = bed.world().now();
    client.run("UPDATE t SET n = n + 1");
    long millis = (bed.world().now() - start) / 1_000_000;
    return bed.client(2).run("SELECT n FROM t").number()
        + (millis < 2_000 ? " in time" : " after " + millis + " ms");
  }

  private static List<Box> membersOfAZone(Testbed bed, Predicate<Box> allowed) {
    List<Box> members =
        bed.cluster().boxes.stream().filter(box -> box.role == Role.CATALOG).toList();
    String zone = bed.world().anyOf(members.stream().filter(allowed).toList()).zone;
    return members.stream().filter(box -> box.zone.equals(zone)).toList();
  }
}
