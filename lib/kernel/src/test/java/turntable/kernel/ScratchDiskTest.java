package turntable.kernel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.sql.memory.WorkMemory;

class ScratchDiskTest {
  @Test
  void inAProxyTheStatementStopsWaiting() {
    ScratchDisk disk = Resources.ofProxy().disk();
    disk.close(disk.open());
    CompletableFuture<Boolean> thawed = new CompletableFuture<>();
    assertThatThrownBy(() -> disk.use(thawed::join)).hasMessageEndingWith("does not answer");
    thawed.complete(true);
  }

  @Test
  void aCallThatHangsIsGivenUpAndReportedUntilItEnds(@TempDir Path directory) throws Exception {
    ScratchDisk disk = new ScratchDisk(directory);
    BlockingQueue<Boolean> failing = new LinkedBlockingQueue<>();
    disk.reportTo(failing::add);
    CompletableFuture<Boolean> thawed = new CompletableFuture<>();

    WorkMemory statement = WorkMemory.confinedTo(1 << 20);
    Thread.startVirtualThread(() -> statement.during(() -> disk.use(thawed::join)));
    assertThat(failing.take()).isTrue();
    assertThat(statement.isStuck()).isTrue();
    assertThatThrownBy(disk::open).hasMessageEndingWith("does not answer");

    thawed.complete(true);
    assertThat(failing.take()).isFalse();
    disk.close(disk.open());
  }
}
