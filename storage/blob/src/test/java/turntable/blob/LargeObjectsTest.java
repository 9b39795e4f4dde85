package turntable.blob;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.net.SmallHeap;

class LargeObjectsTest {
  private static final int[] WHOLE = {};

  @TempDir private Path disk;

  @ParameterizedTest
  @CsvSource({"scrubs, 0", "reads, 16"})
  void manyAtOnceFitASmallHeap(String work, String answer) throws IOException {
    new ObjectDirectory(disk).put("a", new byte[24 << 20]);
    assertThat(SmallHeap.outputOf(96, Child.class, disk.toString(), work)).isEqualTo(answer);
  }

  @Test
  void everyRangeComesBackAndDamageAtTheEndIsFound() throws IOException {
    Random random = new Random(1);
    byte[] contents = new byte[(3 << 20) + 77];
    random.nextBytes(contents);
    ObjectDirectory directory = new ObjectDirectory(disk);
    directory.put("a", contents);
    assertThat(directory.get("a", WHOLE, WHOLE)).isEqualTo(contents);
    for (int i = 0; i < 50; i++) {
      int start = random.nextInt(contents.length);
      int length = random.nextInt(contents.length - start + 1);
      assertThat(directory.get("a", new int[] {start}, new int[] {length}))
          .isEqualTo(Arrays.copyOfRange(contents, start, start + length));
    }
    assertThat(scrub(directory)).isZero();
    try (Stream<Path> files = Files.walk(disk.resolve("objects"));
        RandomAccessFile file =
            new RandomAccessFile(
                files.filter(Files::isRegularFile).findFirst().orElseThrow().toFile(), "rw")) {
      file.seek(file.length() - Integer.BYTES - 1);
      file.write(~contents[contents.length - 1]);
    }
    assertThat(scrub(directory)).isOne();
  }

  private static int scrub(ObjectDirectory directory) {
    int groups = Placement.LEAST_GROUPS;
    return directory.scrub(Placement.groupOf("a", groups), groups).size();
  }

  /** Prints how many of its scrubs found damage, or how many of its reads got the object. */
  static final class Child {
    private Child() {}

    static void main(String[] arguments) throws IOException {
      ObjectDirectory directory = new ObjectDirectory(Path.of(arguments[0]));
      IntUnaryOperator work =
          arguments[1].equals("scrubs")
              ? _ -> scrub(directory)
              : _ -> directory.get("a", WHOLE, WHOLE) == null ? 0 : 1;
      System.out.println(
          IntStream.range(0, 16)
              .boxed()
              .gather(Gatherers.mapConcurrent(16, work::applyAsInt))
              .reduce(0, Integer::sum));
    }
  }
}
