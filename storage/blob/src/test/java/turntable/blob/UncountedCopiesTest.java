package turntable.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;

/** Copies that have a name on a disk, and are of no use. */
class UncountedCopiesTest {
  private static final byte[] CONTENTS = {1, 2, 3};
  @TempDir Path root;

  @Test
  void oneThatCannotBeOpenedIsReplaced() throws IOException {
    try (BlobCluster cluster = withOneFile()) {
      Path copy = cluster.files("b0").getFirst();
      Files.delete(copy);
      Files.createSymbolicLink(copy, copy);
      assertThat(cluster.repair.scrubAll()).isOne();
      cluster.settle();
      assertThat(copy).isRegularFile();
    }
  }

  @Test
  void aScrubFailsIfANodeDoesNotFinishIt() {
    try (BlobCluster cluster = withOneFile()) {
      BlobRepair repair = beforeFirstScrub(cluster, () -> cluster.stop("b0"));
      assertThatThrownBy(repair::scrubAll).hasMessageContaining("b0");
    }
  }

  @Test
  void thoseSetAsideDuringARoundDoNotCostTheLastSoundOne() throws IOException {
    try (BlobCluster cluster = withOneFile()) {
      Path sound = cluster.files("b0").getFirst();
      Path spare = root.resolve("b3").resolve(root.resolve("b0").relativize(sound));
      Files.createDirectories(spare.getParent());
      Files.copy(sound, spare);
      cluster.start("b3");
      for (String member : List.of("b0", "b1", "b2")) {
        Files.write(cluster.files(member).getFirst(), new byte[1]);
      }
      beforeFirstScrub(cluster, cluster.repair::scrubAll).repair();
      cluster.settle();
      assertThat(sound).isRegularFile();
    }
  }

  private BlobCluster withOneFile() {
    BlobCluster cluster = new BlobCluster(root, 3);
    cluster.store.put("file", CONTENTS);
    cluster.settle();
    return cluster;
  }

  private static BlobRepair beforeFirstScrub(BlobCluster cluster, Runnable step) {
    return new BlobRepair(
        new Transport() {
          private boolean done;

          @Override
          public synchronized <Q, R> CompletableFuture<R> call(
              Address to, Method<Q, R> method, Q request, Deadline deadline) {
            if (method.name().equals(BlobProtocol.SCRUB.name()) && !done) {
              done = true;
              step.run();
            }
            return cluster.client.call(to, method, request, deadline);
          }

          @Override
          public <Q> void send(Address to, Method<Q, ?> method, Q request) {
            throw new UnsupportedOperationException();
          }

          @Override
          public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
            throw new UnsupportedOperationException();
          }
        },
        cluster.catalog);
  }
}
