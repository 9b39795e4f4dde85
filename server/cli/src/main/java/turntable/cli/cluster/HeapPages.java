package turntable.cli.cluster;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Makes the pages of ZGC's heap ahead of their use. In a virtual machine the first touch of a
 * gigabyte can take seconds, which would otherwise fall on statements. On Linux that heap is a file
 * in memory, used from its start, so its pages can be made through a mapping of our own. That also
 * gets them as huge pages, which such a file has only on request. No byte of the heap changes.
 */
final class HeapPages {
  /** How much of the machine may go to making them. */
  enum Processors {
    ALL,
    ONE,
    PART_OF_ONE
  }

  private static final long HUGE_PAGE = 2 << 20;
  private static final long SMALL_PAGE = 4 << 10;
  private static final long CHUNK = 16 * HUGE_PAGE;

  /** A host that is slow to give memory is so asked for less. */
  private static final int REST_PER_WORK = 3;

  private static final int PROT_NONE = 0;
  private static final int PROT_READ_WRITE = 0x3;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
  private static final int MAP_SHARED_FIXED = 0x11;
  private static final long MAP_FAILED = -1;

  // Kernels before 5.14 ignore the first request, and those before 6.1 the second.
  private static final int MADV_POPULATE_WRITE = 23;
  private static final int MADV_COLLAPSE = 25;

  private final MethodHandle mmap =
      function(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private final MethodHandle munmap =
      function("munmap", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG));
  private final MethodHandle madvise =
      function("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private final int descriptor;
  private long chunksMade;

  private HeapPages(int descriptor) {
    this.descriptor = descriptor;
  }

  /** Empty under another collector or system. */
  static Optional<HeapPages> ofThisProcess() {
    return Stream.ofNullable(new File("/proc/self/fd").listFiles())
        .flatMap(Stream::of)
        .filter(HeapPages::isHeap)
        .findAny()
        .map(link -> new HeapPages(Integer.parseInt(link.getName())));
  }

  private static boolean isHeap(File link) {
    try {
      return Files.readSymbolicLink(link.toPath()).toString().startsWith("/memfd:java_heap");
    } catch (IOException _) {
      // It has been closed since it was listed.
      return false;
    }
  }

  /** Makes those of the heap's first {@code bytes} that are not made yet. */
  void makeUpTo(long bytes, Processors processors) {
    Runtime runtime = Runtime.getRuntime();
    long wanted = Math.min(Math.ceilDiv(bytes, CHUNK), runtime.maxMemory() / CHUNK);
    boolean serving = chunksMade > 0;
    LongStream chunks = LongStream.range(chunksMade, wanted);
    (processors == Processors.ALL ? chunks.parallel() : chunks)
        .map(chunk -> chunk * CHUNK)
        // Statements would have to wait for a chunk that the collector is about to reach.
        .filter(offset -> !serving || offset > runtime.totalMemory() + CHUNK)
        .forEach(processors == Processors.PART_OF_ONE ? this::makeAndRest : this::make);
    chunksMade = Math.max(chunksMade, wanted);
  }

  private void makeAndRest(long offset) {
    long start = System.nanoTime();
    make(offset);
    LockSupport.parkNanos(REST_PER_WORK * (System.nanoTime() - start));
  }

  private void make(long offset) {
    try {
      // A huge page needs an address that is a multiple of its size.
      long room = CHUNK + HUGE_PAGE;
      long reserved = map(0, room, PROT_NONE, MAP_PRIVATE_ANONYMOUS, -1, 0);
      long start = Math.ceilDiv(reserved, HUGE_PAGE) * HUGE_PAGE;
      map(start, CHUNK, PROT_READ_WRITE, MAP_SHARED_FIXED, descriptor, offset);
      // The kernel makes a huge page only where there is a small one.
      for (long page = start; page < start + CHUNK; page += HUGE_PAGE) {
        advise(page, SMALL_PAGE, MADV_POPULATE_WRITE);
      }
      advise(start, CHUNK, MADV_COLLAPSE);
      // A little at a time, since the collector can map nothing during this request.
      for (long page = start; page < start + CHUNK; page += HUGE_PAGE) {
        advise(page, HUGE_PAGE, MADV_POPULATE_WRITE);
      }
      int _ = (int) munmap.invokeExact(reserved, room);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot make the heap's pages", e);
    }
  }

  private long map(long at, long bytes, int protection, int flags, int file, long offset)
      throws Throwable {
    long address = (long) mmap.invokeExact(at, bytes, protection, flags, file, offset);
    if (address == MAP_FAILED) {
      throw new IOException("mmap failed");
    }
    return address;
  }

  /** A refusal only leaves the pages small, or to be made at their first use. */
  private void advise(long start, long bytes, int advice) throws Throwable {
    int _ = (int) madvise.invokeExact(start, bytes, advice);
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(String name, FunctionDescriptor type) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
  }
}
