package turntable.catalog.raft;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import turntable.catalog.api.Sighting;
import turntable.catalog.host.Disk;
import turntable.catalog.host.Scheduler;
import turntable.net.Address;
import turntable.net.Transport;

/**
 * Everything that a member takes from the world around it. {@code seeds} is where it looks for the
 * group if its disk is empty.
 */
public record Machine(
    Address address,
    List<Address> seeds,
    Transport transport,
    Scheduler scheduler,
    Disk disk,
    RandomGenerator random,
    Tuning tuning,
    Supplier<CompletableFuture<List<Sighting>>> witnesses) {

  /** For a member that has nobody to ask what the cluster has seen. */
  public Machine(
      Address address,
      List<Address> seeds,
      Transport transport,
      Scheduler scheduler,
      Disk disk,
      RandomGenerator random,
      Tuning tuning) {
    this(
        address,
        seeds,
        transport,
        scheduler,
        disk,
        random,
        tuning,
        () -> CompletableFuture.completedFuture(List.of()));
  }
}
