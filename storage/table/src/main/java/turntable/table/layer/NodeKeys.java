package turntable.table.layer;

import java.util.Arrays;
import turntable.table.format.KeyOrder;

/**
 * The keys of one node of a {@link RowTree}, in order. A key that is one long, as most are, is kept
 * without a box.
 */
sealed interface NodeKeys {
  static NodeKeys of(Object[] key) {
    return key.length == 1 && key[0] instanceof Long number
        ? new Numbers(new long[] {number})
        : new General(new Object[][] {key});
  }

  int size();

  Object[] get(int index);

  /** Compares the key at an index with another, or with a prefix of one. */
  int compare(int index, Object[] key, KeyOrder order);

  NodeKeys insert(int index, Object[] key);

  NodeKeys part(int start, int end);

  record Numbers(long[] keys) implements NodeKeys {
    @Override
    public int size() {
      return keys.length;
    }

    @Override
    public Object[] get(int index) {
      return new Object[] {keys[index]};
    }

    @Override
    public int compare(int index, Object[] key, KeyOrder order) {
      return key.length == 0 ? 0 : Long.compare(keys[index], (Long) key[0]);
    }

    @Override
    public NodeKeys insert(int index, Object[] key) {
      long[] longer = Arrays.copyOf(keys, keys.length + 1);
      System.arraycopy(keys, index, longer, index + 1, keys.length - index);
      longer[index] = (Long) key[0];
      return new Numbers(longer);
    }

    @Override
    public NodeKeys part(int start, int end) {
      return new Numbers(Arrays.copyOfRange(keys, start, end));
    }
  }

  record General(Object[][] keys) implements NodeKeys {
    @Override
    public int size() {
      return keys.length;
    }

    @Override
    public Object[] get(int index) {
      return keys[index];
    }

    @Override
    public int compare(int index, Object[] key, KeyOrder order) {
      return order.compare(keys[index], key);
    }

    @Override
    public NodeKeys insert(int index, Object[] key) {
      return new General(RowTree.inserted(keys, index, key));
    }

    @Override
    public NodeKeys part(int start, int end) {
      return new General(Arrays.copyOfRange(keys, start, end));
    }
  }
}
