package turntable.bench.check;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.bench.data.LedgerTable;

/**
 * The writes sent to one table since it was loaded. Its own counter orders events. Reads take no
 * lock, since on a popular table they would queue for it while they are timed.
 */
public final class Books {
  private static final long NEVER = Long.MAX_VALUE;

  private final LedgerTable table;
  private final NavigableMap<Long, Account> accounts = new ConcurrentSkipListMap<>();
  private final NavigableSet<Long> openReads = new ConcurrentSkipListSet<>();
  private final Queue<Write> deletable = new ConcurrentLinkedQueue<>();
  private final AtomicLong clock = new AtomicLong();
  private final AtomicLong lastId;
  private final AtomicLong sweepsStarted = new AtomicLong();
  private volatile long sweepsDone;

  /** One row: the sum of the writes that every read must see, and the others. */
  private record Account(Effect settled, List<Write> recent) {
    static final Account UNWRITTEN = new Account(Effect.NONE, List.of());

    Account with(Write write, long oldestRead) {
      Effect sum = settled;
      List<Write> unsettled = new ArrayList<>(1);
      for (Write earlier : recent) {
        if (earlier.acknowledgedAt < oldestRead) {
          sum = sum.plus(earlier.effect);
        } else {
          unsettled.add(earlier);
        }
      }
      unsettled.add(write);
      return new Account(sum, unsettled);
    }
  }

  /**
   * A write that was sent. If it is neither acknowledged nor refused, it stays possible for ever.
   */
  public final class Write {
    private final long id;
    private final Effect effect;
    private volatile long acknowledgedAt = NEVER;

    private Write(long id, Effect effect) {
      this.id = id;
      this.effect = effect;
    }

    public long id() {
      return id;
    }

    public Effect effect() {
      return effect;
    }

    public void acknowledged() {
      acknowledgedAt = clock.incrementAndGet();
      if (effect.rows() > 0) {
        deletable.add(this);
      }
    }

    public void refused() {
      accounts.computeIfPresent(
          id,
          (_, account) ->
              new Account(
                  account.settled,
                  account.recent.stream().filter(write -> !write.equals(this)).toList()));
    }
  }

  /** A read that was sent. It must see every write that was acknowledged by then. */
  public final class Read implements AutoCloseable {
    private final long startedAt = clock.incrementAndGet();
    private final long sweepsBefore = sweepsDone;

    private Read() {}

    /**
     * What the read should show for each group of the ids from {@code first} to {@code last} that
     * had a write.
     */
    public Map<Long, Expectation> expectations(long first, long last, LongUnaryOperator groupOf) {
      Map<Long, Expectation> groups = new HashMap<>();
      accounts
          .subMap(first, true, last, true)
          .forEach((id, account) -> {
            Expectation expectation =
                groups.computeIfAbsent(groupOf.applyAsLong(id), _ -> new Expectation());
            expectation.add(account.settled, true);
            account.recent.forEach(
                write -> expectation.add(write.effect, write.acknowledgedAt < startedAt));
          });
      return groups;
    }

    public void verifySweeps(long seen) {
      if (seen < sweepsBefore || seen > sweepsStarted.get()) {
        throw new WrongAnswer(
            table.name()
                + " shows "
                + seen
                + " sweeps, but "
                + sweepsBefore
                + " were acknowledged and "
                + sweepsStarted
                + " sent");
      }
    }

    @Override
    public void close() {
      openReads.remove(startedAt);
    }
  }

  public Books(LedgerTable table) {
    this.table = table;
    this.lastId = new AtomicLong(table.rows());
  }

  public LedgerTable table() {
    return table;
  }

  public Read read() {
    Read read = new Read();
    openReads.add(read.startedAt);
    return read;
  }

  public Write write(long id, Effect effect) {
    // The clock comes first: a read that is not yet listed has not been sent.
    long now = clock.get() + 1;
    long oldestRead = Math.min(now, requireNonNullElse(openReads.ceiling(0L), now));
    Write write = new Write(id, effect);
    accounts.compute(
        id, (_, account) -> requireNonNullElse(account, Account.UNWRITTEN).with(write, oldestRead));
    lastId.accumulateAndGet(id, Math::max);
    return write;
  }

  public long newId() {
    return lastId.incrementAndGet();
  }

  public long lastId() {
    return lastId.get();
  }

  /** An acknowledged insert that nobody has tried to delete. */
  public @Nullable Write takeDeletable() {
    return deletable.poll();
  }

  public void sweepsSent(long count) {
    sweepsStarted.addAndGet(count);
  }

  /**
   * Sweeps run one at a time, so after one succeeds the table's own count settles any earlier
   * doubt.
   */
  public void sweepsSeen(long count) {
    sweepsDone = count;
  }
}
