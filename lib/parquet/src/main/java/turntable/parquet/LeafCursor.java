package turntable.parquet;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import turntable.parquet.page.Damage;
import turntable.parquet.page.Hybrid;
import turntable.parquet.page.ValueDecoder;

/** Steps through one leaf of a nested column, an entry at a time. */
final class LeafCursor {
  private static final int ENTRIES_AT_ONCE = 256;

  private final Pages pages;
  private final FileColumn leaf;
  private final Decoding decoding;
  private final Host host;
  private final long[] repetitions = new long[ENTRIES_AT_ONCE];
  private final long[] definitions = new long[ENTRIES_AT_ONCE];
  private final long[] stored = new long[ENTRIES_AT_ONCE];
  private byte[] bytes = ValueDecoder.NO_BYTES;
  private @Nullable Dictionary dictionary;
  private long read;
  private int held;
  private int entry;
  private int value;

  LeafCursor(Pages pages, FileColumn leaf, Decoding decoding, Host host) {
    this.pages = pages;
    this.leaf = leaf;
    this.decoding = decoding;
    this.host = host;
    host.reserve(3L * Long.BYTES * ENTRIES_AT_ONCE);
  }

  boolean isAtEnd() {
    return entry == held && read == pages.entries();
  }

  /** The depth of the list that this entry continues; 0 if it starts a row, or at the end. */
  long repetition() {
    return isAtEnd() ? 0 : repetitions[current()];
  }

  long definition() {
    return definitions[current()];
  }

  /** Takes the entry, whose level says that it has a value. */
  Object take() {
    long taken = stored[value];
    pass();
    return dictionary == null ? decoding.value(taken, bytes) : dictionary.value(taken);
  }

  /** Moves past all the entries of a value that lies in {@code depth} lists. */
  void skip(int depth) {
    do {
      pass();
    } while (repetition() > depth);
  }

  private void pass() {
    boolean hasValue = definition() == leaf.defined();
    value += hasValue ? 1 : 0;
    entry++;
  }

  private int current() {
    if (entry == held) {
      refill();
    }
    return entry;
  }

  private void refill() {
    if (isAtEnd()) {
      throw Damage.of("a nested column has too few values");
    }
    host.checkCancelled();
    held = Math.min(pages.seek(read), ENTRIES_AT_ONCE);
    DataPage page = pages.open();
    readLevels(page.repetitions(), repetitions);
    readLevels(page.definitions(), definitions);
    int values = 0;
    for (int i = 0; i < held; i++) {
      if (definitions[i] > leaf.defined() || repetitions[i] > leaf.depth()) {
        throw Damage.of("a level is higher than its column is deep");
      }
      values += definitions[i] == leaf.defined() ? 1 : 0;
    }
    page.readValues(held, stored, values);
    bytes = page.bytes();
    dictionary = page.dictionary();
    read += held;
    entry = 0;
    value = 0;
  }

  private void readLevels(@Nullable Hybrid levels, long[] into) {
    if (levels == null) {
      Arrays.fill(into, 0);
    } else {
      levels.read(into, held);
    }
  }
}
