package turntable.table.index;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable sorted set of entries: a treap, whose versions share all but one path. */
record EntryTree(@Nullable Node root) implements Entries {
  static final EntryTree EMPTY = new EntryTree(null);

  /**
   * No node has a higher priority than its parent. Priorities are random, which keeps it shallow.
   */
  record Node(byte[] entry, int priority, @Nullable Node left, @Nullable Node right, int size) {
    Node over(@Nullable Node lower, @Nullable Node higher) {
      return new Node(entry, priority, lower, higher, 1 + sizeOf(lower) + sizeOf(higher));
    }
  }

  private static int sizeOf(@Nullable Node node) {
    return node == null ? 0 : node.size;
  }

  /** The entry must not be in it. */
  EntryTree with(byte[] entry) {
    return new EntryTree(
        add(root, new Node(entry, ThreadLocalRandom.current().nextInt(), null, null, 1)));
  }

  EntryTree without(byte[] entry) {
    return new EntryTree(remove(root, entry));
  }

  private static Node add(@Nullable Node node, Node leaf) {
    if (node == null) {
      return leaf;
    }
    if (Arrays.compareUnsigned(leaf.entry, node.entry) < 0) {
      Node lower = add(node.left, leaf);
      return lower.priority > node.priority
          ? lower.over(lower.left, node.over(lower.right, node.right))
          : node.over(lower, node.right);
    }
    Node higher = add(node.right, leaf);
    return higher.priority > node.priority
        ? higher.over(node.over(node.left, higher.left), higher.right)
        : node.over(node.left, higher);
  }

  private static @Nullable Node remove(@Nullable Node node, byte[] entry) {
    if (node == null) {
      return null;
    }
    int side = Arrays.compareUnsigned(entry, node.entry);
    return side == 0
        ? join(node.left, node.right)
        : side < 0
            ? node.over(remove(node.left, entry), node.right)
            : node.over(node.left, remove(node.right, entry));
  }

  private static @Nullable Node join(@Nullable Node lower, @Nullable Node higher) {
    if (lower == null || higher == null) {
      return lower == null ? higher : lower;
    }
    return lower.priority > higher.priority
        ? lower.over(lower.left, join(lower.right, higher))
        : higher.over(join(lower, higher.left), higher.right);
  }

  @Override
  public long count(EntryRange range) {
    return (long) rank(range.high()) - rank(range.low());
  }

  private int rank(byte[] key) {
    int below = 0;
    for (Node node = root; node != null; ) {
      boolean passed = Arrays.compareUnsigned(node.entry, key) < 0;
      below += passed ? sizeOf(node.left) + 1 : 0;
      node = passed ? node.right : node.left;
    }
    return below;
  }

  @Override
  public EntryCursor read(EntryRange range, boolean backward) {
    int start = rank(range.low());
    int end = rank(range.high());
    return EntryCursor.of(
        IntStream.range(start, end)
            .mapToObj(place -> at(backward ? start + end - 1 - place : place))
            .iterator());
  }

  private byte[] at(int place) {
    Node node = requireNonNull(root);
    for (int rest = place; rest != sizeOf(node.left); ) {
      boolean passed = rest > sizeOf(node.left);
      rest -= passed ? sizeOf(node.left) + 1 : 0;
      node = requireNonNull(passed ? node.right : node.left);
    }
    return node.entry;
  }
}
