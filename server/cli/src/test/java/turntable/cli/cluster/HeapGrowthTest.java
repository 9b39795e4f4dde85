package turntable.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class HeapGrowthTest {
  private static final int HEAP_MB = 384;

  /** Says whether what it had in its heap is unchanged, and then waits for its input to end. */
  static final class Child {
    private Child() {}

    public static void main(String[] arguments) throws IOException {
      long[] before = new Random(1).longs(1 << 20).toArray();
      HeapGrowth.start();
      System.out.println(Arrays.equals(before, new Random(1).longs(1 << 20).toArray()));
      System.in.readAllBytes();
    }
  }

  @Test
  void thePagesWithinTheLimitAreMadeAheadAndKeepTheirBytes() throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(Collector.CONCURRENT.options(HEAP_MB, false));
    command.addAll(
        List.of(
            "-Xmx" + HEAP_MB + "m",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            Child.class.getName()));
    Process child = new ProcessBuilder(command).start();
    try {
      assertThat(child.inputReader(UTF_8).readLine()).isEqualTo("true");
      Process heapFileMb =
          new ProcessBuilder(
                  "find",
                  "/proc/" + child.pid() + "/fd",
                  "-lname",
                  "*java_heap*",
                  "-exec",
                  "du",
                  "-Lm",
                  "{}",
                  ";")
              .start();
      assertThat(Integer.parseInt(heapFileMb.inputReader(UTF_8).readLine().split("\t", -1)[0]))
          .isBetween(HEAP_MB / 3, HEAP_MB * 2 / 3);
    } finally {
      child.destroyForcibly();
    }
  }
}
