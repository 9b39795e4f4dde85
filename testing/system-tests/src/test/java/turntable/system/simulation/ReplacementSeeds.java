package turntable.system.simulation;

import java.time.Duration;
import java.util.List;
import turntable.catalog.api.Member;
import turntable.catalog.simulation.World;

/** As {@link Seeds}, for the runs in which engine nodes leave on purpose. */
public final class ReplacementSeeds {
  private static final Duration HALF_SHARE = Duration.ofMillis(400);

  private ReplacementSeeds() {}

  public static void main(String[] arguments) {
    Seeds.play(arguments, Run::withReplacements);
  }

  /** One node of each engine leaves, mostly to a successor and otherwise to its peer. */
  static void replaceSome(World world, Cluster cluster, Journal journal) {
    for (Member.Role role : List.of(Member.Role.ENGINE_A, Member.Role.ENGINE_B)) {
      Box old = world.anyOf(cluster.boxes.stream().filter(box -> box.role == role).toList());
      Threads.Group process = old.process();
      boolean replaced = !world.oneIn(3);
      process.start(() -> {
        Pause.upTo(world, 600);
        if (replaced) {
          cluster.startSuccessorOf(old, HALF_SHARE);
          Pause.of(2 * HALF_SHARE.toNanos());
        }
        if (cluster.engines.containsKey(process)) {
          cluster.engines.get(process).leave(_ -> {});
          journal.count(replaced ? "nodes replaced" : "nodes stopped");
          cluster.boxes.remove(old);
          old.kill();
        }
      });
    }
  }
}
