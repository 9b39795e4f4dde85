package turntable.bench.check;

import static java.util.Objects.requireNonNullElse;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.bench.data.LedgerTable;

/**
 * The writes sent to one table since it was loaded. Its own counter orders events. Reads take no
 * lock, since on a popular table they would queue for it while they are timed.
 */
public final class Books {
  private static final long NEVER = Long.MAX_VALUE;

  private static final int IDS_PER_PAGE = 64;

  private final LedgerTable table;
  private final AtomicReferenceArray<@Nullable Page> loadedPages;
  private final NavigableMap<Long, Page> laterPages = new ConcurrentSkipListMap<>();
  private final NavigableSet<Long> openReads = new ConcurrentSkipListSet<>();
  private final Queue<Write> deletable = new ConcurrentLinkedQueue<>();
  private final AtomicLong clock = new AtomicLong();
  private final AtomicLong lastId;
  private final AtomicLong sweepsStarted = new AtomicLong();
  private volatile long sweepsDone;

  /**
   * The writes to some neighbouring rows. It is never changed.
   *
   * @param settled for each row with writes that every read must see, its id and their sum
   * @param recent the other writes
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Page(long[] settled, List<Write> recent) {
    static final Page UNWRITTEN = new Page(new long[0], List.of());
    static final int FIELDS = 4;

    Page with(Write write, long oldestRead) {
      long[] sums = settled;
      List<Write> unsettled = new ArrayList<>();
      for (Write earlier : recent) {
        if (earlier.acknowledgedAt < oldestRead) {
          sums = plus(sums, earlier);
        } else {
          unsettled.add(earlier);
        }
      }
      unsettled.add(write);
      return new Page(sums, List.copyOf(unsettled));
    }

    private static long[] plus(long[] before, Write write) {
      int at = 0;
      while (at < before.length && before[at] != write.id) {
        at += FIELDS;
      }
      long[] sums = Arrays.copyOf(before, Math.max(before.length, at + FIELDS));
      sums[at] = write.id;
      sums[at + 1] += write.effect.rows();
      sums[at + 2] += write.effect.revisions();
      sums[at + 3] += write.effect.balance();
      return sums;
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
      changePage(
          id,
          page ->
              new Page(
                  page.settled,
                  page.recent.stream().filter(write -> !write.equals(this)).toList()));
    }
  }

  /** A read that was sent. It must see every write that was acknowledged by then. */
  public final class Read implements AutoCloseable {
    private final long startedAt = clock.incrementAndGet();
    private final long sweepsBefore = sweepsDone;

    private Read() {}

    /** The writes to the ids from {@code first} to {@code last} that have been sent by now. */
    public Writes writes(long first, long last) {
      List<Page> pages = new ArrayList<>();
      long number = first / IDS_PER_PAGE;
      for (; number <= last / IDS_PER_PAGE && number < loadedPages.length(); number++) {
        Page page = loadedPages.get((int) number);
        if (page != null) {
          pages.add(page);
        }
      }
      if (number <= last / IDS_PER_PAGE) {
        laterPages.subMap(number, true, last / IDS_PER_PAGE, true).values().forEach(pages::add);
      }
      return new Writes(pages, first, last, startedAt);
    }

    /** What the read should show for each of those ids that had a write. */
    public Long2ObjectMap<Expectation> expectations(long first, long last) {
      Long2ObjectMap<Expectation> rows = new Long2ObjectOpenHashMap<>(2);
      writes(first, last).addTo(id -> rows.computeIfAbsent(id, (long _) -> new Expectation()));
      return rows;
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

  /** What one read must and may show. Later writes do not change it. */
  public static final class Writes {
    private final List<Page> pages;
    private final long first;
    private final long last;
    private final long readAt;

    private Writes(List<Page> pages, long first, long last, long readAt) {
      this.pages = pages;
      this.first = first;
      this.last = last;
      this.readAt = readAt;
    }

    /** Adds each write to the expectation that covers its id. */
    public void addTo(LongFunction<Expectation> covering) {
      for (Page page : pages) {
        long[] sums = page.settled;
        for (int at = 0; at < sums.length; at += Page.FIELDS) {
          if (sums[at] >= first && sums[at] <= last) {
            covering.apply(sums[at]).addCertain(sums[at + 1], sums[at + 2], sums[at + 3]);
          }
        }
        for (Write write : page.recent) {
          if (write.id >= first && write.id <= last) {
            covering.apply(write.id).add(write.effect, write.acknowledgedAt < readAt);
          }
        }
      }
    }
  }

  public Books(LedgerTable table) {
    this.table = table;
    this.loadedPages = new AtomicReferenceArray<>(Math.toIntExact(table.rows() / IDS_PER_PAGE + 1));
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
    changePage(id, page -> page.with(write, oldestRead));
    lastId.accumulateAndGet(id, Math::max);
    return write;
  }

  private void changePage(long id, UnaryOperator<Page> change) {
    long number = id / IDS_PER_PAGE;
    if (number < loadedPages.length()) {
      loadedPages.updateAndGet(
          (int) number, page -> change.apply(requireNonNullElse(page, Page.UNWRITTEN)));
    } else {
      laterPages.compute(
          number, (_, page) -> change.apply(requireNonNullElse(page, Page.UNWRITTEN)));
    }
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
