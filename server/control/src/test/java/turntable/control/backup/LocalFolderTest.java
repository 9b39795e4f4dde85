package turntable.control.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.net.Deadline;

class LocalFolderTest {
  @TempDir Path root;

  /** To open a pipe that has no writer hangs as a lost file server does. */
  @Test
  void callsThatHangAreReportedAndLeaveOtherVirtualThreadsTheirCarriers() throws Exception {
    List<String> pipes =
        IntStream.rangeClosed(0, Runtime.getRuntime().availableProcessors())
            .mapToObj(i -> "pipe" + i)
            .toList();
    ProcessBuilder making = new ProcessBuilder("mkfifo").directory(root.toFile());
    making.command().addAll(pipes);
    assertThat(making.start().waitFor()).isZero();
    LocalFolder folder = new LocalFolder(root);
    CountDownLatch begun = new CountDownLatch(pipes.size());
    List<CompletableFuture<byte[]>> reads =
        pipes.stream()
            .map(pipe ->
                CompletableFuture.supplyAsync(
                    () -> {
                      begun.countDown();
                      return folder.get(pipe);
                    },
                    Thread::startVirtualThread))
            .toList();
    try {
      assertThat(begun.await(30, TimeUnit.SECONDS)).isTrue();
      for (Deadline patience = Deadline.after(Duration.ofSeconds(30));
          folder.silence().isZero(); ) {
        assertThat(patience.passed()).isFalse();
      }
    } finally {
      // Side by side, since each waits for its reader.
      for (String pipe : pipes) {
        Thread.ofPlatform()
            .daemon()
            .start(new FutureTask<>(() -> Files.write(root.resolve(pipe), new byte[0])));
      }
    }
    reads.forEach(read -> assertThat(read.join()).isEmpty());
    assertThat(folder.silence()).isZero();
  }
}
