package turntable.cli.cluster;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.control.ControllerNode;
import turntable.control.Deputy;
import turntable.engine.EngineNode;
import turntable.engine.Joining;
import turntable.net.Deadline;
import turntable.proxy.ProxyNode;

/** What a role must do to take another process's place, or to give up its own. */
interface Duties {
  /** For roles whose peers lose nothing when they stop, or that see to that as they close. */
  Duties NONE = new Duties() {};

  /** Returns once it has as much of its predecessor's work as it should before that gives way. */
  default void takeOver() {}

  /** Hands its work to its peers, as far as they can take it. */
  default void leave(Consumer<String> waitingFor) {}

  /** Hands its work to its successor. */
  default void giveWay(Consumer<String> waitingFor) {
    leave(waitingFor);
  }

  /** How many clients still need this process to decrypt for them. */
  default long relayed() {
    return 0;
  }

  record OfProxy(ProxyNode proxy) implements Duties {
    @Override
    public void leave(Consumer<String> waitingFor) {
      proxy.leave(waitingFor);
    }

    @Override
    public void giveWay(Consumer<String> waitingFor) {
      proxy.giveWay(waitingFor);
    }

    @Override
    public long relayed() {
      return proxy.relayed();
    }
  }

  record OfController(ControllerNode controller) implements Duties {
    @Override
    public void leave(Consumer<String> waitingFor) {
      controller.leave(waitingFor);
    }
  }

  record OfEngine(
      EngineNode engine, Deputy deputy, @Nullable Joining joining, Catalog catalog, Member self)
      implements Duties {
    /** A node that cannot keep up by then leaves the rest of its tables to its peers for now. */
    private static final Duration MAX_WAVES_WAIT = Duration.ofSeconds(25);

    private static final Duration LOOK_EVERY = Duration.ofMillis(20);

    @Override
    public void takeOver() {
      Deadline patience = Deadline.after(MAX_WAVES_WAIT);
      while (catalog.fleet().shareOf(self) < Fleet.WHOLE_SHARE && !patience.passed()) {
        LockSupport.parkNanos(LOOK_EVERY.toNanos());
      }
    }

    @Override
    public void leave(Consumer<String> waitingFor) {
      if (joining != null) {
        joining.stop();
      }
      engine.leave(waitingFor);
      deputy.leave();
    }
  }
}
