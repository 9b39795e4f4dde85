package turntable.cli.cluster;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * Asks Linux to let this process's threads take short turns. The kernel often queues a thread that
 * wakes behind one that runs, such as a compiler, and that one's turn would last 3 ms. No thread's
 * share of the processors changes, and kernels before 6.12 ignore the request.
 */
public final class TimeSlices {
  /** The least that the kernel grants. */
  private static final long SLICE_NANOS = 100_000;

  /** The C library has functions for these calls only from version 2.41 on. */
  private static final Map<String, Calls> CALLS =
      Map.of("Linux amd64", new Calls(315, 314), "Linux aarch64", new Calls(275, 274));

  private static final int SCHED_ATTR_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int RUNTIME_OFFSET = 24;
  private static final int SCHED_OTHER = 0;

  private record Calls(long getAttributes, long setAttributes) {}

  private TimeSlices() {}

  /** Threads that start later inherit it. */
  @SuppressWarnings("restricted")
  public static void shorten() {
    Calls calls = CALLS.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
    if (calls == null) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle syscall =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    try (Arena arena = Arena.ofConfined();
        DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
      for (Path thread : threads) {
        long id = Long.parseLong(String.valueOf(thread.getFileName()));
        long failed =
            (long)
                syscall.invokeExact(
                    calls.getAttributes(), id, attributes, (long) SCHED_ATTR_BYTES, 0L);
        if (failed == 0 && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
          attributes.set(JAVA_LONG, RUNTIME_OFFSET, SLICE_NANOS);
          long _ = (long) syscall.invokeExact(calls.setAttributes(), id, attributes, 0L, 0L);
        }
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot set the threads' time slices", e);
    }
  }
}
