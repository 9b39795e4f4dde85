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
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * Asks Linux to let this process's threads take short turns. The kernel often queues a thread that
 * wakes behind one that runs, such as a compiler, and that one's turn would last 3 ms. No thread's
 * share of the processors changes, and kernels before 6.12 ignore the request.
 *
 * <p>On a crowded machine each such switch only adds to the work. There the threads take whole
 * turns, and one that wakes interrupts no other.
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
  private static final int SCHED_BATCH = 3;
  private static final long USUAL_SLICE = 0;
  private static final Duration LOOK_EVERY = Duration.ofMillis(500);

  private record Calls(long getAttributes, long setAttributes) {}

  private TimeSlices() {}

  public static void follow() {
    Calls calls = CALLS.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
    if (calls == null) {
      return;
    }
    set(calls, false);
    Thread.ofPlatform().name("time-slices").daemon().start(() -> followMachine(calls));
  }

  private static void followMachine(Calls calls) {
    boolean crowded = false;
    for (MachineUse before = MachineUse.now(); ; ) {
      LockSupport.parkNanos(LOOK_EVERY.toNanos());
      MachineUse now = MachineUse.now();
      if (now.since(before).isCrowded(crowded) != crowded) {
        crowded = !crowded;
        set(calls, crowded);
      }
      before = now;
    }
  }

  /** Threads that start later inherit it. */
  @SuppressWarnings("restricted")
  private static void set(Calls calls, boolean crowded) {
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
        int policy = attributes.get(JAVA_INT, POLICY_OFFSET);
        if (failed == 0 && (policy == SCHED_OTHER || policy == SCHED_BATCH)) {
          attributes.set(JAVA_INT, POLICY_OFFSET, crowded ? SCHED_BATCH : SCHED_OTHER);
          attributes.set(JAVA_LONG, RUNTIME_OFFSET, crowded ? USUAL_SLICE : SLICE_NANOS);
          long _ = (long) syscall.invokeExact(calls.setAttributes(), id, attributes, 0L, 0L);
        }
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot set the threads' time slices", e);
    }
  }
}
