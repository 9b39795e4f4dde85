package turntable.table.layer;

import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.table.format.KeyOrder;
import turntable.table.read.KeyRange;

/**
 * An immutable B+tree from keys to encoded rows. A put copies one path, so versions share the rest.
 */
public final class RowTree {
  private static final int MAX_ENTRIES = 32;
  private static final int BYTES_PER_ENTRY = 80;

  /** A leaf holds rows. An inner node holds nodes, and its first key is never consulted. */
  static final class Node {
    private final NodeKeys keys;
    private final Object[] entries;
    private final boolean leaf;

    /** Only {@link DecodedLeaves} uses it. */
    volatile DecodedLeaves.@Nullable Columns decoded;

    Node(NodeKeys keys, Object[] entries, boolean leaf) {
      this.keys = keys;
      this.entries = entries;
      this.leaf = leaf;
    }

    int size() {
      return entries.length;
    }

    byte[] row(int index) {
      return (byte[]) entries[index];
    }

    Object[] key(int index) {
      return keys.get(index);
    }

    int height() {
      return leaf ? 0 : 1 + child(0).height();
    }

    Node child(int index) {
      return (Node) entries[index];
    }

    /** The place of a key in a leaf, or the complement of where it belongs. */
    int search(KeyOrder order, Object[] key) {
      int index = KeyOrder.countWhile(0, entries.length, i -> keys.compare(i, key, order) < 0);
      return index < entries.length && keys.compare(index, key, order) == 0 ? index : ~index;
    }

    int childFor(KeyOrder order, Object[] key) {
      return KeyOrder.countWhile(1, entries.length, i -> keys.compare(i, key, order) <= 0) - 1;
    }

    /** The first key from {@code start} on that is not below a range. */
    int firstIn(KeyRange range, int start) {
      return KeyOrder.countWhile(
          start, entries.length, i -> range.isBelow(keys.compare(i, range.low(), range.order())));
    }

    boolean isAbove(KeyRange range, int index) {
      return range.isAbove(keys.compare(index, range.high(), range.order()));
    }

    Node replace(int index, Object entry) {
      Object[] copy = entries.clone();
      copy[index] = entry;
      return new Node(keys, copy, leaf);
    }

    Node insert(int index, Object[] key, Object entry) {
      return new Node(
          entries.length == 0 ? NodeKeys.of(key) : keys.insert(index, key),
          inserted(entries, index, entry),
          leaf);
    }

    Node part(int start, int end) {
      return new Node(keys.part(start, end), Arrays.copyOfRange(entries, start, end), leaf);
    }

    Node splitChild(int index) {
      Node full = child(index);
      Node right = full.part(MAX_ENTRIES / 2, full.entries.length);
      return replace(index, full.part(0, MAX_ENTRIES / 2))
          .insert(index + 1, right.keys.get(0), right);
    }
  }

  private final Node root;
  private final int size;
  private final long bytes;
  private final DecodedLeaves decoded;

  public RowTree() {
    this(
        new Node(new NodeKeys.General(new Object[0][]), new Object[0], true),
        0,
        0,
        new DecodedLeaves());
  }

  private RowTree(Node root, int size, long bytes, DecodedLeaves decoded) {
    this.decoded = decoded;
    this.root = root;
    this.size = size;
    this.bytes = bytes;
  }

  int size() {
    return size;
  }

  public long bytes() {
    return bytes;
  }

  DecodedLeaves decoded() {
    return decoded;
  }

  /** About how much heap the rows take as they are stored. */
  long weight() {
    return bytes + (long) BYTES_PER_ENTRY * size;
  }

  byte @Nullable [] get(KeyOrder order, Object[] key) {
    Node node = root;
    while (!node.leaf) {
      node = node.child(node.childFor(order, key));
    }
    int index = node.search(order, key);
    return index < 0 ? null : (byte[]) node.entries[index];
  }

