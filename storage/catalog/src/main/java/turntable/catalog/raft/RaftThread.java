package turntable.catalog.raft;

import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.FlushTask;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import turntable.catalog.host.Scheduler;
import turntable.net.Method;

/**
 * The member's thread. The first failure stops it for good: after a failed write or sync, nothing
 * on disk can be promised.
 */
final class RaftThread implements RaftNodeExecutor {

  interface Task {
    void run() throws IOException;
  }

  private final Scheduler scheduler;
  private final CompletableFuture<Method.Nothing> stopped = new CompletableFuture<>();

  private volatile boolean longTasks;

  RaftThread(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  Scheduler scheduler() {
    return scheduler;
  }

  CompletableFuture<Method.Nothing> stopped() {
    return stopped;
  }

  boolean isStopped() {
    return stopped.isDone();
  }

  void stop() {
    stopped.complete(Method.NOTHING);
  }

  void post(Task task) {
    scheduler.execute(() -> run(task));
  }

  void post(Task task, Duration delay) {
    scheduler.schedule(() -> run(task), delay);
  }

  /** For a short task, which need not wake the member's thread. The caller must hold no lock. */
  void postOrRun(Task task) {
    if (longTasks) {
      post(task);
    } else {
      scheduler.executeHere(() -> run(task));
    }
  }

  /** Any task may apply entries. While that could take long, callers keep to their read points. */
  void expectLongTasks(boolean expected) {
    longTasks = expected;
  }

  void sync(Task task) {
    scheduler.sync(() -> run(task));
  }

  void background(Task task) {
    scheduler.background(() -> run(task));
  }

  private void run(Task task) {
    try {
      if (!isStopped()) {
        task.run();
      }
    } catch (IOException | RuntimeException | Error e) {
      stopped.completeExceptionally(e);
    }
  }

  /** For work that the library calls, since it would log some failures and carry on. */
  void runOrThrow(Task task) {
    run(task);
    if (isStopped()) {
      throw new IllegalStateException("this catalog member has stopped");
    }
  }

  /**
   * We call the library only from this thread, so what we check beforehand still holds when it
   * acts.
   */
  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public void submit(Runnable task) {
    // That one would wait for the disk here. Replication has the leader's log synced.
    if (!(task instanceof FlushTask)) {
      post(task::run);
    }
  }

  /** The library's timers count whole seconds; {@link Elections} and {@link Feed} do their work. */
  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {}
}
