package turntable.system.simulation;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import turntable.blob.BlobException;
import turntable.blob.MemoryStore;
import turntable.catalog.simulation.World;

/**
 * A blob store that takes time, now and then so much that clean-up overtakes a writer, and that can
 * be out of reach.
 */
final class SlowStore extends MemoryStore {
  private static final Duration FROZEN_WAIT = Duration.ofSeconds(6);

  private final Weather weather;
  private final World world;
  private boolean down;
  private boolean frozen;

  SlowStore(World world, Weather weather) {
    this.weather = weather;
    this.world = world;
  }

  void setDown(boolean down) {
    this.down = down;
  }

  /** From now on each caller waits as long as for frozen blob nodes, and in vain. */
  void freeze() {
    frozen = true;
  }

  private void travel() {
    if (frozen) {
      Pause.of(FROZEN_WAIT.toNanos());
    }
    // As in the real store, an interrupted caller gets no answer.
    LockSupport.parkNanos(
        world.random.nextLong(world.oneIn(weather.slowBlob()) ? 400_000_000 : 2_000_000));
    if (down || frozen || Thread.currentThread().isInterrupted()) {
      throw new BlobException(BlobException.Reason.UNAVAILABLE, "no blob node answers");
    }
  }

  @Override
  public void put(String name, byte[] contents) {
    travel();
    super.put(name, contents);
    travel();
  }

  @Override
  public byte[] get(String name, int[] offsets, int[] lengths) {
    travel();
    return super.get(name, offsets, lengths);
  }

  @Override
  public List<String> list(String after, int limit) {
    travel();
    return super.list(after, limit);
  }

  @Override
  public void delete(String name) {
    travel();
    super.delete(name);
  }
}
