package turntable.blob;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.catalog.LocalCatalog;
import turntable.catalog.api.Entry;
import turntable.net.Deadline;
import turntable.net.Network;

class StalledPutsTest {
  /** A catalog that does not answer holds up the writers, as a stalled disk would. */
  @Test
  void putsThatCannotBeWrittenNeverFillTheHeap(@TempDir Path disk) {
    CompletableFuture<Optional<Entry>> placement = new CompletableFuture<>();
    LocalCatalog silent =
        new LocalCatalog() {
          @Override
          public CompletableFuture<Optional<Entry>> entry(Entry.Name name, Deadline deadline) {
            return placement;
          }
        };
    byte[] contents = new byte[8 << 20];
    BlobProtocol.Put put = new BlobProtocol.Put(1, "a", contents, BlobProtocol.checksum(contents));
    try (Network network = Network.client(new byte[32]);
        BlobNode node = new BlobNode(network, silent, new BlobNode.Settings(disk, 1))) {
      List<CompletableFuture<BlobProtocol.Stored>> puts =
          Stream.generate(() -> node.startPut(put))
              .limit(Runtime.getRuntime().maxMemory() / 2 / contents.length)
              .toList();
      assertThat(puts.getFirst()).isNotDone();
      assertThat(puts.getLast()).isCompletedWithValue(BlobProtocol.Stored.FAILED);
    } finally {
      placement.complete(Optional.empty());
    }
  }
}
