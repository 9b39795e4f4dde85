package turntable.control.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.blob.MemoryStore;
import turntable.net.SmallHeap;

class ManyFilesTest {
  @Test
  @ExpectedToFail(value = "backups-of-many-files", withExceptions = AssertionError.class)
  void aDestinationsNamesNeedNotFitTheHeap() throws IOException {
    assertThat(SmallHeap.outputOf(48, Child.class)).isEqualTo("[]");
  }

  /** Looks for the files of no tables, in a destination that has a million. */
  static final class Child implements Folder {
    static void main() {
      try (Archive archive = new Archive(new Child())) {
        System.out.println(new FileCopier(new MemoryStore(), archive, () -> {}).copyAll(List.of()));
      }
    }

    @Override
    public Stream<String> list(String prefix, String after) {
      return IntStream.range(1_000_000, 2_000_000)
          .mapToObj(number -> prefix + number + "-0123456789abcdef.parquet")
          .filter(name -> name.compareTo(after) > 0);
    }

    @Override
    public boolean has(String name) {
      return true;
    }

    @Override
    public byte[] get(String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void put(String name, byte[] contents) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void delete(String name) {
      throw new UnsupportedOperationException();
    }
  }
}
