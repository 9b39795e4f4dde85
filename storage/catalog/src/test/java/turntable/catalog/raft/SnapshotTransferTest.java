package turntable.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import turntable.catalog.Commits;
import turntable.catalog.api.Entry;
import turntable.catalog.host.FileDisk;
import turntable.catalog.host.ThreadScheduler;
import turntable.catalog.state.StateChunk;
import turntable.catalog.store.Snapshot;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Network;

/** Members hold one state at an index, but where its chunks end depends on their past. */
final class SnapshotTransferTest {
  private static final byte[] SECRET = new byte[32];
  private static final long POSITION = 9;
  private static final StateChunk HEADER =
      new StateChunk.Header(POSITION, POSITION, 0, Map.of(), Map.of());

  @Test
  @Timeout(60)
  void chunksOfTwoLeadersAreNotMixed(@TempDir Path directory) throws IOException {
    Address anyPort = new Address("127.0.0.1", 0);
    try (Network follower = Network.listen(anyPort, SECRET);
        Network first = Network.listen(anyPort, SECRET);
        Network second = Network.listen(anyPort, SECRET);
        FileDisk disk = new FileDisk(directory);
        ThreadScheduler scheduler = new ThreadScheduler("follower")) {
      List<Address> members = List.of(follower.address(), first.address(), second.address());
      Startup.create(disk, members);
      CompletableFuture<Replica> started = new CompletableFuture<>();
      Startup startup =
          new Startup(
              new Machine(
                  follower.address(),
                  members,
                  follower,
                  scheduler,
                  disk,
                  new Random(1),
                  Tuning.DEFAULT),
              started::complete);
      Replica replica = started.join();

      offer(first, 1, members, List.of(HEADER, entries(1), entries(2, 3)), 0, 1);
      offer(second, 2, members, List.of(HEADER, entries(1, 2), entries(3)), 2, 0, 1);
      while (replica.state().position() < POSITION) {
        LockSupport.parkNanos(1_000_000);
      }
      assertThat(replica.state().entriesSince(0).put())
          .extracting(Entry::id)
          .containsExactly(1L, 2L, 3L);
      startup.stop();
    }
  }

  private static StateChunk entries(long... ids) {
    return new StateChunk.EntryRun(
        Arrays.stream(ids).mapToObj(id -> Commits.table(id, "t" + id)).toList());
  }

  private static void offer(
      Network leader, int term, List<Address> members, List<StateChunk> chunks, int... sent) {
    Snapshot.Header header = new Snapshot.Header(5, 1, 0, members, chunks.size());
    for (int index : sent) {
      leader
          .call(
              members.getFirst(),
              Message.Envelope.METHOD,
              new Message.Envelope(
                  leader.address(), term, new Message.Offer(header, index, chunks.get(index), 1)),
              Deadline.after(Duration.ofSeconds(30)))
          .join();
    }
  }
}
