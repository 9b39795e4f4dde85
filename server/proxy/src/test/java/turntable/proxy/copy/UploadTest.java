package turntable.proxy.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import turntable.kernel.Resources;
import turntable.kernel.ScratchDisk;

class UploadTest {
  @Test
  void noCallWaitsForADiskThatHangs() {
    ScratchDisk disk = Resources.ofProxy().disk();
    CompletableFuture<Boolean> thawed = new CompletableFuture<>();
    try (Upload upload = new Upload(disk)) {
      upload.append(new byte[] {1, 2, 3});
      upload.requireAsReceived(() -> {});
      byte[] read = new byte[3];
      upload.read(1, read, 1, 2);
      assertThat(read).containsExactly(0, 2, 3);

      List<Runnable> calls =
          List.of(
              () -> disk.use(thawed::join),
              () -> new Upload(disk).close(),
              () -> upload.append(read),
              () -> upload.read(0, read, 0, 1),
              () -> upload.requireAsReceived(() -> {}));
      calls.forEach(call -> assertThatThrownBy(call::run).hasMessageEndingWith("does not answer"));
    } finally {
      thawed.complete(true);
    }
  }
}
