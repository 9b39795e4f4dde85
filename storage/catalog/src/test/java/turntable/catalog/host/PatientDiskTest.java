package turntable.catalog.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class PatientDiskTest {
  private int failingWrites;
  private int fullLooks;
  private int written;
  private int syncs;

  private final PatientDisk disk = new PatientDisk(new Scripted());

  @Test
  void aWriteWaitsForSpaceAndIsMadeOnce() throws IOException {
    Disk.Output file = disk.create("log");
    failingWrites = 2;
    fullLooks = 3;
    file.append(new byte[10]);
    assertThat(List.of(written, fullLooks)).containsExactly(10, 0);
  }

  @Test
  void aWriteThatFailsWithSpaceLeftIsAnError() throws IOException {
    Disk.Output file = disk.create("log");
    failingWrites = Integer.MAX_VALUE;
    assertThatThrownBy(() -> file.append(new byte[10])).isInstanceOf(IOException.class);
  }

  @Test
  void aClosingMemberDoesNotWait() throws IOException {
    Disk.Output file = disk.create("log");
    failingWrites = Integer.MAX_VALUE;
    fullLooks = Integer.MAX_VALUE;
    disk.stopWaiting();
    assertThatThrownBy(() -> file.append(new byte[10])).isInstanceOf(IOException.class);
  }

  @Test
  void aSyncIsNeverTriedAgain() throws IOException {
    Disk.Output file = disk.create("log");
    fullLooks = 1;
    assertThatThrownBy(file::sync).isInstanceOf(IOException.class);
    assertThat(syncs).isEqualTo(1);
  }

  private final class Scripted implements Disk, Disk.Output {
    @Override
    public long freeBytes() {
      if (fullLooks == 0) {
        return Long.MAX_VALUE;
      }
      fullLooks--;
      return 0;
    }

    @Override
    public void append(byte[] bytes) throws IOException {
      if (failingWrites-- > 0) {
        throw new IOException("no space");
      }
      written += bytes.length;
    }

    @Override
    public void sync() throws IOException {
      syncs++;
      throw new IOException("no space");
    }

    @Override
    public Output create(String name) {
      return this;
    }

    @Override
    public List<String> list(String prefix) {
      return List.of();
    }

    @Override
    public InputStream open(String name) {
      return InputStream.nullInputStream();
    }

    @Override
    public void rename(String from, String to) {}

    @Override
    public void delete(String name) {}

    @Override
    public void close() {}
  }
}
