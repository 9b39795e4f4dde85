package turntable.table.cache;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.blob.ForeignStore;

/**
 * Keeps the bytes of a distant store's files, still compressed, in blocks. A local file needs none
 * of this, since the system caches it.
 */
record CachedStore(ForeignStore store, SharedCache cache) implements ForeignStore {
  /** A read fetches up to two of these more than it needs, which takes about a millisecond. */
  static final int BLOCK_BYTES = 64 << 10;

  private static final int PLACE_BYTES = 4;

  private record Key(Entry file) {}

  private record Blocks(AtomicReferenceArray<SharedCache.@Nullable Handle<byte[]>> places)
      implements Weighed {
    SharedCache.Handle<byte[]> place(int block) {
      return requireNonNull(
          places.updateAndGet(block, known -> known == null ? new SharedCache.Handle<>() : known));
    }

    @Override
    public long weight() {
      return (long) PLACE_BYTES * places.length();
    }
  }

  @Override
  public void read(Entry file, long position, byte[] into, int start, int length) {
    if (length == 0 || position + length > file.size()) {
      store.read(file, position, into, start, length);
      return;
    }
    int count = Math.toIntExact(Math.ceilDiv(file.size(), BLOCK_BYTES));
    Blocks blocks =
        cache.get(new Key(file), Blocks.class, () -> new Blocks(new AtomicReferenceArray<>(count)));
    int first = (int) (position / BLOCK_BYTES);
    byte[] @Nullable [] found =
        new byte[(int) ((position + length - 1) / BLOCK_BYTES) - first + 1][];
    Arrays.setAll(found, i -> blocks.place(first + i).use());
    fetchMissing(file, blocks, first, found);
    for (int i = 0, done = 0; done < length; i++) {
      int from = i == 0 ? (int) (position % BLOCK_BYTES) : 0;
      int size = Math.min(length - done, BLOCK_BYTES - from);
      System.arraycopy(requireNonNull(found[i]), from, into, start + done, size);
      done += size;
    }
  }

  /** In one request, from the first that is missing to the last. */
  private void fetchMissing(Entry file, Blocks blocks, int first, byte[] @Nullable [] found) {
    List<byte @Nullable []> all = Arrays.asList(found);
    int low = all.indexOf(null);
    int high = all.lastIndexOf(null);
    if (low < 0) {
      return;
    }
    long from = (long) (first + low) * BLOCK_BYTES;
    byte[] bytes = new byte[(int) Math.min((high - low + 1L) * BLOCK_BYTES, file.size() - from)];
    store.read(file, from, bytes, 0, bytes.length);
    for (int i = low, at = 0; i <= high; i++, at += BLOCK_BYTES) {
      byte[] block = Arrays.copyOfRange(bytes, at, Math.min(bytes.length, at + BLOCK_BYTES));
      cache.fill(blocks.place(first + i), block, block.length);
      found[i] = block;
    }
  }

  @Override
  public Entry stat(String location) {
    return store.stat(location);
  }

  @Override
  public void requireUnchanged(Entry file) {
    store.requireUnchanged(file);
  }

  @Override
  public List<Dated> list(String folder, Predicate<Dated> wanted) {
    return store.list(folder, wanted);
  }

  @Override
  public boolean isRemote() {
    return true;
  }
}
