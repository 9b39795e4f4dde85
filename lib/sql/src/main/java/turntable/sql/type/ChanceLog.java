package turntable.sql.type;

import java.nio.ByteBuffer;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Lets a second run get the values that {@code random()} and the like gave the first. Each place
 * that calls one has a seed of its own, so it does not matter whether a run goes through its rows
 * by batches or singly.
 *
 * <p>Safe for several threads.
 */
public final class ChanceLog {
  private static final int SEED_BYTES = 32;

  /** The clock has no seed. After so many readings at one place, a second run reads it anew. */
  private static final int MAX_TICKS = 1 << 20;

  /** {@code ticks} are the clock's readings, each less the one before. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Entry(int place, byte[] seed, long[] ticks) {}

  private final Map<Integer, Source> sources = new HashMap<>(0);
  private List<Entry> earlier = List.of();

  /** One that gives these values again. Rows that have them must not be stored. */
  public static ChanceLog repeating(List<Entry> entries) {
    ChanceLog log = new ChanceLog();
    entries.forEach(entry -> log.sources.put(entry.place(), new Source(entry)));
    return log;
  }

  /** Takes over those of an earlier attempt, whose rows this one goes on with. */
  public synchronized void inherit(List<Entry> entries) {
    earlier = entries;
  }

  public synchronized Chance at(int place) {
    return sources.computeIfAbsent(
        place,
        each -> {
          byte[] seed = new byte[SEED_BYTES];
          Chance.FRESH.fill(seed);
          return new Source(new Entry(each, seed, new long[0]));
        });
  }

  public synchronized List<Entry> entries() {
    Map<Integer, Entry> all = new HashMap<>();
    sources.forEach((place, source) -> all.put(place, source.entry()));
    earlier.forEach(entry -> all.put(entry.place(), entry));
    return List.copyOf(all.values());
  }

  private static final class Source implements Chance {
    private final Entry start;
    private final SplittableRandom quick;
    private @Nullable SecureRandom secure;
    private long[] ticks;
    private int known;
    private int read;
    private long time;

    Source(Entry start) {
      this.start = start;
      this.quick = new SplittableRandom(ByteBuffer.wrap(start.seed()).getLong());
      this.ticks = start.ticks();
      this.known = ticks.length;
    }

    synchronized Entry entry() {
      return new Entry(start.place(), start.seed(), Arrays.copyOf(ticks, known));
    }

    @Override
    public synchronized double fraction() {
      return quick.nextDouble();
    }

    @Override
    public synchronized void fill(byte[] bytes) {
      if (secure == null) {
        try {
          // Unlike the others, this generator takes no entropy once it has been given a seed.
          secure = SecureRandom.getInstance("SHA1PRNG");
        } catch (NoSuchAlgorithmException missing) {
          throw new IllegalStateException(missing);
        }
        secure.setSeed(start.seed());
      }
      secure.nextBytes(bytes);
    }

    @Override
    public synchronized long clock() {
      if (read == MAX_TICKS) {
        return FRESH.clock();
      }
      if (read == known) {
        ticks = known < ticks.length ? ticks : Arrays.copyOf(ticks, 2 * known + 1);
        ticks[known++] = FRESH.clock() - time;
      }
      time += ticks[read++];
      return time;
    }
  }
}
