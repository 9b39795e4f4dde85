package turntable.kernel;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.InterruptedByTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.net.TimeLimits;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.WorkMemory;

/**
 * The disk that queries spill to. They are refused while it hangs or fails. A call that hangs
 * cannot be interrupted, so its statement is only marked as stuck. Safe for several threads.
 */
public final class ScratchDisk {
  /** Calls of the file system. */
  public interface Step<T> {
    T run() throws IOException;
  }

  /**
   * Queries leave this much of the disk, or a twentieth of a small one, to the node's other files.
   */
  private static final long KEPT_FREE_BYTES = 4L << 30;

  /** A wait is counted in these, so that a pause of the whole process blames no disk. */
  private static final Duration SLICE = Duration.ofMillis(100);

  private static final long SLICES_UNTIL_HUNG = TimeLimits.LONGEST_SILENCE.dividedBy(SLICE);

  private static final Duration TRY_EVERY = Duration.ofSeconds(1);

  private static final Executor CALLERS =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().daemon().name("scratch-call-", 0).factory());

  private static final class Call {
    final @Nullable WorkMemory statement = WorkMemory.current();
    final CompletableFuture<Boolean> overdue = new CompletableFuture<>();
    int slices;
  }

  private final Path directory;
  private final Set<Call> calls = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean watched = new AtomicBoolean();
  private volatile boolean hangs;
  private volatile boolean retired;
  private volatile boolean callsApart;

  // Guarded by this.
  private Consumer<Boolean> listener = _ -> {};
  private final List<FileChannel> leftOpen = new ArrayList<>();
  private boolean failing;

  ScratchDisk(Path directory) {
    this.directory = directory;
  }

  /** The listener is told true when the disk fails or hangs, and false once it works again. */
  public synchronized void reportTo(Consumer<Boolean> failingListener) {
    listener = failingListener;
  }

  /**
   * For a node whose stuck statements nobody else gives up. Other threads then make the calls,
   * which is slower, and a statement stops waiting by itself.
   */
  void callApart() {
    callsApart = true;
  }

  /** A failed disk is then tried no more. */
  void retire() {
    retired = true;
  }

  /** A new file, which has no name. */
  public FileChannel open() {
    return open(null);
  }

  /** The suffix shows only among the process's open files. */
  public FileChannel open(@Nullable String suffix) {
    return use(() -> create(suffix));
  }

  private FileChannel create(@Nullable String suffix) throws IOException {
    return FileChannel.open(
        Files.createTempFile(Files.createDirectories(directory), "spill", suffix),
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        StandardOpenOption.DELETE_ON_CLOSE);
  }

  /** It never fails. */
  public void close(FileChannel file) {
    synchronized (this) {
      if (hangs && failing) {
        leftOpen.add(file);
        return;
      }
    }
    try {
      var _ =
          watch(() -> {
            file.close();
            return file;
          });
    } catch (IOException _) {
      // Its contents are no longer wanted, and it has no name left to remove.
    }
  }

  public long freeBytes() {
    return use(() -> directory.toFile().getUsableSpace());
  }

  public void requireRoom() {
    if (use(this::isNearlyFull)) {
      throw full();
    }
  }

  private boolean isNearlyFull() {
    File folder = directory.toFile();
    return folder.getUsableSpace() < Math.min(KEPT_FREE_BYTES, folder.getTotalSpace() / 20);
  }

  private static SqlException full() {
    return new SqlException(
        SqlState.DISK_FULL, "could not use a temporary file: the disk is nearly full");
  }

  /** Throws 53100 if the disk is full, and 40001 if it has failed or hangs. */
  public <T> T use(Step<T> step) {
    if (hangs) {
      throw refusal("it does not answer");
    }
    try {
      return watch(step);
    } catch (InterruptedByTimeoutException _) {
      throw refusal("it does not answer");
    } catch (ClosedChannelException _) {
      // Another thread has ended the query, which says nothing of the disk.
      throw refusal("the file was closed");
    } catch (IOException cause) {
      requireRoom();
      noteFailing();
      throw refusal(cause.toString());
    }
  }

  private static SqlException refusal(String cause) {
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "a node cannot use its disk for temporary files: " + cause)
        .with('H', "Nothing was changed. Send it again.");
  }

  private <T> T watch(Step<T> step) throws IOException {
    Call call = new Call();
    calls.add(call);
    lookSoon();
    if (!callsApart) {
      return make(call, step);
    }
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(
            () -> {
              try {
                return make(call, step);
              } catch (IOException e) {
                throw new CompletionException(e);
              }
            },
            CALLERS);
    try {
      CompletableFuture.anyOf(result, call.overdue).join();
      if (!result.isDone()) {
        throw new InterruptedByTimeoutException();
      }
      return result.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw e;
    }
  }

  private <T> T make(Call call, Step<T> step) throws IOException {
    try {
      return step.run();
    } finally {
      calls.remove(call);
    }
  }

  private void lookSoon() {
    if (!watched.get() && watched.compareAndSet(false, true)) {
      CompletableFuture.delayedExecutor(SLICE.toMillis(), TimeUnit.MILLISECONDS)
          .execute(this::look);
    }
  }

  private void look() {
    boolean overdue = false;
    for (Call call : calls) {
      if (++call.slices > SLICES_UNTIL_HUNG) {
        overdue = true;
        if (call.statement != null) {
          call.statement.noteStuck();
        }
      }
    }
    hangs = overdue;
    if (overdue) {
      noteFailing();
      calls.forEach(call -> call.overdue.complete(true));
    }
    watched.set(false);
    if (overdue || !calls.isEmpty()) {
      lookSoon();
    }
  }

  private synchronized void noteFailing() {
    if (!failing) {
      failing = true;
      listener.accept(true);
      Thread.ofPlatform().daemon().name("scratch-disk").start(this::awaitRecovery);
    }
  }

  private void awaitRecovery() {
    do {
      LockSupport.parkNanos(TRY_EVERY.toNanos());
    } while (!retired && (hangs || !takesAWrite()));
    List<FileChannel> files;
    synchronized (this) {
      failing = false;
      listener.accept(false);
      files = List.copyOf(leftOpen);
      leftOpen.clear();
    }
    files.forEach(this::close);
  }

  private boolean takesAWrite() {
    try (FileChannel file = create(null)) {
      file.write(ByteBuffer.allocate(1));
      file.force(true);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
