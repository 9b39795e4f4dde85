package turntable.table.write;

import java.util.concurrent.Semaphore;
import turntable.parquet.Host;
import turntable.sql.memory.Charge;
import turntable.sql.memory.Effort;
import turntable.sql.memory.Futures;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.memory.WorkMemory;

/**
 * Counts the pages that a merge holds of its inputs. Upkeep is never refused them, since statements
 * may be waiting for it. It takes turns instead, and merges fewer layers at once.
 */
final class MergeMemory implements Host, AutoCloseable {
  /** The layers have too many large pages that overlap. */
  static final class TooWideException extends RuntimeException {
    TooWideException() {
      super(null, null, false, false);
    }
  }

  private final MemoryAccount account = MemoryAccount.ofHeap();
  private final Charge charge = account.open("the runs being merged");
  private final Semaphore places;
  private final boolean divisible;
  private boolean hasPlace;
  private long held;

  MergeMemory(Semaphore places, boolean divisible) {
    this.places = places;
    this.divisible = divisible;
  }

  @Override
  public void reserve(long bytes) {
    if (bytes < 0) {
      charge.remove(-bytes);
    } else if (divisible && held > account.capacity() / 8) {
      throw new TooWideException();
    } else if (WorkMemory.current() != null) {
      WorkMemory.expect(held + bytes);
    } else {
      if (!hasPlace && isWide(held + bytes)) {
        awaitPlace();
      }
      charge.overdraw(bytes);
    }
    held += bytes;
  }

  private boolean isWide(long bytes) {
    return bytes
        > (account.used() < account.largestCharge() ? account.capacity() / 32 : Charge.SMALL_BYTES);
  }

  private void awaitPlace() {
    try {
      places.acquire();
      hasPlace = true;
    } catch (InterruptedException _) {
      throw Futures.interrupted();
    }
  }

  @Override
  public void checkCancelled() {
    Effort.pause();
  }

  @Override
  public void close() {
    charge.close();
    if (hasPlace) {
      places.release();
    }
  }
}
