package turntable.table.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.blob.BlobException;
import turntable.blob.ForeignStore;
import turntable.blob.SharedFolder;

final class CachedStoreTest {
  @TempDir Path directory;

  @Test
  void anyRangeIsRightWhateverIsCachedAndAWarmOneNeedsNoFile() throws IOException {
    Random random = new Random(1);
    byte[] contents = new byte[9 * CachedStore.BLOCK_BYTES + 17];
    random.nextBytes(contents);
    Path path = Files.write(directory.resolve("file"), contents);
    ForeignStore folder = new SharedFolder(directory);
    ForeignStore.Entry file = folder.stat(path.toString());
    ForeignStore small = new CachedStore(folder, new SharedCache(4 * CachedStore.BLOCK_BYTES));
    for (int i = 0; i < 300; i++) {
      int start = random.nextInt(contents.length);
      int length = random.nextInt(1 + Math.min(contents.length - start, 1 << random.nextInt(20)));
      byte[] read = new byte[length + 3];
      small.read(file, start, read, 3, length);
      assertThat(Arrays.equals(read, 3, read.length, contents, start, start + length)).isTrue();
    }

    ForeignStore large = new CachedStore(folder, new SharedCache(1 << 20));
    byte[] whole = new byte[contents.length];
    large.read(file, 0, whole.clone(), 0, whole.length);
    Files.delete(path);
    large.read(file, 0, whole, 0, whole.length);
    assertThat(whole).isEqualTo(contents);
    assertThatThrownBy(() -> small.read(file, 0, whole, 0, whole.length))
        .isInstanceOf(BlobException.class);
  }
}
