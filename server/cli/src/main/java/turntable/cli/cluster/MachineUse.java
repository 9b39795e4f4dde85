package turntable.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Linux's counts for all processors together: clock ticks, and switches between threads. */
record MachineUse(long ticks, long idleTicks, long switches) {
  private static final int TICKS_PER_SECOND = 100;

  // The later fields repeat the first ones.
  private static final int TICK_FIELDS = 8;
  private static final int IDLE = 3;
  private static final int IDLE_FOR_DISK = 4;

  static MachineUse now() {
    try {
      return parse(Files.readAllLines(Path.of("/proc/stat")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static MachineUse parse(List<String> lines) {
    long[] ticks = numbers(lines, "cpu ");
    return new MachineUse(
        Arrays.stream(ticks, 0, TICK_FIELDS).sum(),
        ticks[IDLE] + ticks[IDLE_FOR_DISK],
        numbers(lines, "ctxt ")[0]);
  }

  private static long[] numbers(List<String> lines, String name) {
    String line = lines.stream().filter(each -> each.startsWith(name)).findFirst().orElseThrow();
    return Arrays.stream(line.split(" +")).skip(1).mapToLong(Long::parseLong).toArray();
  }

  MachineUse since(MachineUse earlier) {
    return new MachineUse(
        ticks - earlier.ticks, idleTicks - earlier.idleTicks, switches - earlier.switches);
  }

  /**
   * Whether many short pieces of work fill the machine. Long work alone does not count, since short
   * statements should then still interrupt it. It takes less for a machine to stay so.
   */
  boolean isCrowded(boolean wasCrowded) {
    double busy = 1 - (double) idleTicks / ticks;
    return wasCrowded
        ? busy > 0.6 && switchesPerCoreSecond() > 1_500
        : busy > 0.7 && switchesPerCoreSecond() > 3_000;
  }

  /** Whether threads take turns as often as a stream of short statements makes them. */
  boolean hasShortWork() {
    return switchesPerCoreSecond() > 500;
  }

  private double switchesPerCoreSecond() {
    return (double) switches * TICKS_PER_SECOND / ticks;
  }
}
