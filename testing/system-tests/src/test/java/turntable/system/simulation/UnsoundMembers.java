package turntable.system.simulation;

import java.time.Duration;
import java.util.function.Consumer;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.CatalogStatus;
import turntable.catalog.client.SoundMembers;
import turntable.net.Address;
import turntable.net.Deadline;

/** A catalog member that answers an operator's questions, and stores nothing. */
public final class UnsoundMembers {
  private UnsoundMembers() {}

  public static void main(String[] arguments) {
    Scenarios.play(arguments, "no fault", bed -> judge(bed, _ -> {}));
    Scenarios.play(
        arguments,
        "hung disk",
        bed ->
            judge(
                bed,
                box -> bed.cluster().members.get(box).syncIn(Duration.ofMinutes(1).toNanos())));
    Scenarios.play(arguments, "cut off", bed -> judge(bed, box -> cutFromMembers(bed, box)));
  }

  private static void cutFromMembers(Testbed bed, Box box) {
    bed.cluster()
        .members
        .keySet()
        .forEach(other -> bed.cluster().wires.cut(other.address, box.address));
  }

  private static String judge(Testbed bed, Consumer<Box> fault) {
    Catalog catalog = bed.client(1).proxy.catalog;
    Address leader = statusOf(catalog).leader();
    fault.accept(
        bed.cluster().members.keySet().stream()
            .filter(box -> !box.address.equals(leader))
            .findFirst()
            .orElseThrow());
    int unsound = bed.cluster().members.size() - SoundMembers.of(catalog).size();
    return unsound
        + " unsound, "
        + statusOf(catalog).with(CatalogStatus.Health.STUCK).size()
        + " stuck";
  }

  private static CatalogStatus statusOf(Catalog catalog) {
    return catalog.status(Deadline.after(Duration.ofSeconds(5))).join();
  }
}
