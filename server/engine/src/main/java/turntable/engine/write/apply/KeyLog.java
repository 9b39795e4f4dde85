package turntable.engine.write.apply;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.rows.RowMemory;
import turntable.engineapi.KeyReport;
import turntable.engineapi.KeyWatch;
import turntable.engineapi.Values;
import turntable.table.Row;

/** Collects what one write owes its {@link KeyWatch}es. */
public final class KeyLog implements AutoCloseable {
  private static final int ENTRY_OVERHEAD_BYTES = 120;

  private record Encoded(byte[] bytes) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Encoded that && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(bytes);
    }
  }

  private final List<Watched> watches;
  private final @Nullable RowMemory memory;
  private final boolean numbered;
  private int rows;
  private long bytes;
  private int followed;

  public KeyLog(List<KeyWatch> watches) {
    this.watches = watches.isEmpty() ? List.of() : watches.stream().map(Watched::new).toList();
    this.numbered = watches.stream().anyMatch(each -> each.referenced() || each.causes() != null);
    this.memory = watches.isEmpty() ? null : new RowMemory();
  }

  public boolean watches() {
    return !watches.isEmpty();
  }

  /** There is no row before an insert, and none after a delete. */
  public void note(WriteRun run, @Nullable Row before, @Nullable Row after) {
    for (Watched each : watches) {
      if (each.watch.referenced()) {
        each.noteParent(run, before, after);
      } else {
        each.noteChild(run, before, after);
      }
    }
    rows++;
  }

  /** Leaves what is noted from now on out of the reports, until the next call. */
  public void reportOnlyThese() {
    watches.forEach(each -> each.reported = each.extent());
  }

  /** One report for each watch. */
  public List<KeyReport> reports() {
    return watches.stream().map(Watched::report).toList();
  }

  private record Extent(int keys, int partitions, int trail) {}

  private final class Watched {
    private final KeyWatch watch;
    private @Nullable ToLongFunction<@Nullable Object[]> router;
    private final Set<Encoded> keys = new LinkedHashSet<>();
    private final Set<Long> partitions = new LinkedHashSet<>();
    private final LongArrayList turns = new LongArrayList();
    private @Nullable LongArrayList trail;
    private @Nullable Extent reported;

    Watched(KeyWatch watch) {
      this.watch = watch;

      this.trail = watch.deferred() && !watch.referenced() ? new LongArrayList() : null;
    }

    void noteParent(WriteRun run, @Nullable Row before, @Nullable Row after) {
      List<@Nullable Object> old = key(before);
      List<@Nullable Object> now = key(after);
      if (before != null
          && !old.contains(null)
          && !Arrays.equals(Values.encode(old), Values.encode(now))) {
        now.addAll(0, old);
        add(Values.encode(now), before);
        partitions.add(partitionOf(run, before));
      }
    }

    /** As in PostgreSQL, a row keeps its key unchecked only at the transaction's first change. */
    void noteChild(WriteRun run, @Nullable Row before, @Nullable Row after) {
      BooleanSupplier own =
          () ->
              before != null && !isCopy(before) && run.hasWritten(run.layout().primaryKey(before));
      List<@Nullable Object> now = key(after);
      boolean hasKey = now.stream().anyMatch(Objects::nonNull);
      if (!hasKey && before != null && own.getAsBoolean()) {
        follow(before, KeyReport.LEFT);
      }
      if (after == null) {
        return;
      }
      long partition = partitionOf(run, after);
      boolean arrives = before == null || partition != partitionOf(run, before);
      byte[] key = Values.encode(now);
      if (hasKey
          && (arrives
              || (watch.partlyNull() && now.contains(null))
              || !Arrays.equals(Values.encode(key(before)), key)
              || own.getAsBoolean())) {
        add(key, before);
        follow(after, KeyReport.mark(key));
        partitions.add(partition);
      } else if (arrives) {
        partitions.add(partition);
      }
    }

    private boolean isCopy(Row row) {
      return watch.copyStamp() != 0 && row.stamp() == watch.copyStamp();
    }

    private long partitionOf(WriteRun run, Row row) {
      if (router == null) {
        router =
            watch.partitions() == null
                ? _ -> 0
                : watch.partitions().router(run.layout().definition());
      }
      return router.applyAsLong(row.values());
    }

    private List<@Nullable Object> key(@Nullable Row row) {
      return valuesAt(watch.columns(), row);
    }

    private static List<@Nullable Object> valuesAt(List<Integer> columns, @Nullable Row row) {
      List<@Nullable Object> key = new ArrayList<>();
      if (row != null) {
        columns.forEach(column -> key.add(row.values()[column]));
      }
      return key;
    }

    private void add(byte[] key, @Nullable Row before) {
      if (keys.add(new Encoded(key))) {
        if (numbered) {
          List<Integer> causes = watch.causes();
          long cause = causes == null ? 0 : KeyReport.mark(Values.encode(valuesAt(causes, before)));
          turns.add(KeyReport.turn(rows, cause));
        }
        bytes += key.length;
        if (bytes > KeyWatch.MAX_BYTES) {
          throw KeyWatch.tooMany();
        }
        requireNonNull(memory).require(0, key.length + ENTRY_OVERHEAD_BYTES);
      }
    }

    private void follow(Row row, long mark) {
      if (trail == null) {
        return;
      }
      if (++followed > KeyReport.MAX_TRAIL / 2) {
        trail = null;
        return;
      }
      requireNonNull(memory).require(0, 2 * Long.BYTES);
      trail.add(row.id());
      trail.add(mark);
    }

    Extent extent() {
      return new Extent(keys.size(), partitions.size(), trail == null ? 0 : trail.size());
    }

    KeyReport report() {
      Extent upTo = Objects.requireNonNullElse(reported, extent());
      ByteArrayOutputStream all = new ByteArrayOutputStream();
      keys.stream().limit(upTo.keys()).forEach(key -> all.writeBytes(key.bytes()));
      return new KeyReport(
          all.toByteArray(),
          partitions.stream().limit(upTo.partitions()).toList(),
          trail == null ? null : Arrays.copyOf(trail.elements(), upTo.trail()),
          numbered ? Arrays.copyOf(turns.elements(), upTo.keys()) : null);
    }
  }

  @Override
  public void close() {
    if (memory != null) {
      memory.close();
    }
  }
}
