package turntable.system.transactions.generated;

import java.time.Duration;
import java.util.concurrent.Phaser;
import turntable.net.Deadline;

/** A crash hits every script, so it comes only when each player has reached one of its own. */
final class Crashes {
  /** For this long after the engines are back, proxies may disagree about a table's writer. */
  private static final Duration REJOINING = Duration.ofSeconds(1);

  private final Phaser players;
  private volatile Deadline settled = Deadline.after(Duration.ZERO);

  Crashes(int count, Runnable crashEngines) {
    players =
        new Phaser(count) {
          @Override
          protected boolean onAdvance(int phase, int left) {
            if (left > 0) {
              crashEngines.run();
              settled = Deadline.after(REJOINING);
            }
            return left == 0;
          }
        };
  }

  void awaitNext() {
    players.arriveAndAwaitAdvance();
  }

  void playerIsDone() {
    players.arriveAndDeregister();
  }

  boolean fleetIsUnsettled() {
    return !settled.passed();
  }
}