  RowTree put(KeyOrder order, Object[] key, byte[] row) {
    byte[] replaced = get(order, key);
    Node top = put(root, order, key, row);
    if (top.entries.length > MAX_ENTRIES) {
      top = new Node(top.keys.part(0, 1), new Object[] {top}, false).splitChild(0);
    }
    return replaced == null
        ? new RowTree(top, size + 1, bytes + row.length, decoded)
        : new RowTree(top, size, bytes + row.length - replaced.length, decoded);
  }

  private Node put(Node node, KeyOrder order, Object[] key, byte[] row) {
    if (node.leaf) {
      decoded.retire(node);
      int index = node.search(order, key);
      return index < 0 ? node.insert(~index, key, row) : node.replace(index, row);
    }
    int index = node.childFor(order, key);
    Node child = put(node.child(index), order, key, row);
    Node changed = node.replace(index, child);
    return child.entries.length > MAX_ENTRIES ? changed.splitChild(index) : changed;
  }

  /** The rows that each of two versions has and the other lacks. */
  public record Difference(List<byte[]> ours, List<byte[]> theirs) {}

  /** It passes over the nodes that the two share, so its time follows how much they differ. */
  public Difference from(RowTree other) {
    List<Object> ours = new ArrayList<>(List.of(root));
    List<Object> theirs = new ArrayList<>(List.of(other.root));
    int ourHeight = root.height();
    int theirHeight = other.root.height();
    for (int height = Math.max(ourHeight, theirHeight); height >= 0; height--) {
      ours = height <= ourHeight ? entriesOf(ours) : ours;
      theirs = height <= theirHeight ? entriesOf(theirs) : theirs;
      // Nodes and arrays are equal only to themselves.
      Set<Object> shared = new ObjectOpenHashSet<>(theirs);
      shared.retainAll(new ObjectOpenHashSet<>(ours));
      ours.removeIf(shared::contains);
      theirs.removeIf(shared::contains);
    }
    return new Difference(
        ours.stream().map(byte[].class::cast).toList(),
        theirs.stream().map(byte[].class::cast).toList());
  }

  private static List<Object> entriesOf(List<Object> nodes) {
    List<Object> entries = new ArrayList<>(MAX_ENTRIES);
    nodes.forEach(node -> Collections.addAll(entries, ((Node) node).entries));
    return entries;
  }

  /** Takes consecutive rows of a leaf, and says whether it wants more. */
  interface Visitor {
    boolean visit(Node leaf, int start, int end);
  }

  /** Adds the first rows of a range, up to a limit. */
  void collect(KeyRange range, int limit, List<byte[]> out) {
    visit(
        range,
        (leaf, start, end) -> {
          for (int i = start; i < end && out.size() < limit; i++) {
            out.add(leaf.row(i));
          }
          return out.size() < limit;
        });
  }

  /** Gives the rows of a range in their order. */
  void visit(KeyRange range, Visitor visitor) {
    boolean _ = visit(root, range, true, visitor);
  }

  /** Only the {@code first} node of each height may have keys below the range. */
  private static boolean visit(Node node, KeyRange range, boolean first, Visitor visitor) {
    int count = node.entries.length;
    if (node.leaf) {
      int start = first ? node.firstIn(range, 0) : 0;
      int end =
          start == count || !node.isAbove(range, count - 1)
              ? count
              : KeyOrder.countWhile(start, count, i -> !node.isAbove(range, i));
      return (start == end || visitor.visit(node, start, end)) && end == count;
    }
    int start = first ? node.firstIn(range, 1) - 1 : 0;
    for (int i = start; i < count; i++) {
      if (!visit(node.child(i), range, first && i == start, visitor)) {
        return false;
      }
    }
    return true;
  }

  static <T> T[] inserted(T[] array, int index, T element) {
    T[] longer = Arrays.copyOf(array, array.length + 1);
    System.arraycopy(array, index, longer, index + 1, array.length - index);
    longer[index] = element;
    return longer;
  }
}
