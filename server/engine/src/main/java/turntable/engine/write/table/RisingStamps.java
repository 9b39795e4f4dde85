package turntable.engine.write.table;

import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.IdSource;
import turntable.engine.run.Services;
import turntable.engineapi.EngineProtocol;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.TimeLimits;

/**
 * Keeps a table's stamps rising when it passes to this node, so that they tell the order of writing
 * of its rows. One new block of ids serves all the tables that come from a node.
 */
final class RisingStamps {
  private static final Logger LOG = LoggerFactory.getLogger(RisingStamps.class);

  private static final Duration BETWEEN_AHEAD = Duration.ofMillis(200);

  private final Services services;

  /** The version of the fleet when it last took a block. A node that has left cannot be asked. */
  private volatile long fleetVersion = -1;

  private volatile Deadline nextAhead = Deadline.after(Duration.ZERO);

  RisingStamps(Services services) {
    this.services = services;
  }

  static long highestFloor(IdSource own, List<EngineProtocol.HandOver> others) {
    return others.stream()
        .mapToLong(EngineProtocol.HandOver::idFloor)
        .reduce(own.floor(), Math::max);
  }

  /** For a new writer. With {@code unheard}, there was one before it that has not answered. */
  void follow(List<EngineProtocol.HandOver> others, boolean unheard) {
    IdSource ids = services.ids();
    long version = services.catalog().fleet().version();
    if (!unheard && version == fleetVersion && highestFloor(ids, others) <= ids.floor()) {
      return;
    }
    renew(version);
  }

  /** Takes the block before the flip, while no client waits for it. */
  void renewAhead() {
    if (nextAhead.passed()) {
      nextAhead = Deadline.after(BETWEEN_AHEAD);
      renew(services.catalog().fleet().version());
    }
  }

  private void renew(long version) {
    try {
      services.ids().renew(Deadline.after(TimeLimits.RELEASE));
      fleetVersion = version;
    } catch (RpcException failure) {
      // The table's locks must not wait for a catalog that is away.
      LOG.debug("No new block of ids", failure);
    }
  }
}
