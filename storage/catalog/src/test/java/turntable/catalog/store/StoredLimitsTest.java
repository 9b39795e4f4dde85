package turntable.catalog.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.catalog.host.FileDisk;
import turntable.catalog.state.Limits;

class StoredLimitsTest {
  @Test
  void aLogWrittenUnderOtherLimitsIsRefused(@TempDir Path directory) throws IOException {
    Limits other =
        new Limits(
            Limits.DEFAULT.idPositions(),
            Limits.DEFAULT.recentKeys(),
            Limits.DEFAULT.tableTailBytes(),
            Limits.DEFAULT.totalTailBytes() + 1);
    Files.write(
        directory.resolve("identity"),
        FramedFile.frame(
            ByteBuffer.allocate(12)
                .put("TTCA".getBytes(UTF_8))
                .putInt(1)
                .putInt(other.fingerprint())
                .array()));
    try (FileDisk disk = new FileDisk(directory)) {
      assertThatThrownBy(() -> Identity.read(disk)).hasMessageContaining("other catalog limits");
    }
  }
}
