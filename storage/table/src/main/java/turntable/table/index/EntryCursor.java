package turntable.table.index;

import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Entries in order, or in the opposite order, each once. */
interface EntryCursor {
  /** Null at the end. */
  byte @Nullable [] next();

  static EntryCursor of(Iterator<byte[]> entries) {
    return () -> entries.hasNext() ? entries.next() : null;
  }

  static EntryCursor merge(List<EntryCursor> cursors, boolean backward) {
    return cursors.size() == 1 ? cursors.getFirst() : new Merged(cursors, backward);
  }

  /** Several cursors as one. */
  final class Merged implements EntryCursor {
    private static final class Head {
      private final EntryCursor rest;
      private byte[] entry;

      Head(byte[] entry, EntryCursor rest) {
        this.entry = entry;
        this.rest = rest;
      }
    }

    private final ObjectHeapPriorityQueue<Head> heads;

    private Merged(List<EntryCursor> cursors, boolean backward) {
      int sign = backward ? -1 : 1;
      heads =
          new ObjectHeapPriorityQueue<>(
              cursors.size(), (a, b) -> sign * Arrays.compareUnsigned(a.entry, b.entry));
      for (EntryCursor cursor : cursors) {
        byte[] first = cursor.next();
        if (first != null) {
          heads.enqueue(new Head(first, cursor));
        }
      }
    }

    @Override
    public byte @Nullable [] next() {
      byte[] entry = heads.isEmpty() ? null : heads.first().entry;
      while (!heads.isEmpty() && Arrays.equals(heads.first().entry, entry)) {
        byte[] following = heads.first().rest.next();
        if (following == null) {
          heads.dequeue();
        } else {
          heads.first().entry = following;
          heads.changed();
        }
      }
      return entry;
    }
  }
}
