package turntable.catalog;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import turntable.catalog.api.Sighting;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.store.SightingFiles;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;

/**
 * Where a member finds out what the cluster's nodes have seen.
 *
 * @param nodes every address at which one may listen
 * @param directories the data directories of those on this machine, which tell even if they are
 *     down
 */
public record Hearing(List<Address> nodes, List<Path> directories) {
  /** A node that takes longer objects with its next heartbeat instead. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);

  CompletableFuture<List<Sighting>> hold(Transport transport) {
    List<CompletableFuture<Optional<Sighting>>> answers =
        Stream.concat(
                nodes.stream().map(node -> ask(transport, node)),
                directories.stream().map(Hearing::read))
            .map(answer ->
                answer
                    .orTimeout(MAX_WAIT.toNanos(), TimeUnit.NANOSECONDS)
                    .exceptionally(_ -> Optional.empty()))
            .toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> answers.stream().flatMap(answer -> answer.join().stream()).toList());
  }

  private static CompletableFuture<Optional<Sighting>> ask(Transport transport, Address node) {
    return transport
        .call(node, Protocol.SEEN, Method.NOTHING, Deadline.after(MAX_WAIT))
        .thenApply(testimony -> Optional.ofNullable(testimony.seen()));
  }

  private static CompletableFuture<Optional<Sighting>> read(Path directory) {
    return CompletableFuture.supplyAsync(
        () -> SightingFiles.readSeen(directory), Thread::startVirtualThread);
  }
}
