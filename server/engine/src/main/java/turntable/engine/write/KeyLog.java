package turntable.engine.write;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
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

  private final List<KeyWatch> watches;
  private final List<Set<Encoded>> keys = new ArrayList<>(0);
  private final @Nullable RowMemory memory;
  private final int[] reported;
  private long bytes;

  KeyLog(List<KeyWatch> watches) {
    this.watches = watches;
    this.reported = new int[watches.size()];
    Arrays.fill(reported, Integer.MAX_VALUE);
    this.memory = watches.isEmpty() ? null : new RowMemory();
    watches.forEach(_ -> keys.add(new LinkedHashSet<>()));
  }

  boolean watches() {
    return !watches.isEmpty();
  }

  /** There is no row before an insert, and none after a delete. */
  public void note(@Nullable Row before, @Nullable Row after) {
    for (int i = 0; i < watches.size(); i++) {
      KeyWatch watch = watches.get(i);
      List<@Nullable Object> old = key(before, watch);
      List<@Nullable Object> now = key(after, watch);
      boolean matters =
          watch.referenced()
              ? before != null && !old.contains(null)
              : now.stream().anyMatch(Objects::nonNull);
      if (matters && !Arrays.equals(Values.encode(old), Values.encode(now))) {
        if (watch.referenced()) {
          now.addAll(0, old);
        }
        add(keys.get(i), Values.encode(now));
      }
    }
  }

  private static List<@Nullable Object> key(@Nullable Row row, KeyWatch watch) {
    List<@Nullable Object> key = new ArrayList<>();
    if (row != null) {
      watch.columns().forEach(column -> key.add(row.values()[column]));
    }
    return key;
  }

  private void add(Set<Encoded> seen, byte[] key) {
    if (seen.add(new Encoded(key))) {
      bytes += key.length;
      if (bytes > KeyWatch.MAX_BYTES) {
        throw KeyWatch.tooMany();
      }
      requireNonNull(memory).require(0, key.length + ENTRY_OVERHEAD_BYTES);
    }
  }

  /** Leaves the keys that are noted from now on out of the reports, until the next call. */
  public void reportOnlyThese() {
    Arrays.setAll(reported, watch -> keys.get(watch).size());
  }

  /** One report for each watch. */
  List<byte[]> reports() {
    return IntStream.range(0, keys.size()).mapToObj(this::report).toList();
  }

  private byte[] report(int watch) {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    keys.get(watch).stream().limit(reported[watch]).forEach(key -> all.writeBytes(key.bytes()));
    return all.toByteArray();
  }

  @Override
  public void close() {
    if (memory != null) {
      memory.close();
    }
  }
}
