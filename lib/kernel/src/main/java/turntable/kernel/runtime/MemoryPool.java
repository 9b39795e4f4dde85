package turntable.kernel.runtime;

import java.util.concurrent.atomic.AtomicLong;

/** Memory that several operators draw on. Safe for several threads. */
public final class MemoryPool {
  private final long capacity;
  private final AtomicLong reserved = new AtomicLong();

  public MemoryPool(long capacity) {
    this.capacity = capacity;
  }

  public long reserved() {
    return reserved.get();
  }

  /**
   * Takes memory if there is enough. State that can spill leaves a quarter for essential state,
   * which cannot.
   */
  public boolean reserve(long bytes, boolean essential) {
    long limit = essential ? capacity : capacity - capacity / 4;
    return reserved.getAndUpdate(held -> held + bytes <= limit ? held + bytes : held) + bytes
        <= limit;
  }

  public void release(long bytes) {
    reserved.addAndGet(-bytes);
  }
}
