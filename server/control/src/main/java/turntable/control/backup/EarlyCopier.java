package turntable.control.backup;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import turntable.blob.BlobStore;
import turntable.table.format.FileName;

/**
 * Copies the rows of loads and compactions that have yet to commit. The log waits for every file of
 * a commit, and would otherwise fall behind by the whole load. Expiry takes what is never
 * committed.
 */
final class EarlyCopier {
  /** A file that is committed within this time is left to the log. */
  private static final Duration MIN_PAUSE = Duration.ofSeconds(2);

  /** A round lists the whole store, so a large one gets fewer rounds. */
  private static final int PAUSE_PER_LISTING = 10;

  private final Folder source;
  private final FileCopier copier;
  private final LongSupplier oldestOpen;

  /** Of each file at the last round, whether the destination is known to have it. */
  private Map<String, Boolean> copied = Map.of();

  private Duration pause = MIN_PAUSE;

  EarlyCopier(BlobStore source, FileCopier copier, LongSupplier oldestOpen) {
    this.source = new BucketFolder(source);
    this.copier = copier;
    this.oldestOpen = oldestOpen;
  }

  void awaitNextRound() throws InterruptedException {
    Thread.sleep(pause);
  }

  void round() {
    long fromPosition = oldestOpen.getAsLong();
    long began = System.nanoTime();
    Map<String, Boolean> before = copied;
    Map<String, Boolean> now = new HashMap<>();
    source
        .list(FileName.PREFIX)
        .filter(name -> hasNewRows(name, fromPosition))
        .forEach(name -> now.put(name, before.getOrDefault(name, false)));
    copied = now;
    Duration share = Duration.ofNanos(System.nanoTime() - began).multipliedBy(PAUSE_PER_LISTING);
    pause = share.compareTo(MIN_PAUSE) > 0 ? share : MIN_PAUSE;
    now.replaceAll((name, there) ->
        there
            || (before.containsKey(name)
                && !Thread.currentThread().isInterrupted()
                && copier.copyEarly(name)));
  }

  /** Never a manifest, which in the destination stands for all that it lists. */
  private static boolean hasNewRows(String name, long fromPosition) {
    FileName file = FileName.parse(name);
    return file != null
        && file.position() >= fromPosition
        && (file.kind() == FileName.Kind.PARQUET || file.kind() == FileName.Kind.INDEX);
  }
}
