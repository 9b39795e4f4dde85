package turntable.bench.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.bench.data.LedgerTable;

/**
 * The writes sent to one table since it was loaded. Its own lock guards every change, and its own
 * counter orders events. Checking an answer takes no lock, since statements that are being timed
 * would wait for it.
 */
public final class Books {
  private static final long NEVER = Long.MAX_VALUE;

  private final LedgerTable table;
  private final NavigableMap<Long, Account> accounts = new ConcurrentSkipListMap<>();
  private final SequencedSet<Long> openReads = new LinkedHashSet<>();
  private final Deque<Write> deletable = new ArrayDeque<>();
  private long clock;
  private long lastId;
  private long sweepsStarted;
  private long sweepsDone;

  /** One row: the sum of the writes that every read must see, and the others. */
  private record Account(Effect settled, List<Write> recent) {
    static final Account UNWRITTEN = new Account(Effect.NONE, List.of());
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
      synchronized (Books.this) {
        acknowledgedAt = ++clock;
        if (effect.rows() > 0) {
          deletable.add(this);
        }
      }
    }

    public void refused() {
      synchronized (Books.this) {
        accounts.computeIfPresent(
            id,
            (_, account) ->
                new Account(
                    account.settled,
                    account.recent.stream().filter(write -> !write.equals(this)).toList()));
      }
    }
  }

  /** A read that was sent. It must see every write that was acknowledged by then. */
  public final class Read implements AutoCloseable {
    private final long startedAt = ++clock;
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
      synchronized (Books.this) {
        if (seen < sweepsBefore || seen > sweepsStarted) {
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
    }

    @Override
    public void close() {
      synchronized (Books.this) {
        openReads.remove(startedAt);
      }
    }
  }

  public Books(LedgerTable table) {
    this.table = table;
    this.lastId = table.rows();
  }

  public LedgerTable table() {
    return table;
  }

  public synchronized Read read() {
    Read read = new Read();
    openReads.add(read.startedAt);
    return read;
  }

  public synchronized Write write(long id, Effect effect) {
    Account account = accounts.getOrDefault(id, Account.UNWRITTEN);
    long oldestRead = openReads.isEmpty() ? NEVER : openReads.getFirst();
    Effect settled = account.settled;
    List<Write> recent = new ArrayList<>(1);
    for (Write earlier : account.recent) {
      if (earlier.acknowledgedAt < oldestRead) {
        settled = settled.plus(earlier.effect);
      } else {
        recent.add(earlier);
      }
    }
    Write write = new Write(id, effect);
    recent.add(write);
    accounts.put(id, new Account(settled, recent));
    lastId = Math.max(lastId, id);
    return write;
  }

  public synchronized long newId() {
    return ++lastId;
  }

  public synchronized long lastId() {
    return lastId;
  }

  /** An acknowledged insert that nobody has tried to delete. */
  public synchronized @Nullable Write takeDeletable() {
    return deletable.poll();
  }

  public synchronized void sweepsSent(long count) {
    sweepsStarted += count;
  }

  /**
   * Sweeps run one at a time, so after one succeeds the table's own count settles any earlier
   * doubt.
   */
  public synchronized void sweepsSeen(long count) {
    sweepsDone = count;
  }
}
