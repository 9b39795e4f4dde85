package turntable.kernel.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import turntable.kernel.hash.KeyShares;
import turntable.kernel.runtime.Parallel;
import turntable.kernel.runtime.Reservation;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;

/**
 * Merges and finishes many partial groups on several threads, each with a share of the keys. The
 * groups come in the order that one thread would give them.
 */
final class SharedMerge {
  /** With fewer, one thread is done before the keys are divided. */
  private static final int LEAST_GROUPS = 32_768;

  private static final int LEAST_PARTIALS = 3;

  /** Its share, its place in that, and its place in the answer. */
  private static final int BYTES_PER_GROUP = 4 * Integer.BYTES;

  /**
   * One partial result.
   *
   * @param members the groups of each share
   */
  private record Divided(Groups groups, Batch keys, int[] shareOf, int[][] members) {}

  /**
   * One share of the answer.
   *
   * @param firsts for each partial's members, whether no earlier partial has that group
   */
  private record Share(Groups groups, boolean[][] firsts) {}

  private final HashAggregate spec;
  private final Run run;
  private final int shares;
  private final Reservation memory;

  private SharedMerge(HashAggregate spec, Run run) {
    this.spec = spec;
    this.run = run;
    this.shares = run.resources().threads() + 1;
    this.memory = new Reservation(run);
  }

  /** Null if it would not pay, or lacks memory. The partials can then still be merged. */
  static @Nullable List<RowStream> of(
      HashAggregate spec, Run run, List<Groups> partials, int maxStreams) {
    if (partials.size() < LEAST_PARTIALS || !partials.stream().allMatch(Groups::areInMemory)) {
      return null;
    }
    long groups = partials.stream().mapToLong(Groups::size).sum();
    // The keys are copied, and later the results.
    long copies = partials.stream().mapToLong(Groups::bytesBesideTable).sum();
    SharedMerge merge = new SharedMerge(spec, run);
    return groups >= LEAST_GROUPS && merge.memory.tryHold(BYTES_PER_GROUP * groups + copies)
        ? merge.merge(partials, maxStreams)
        : null;
  }

  private @Nullable List<RowStream> merge(List<Groups> partials, int maxStreams) {
    partials.subList(1, partials.size()).forEach(Groups::dropTable);
    List<Batch> keys = Parallel.map(run, partials.size(), i -> partials.get(i).copyKeys());
    List<Groups> merged = new ArrayList<>();
    for (int share = 0; share < shares; share++) {
      merged.add(new Groups(spec, run, 0));
    }
    KeyShares division = KeyShares.among(shares, spec.keyTypes(), keys);
    List<Divided> divided =
        Parallel.map(run, partials.size(), i -> divide(partials.get(i), keys.get(i), division));
    List<Share> done =
        Parallel.map(run, shares, share -> gather(merged.get(share), share, divided)).stream()
            .flatMap(Optional::stream)
            .toList();
    if (done.size() < shares) {
      merged.forEach(Groups::clear);
      memory.release();
      return null;
    }
    int[] order = order(divided, done);
    partials.forEach(Groups::clear);
    Batch all =
        Batches.concat(
            Parallel.map(run, shares, share -> results(merged.get(share))).stream()
                .flatMap(List::stream)
                .toList());
    memory.holdAnyway(Batches.bytes(all) + (long) Integer.BYTES * order.length);
    return RowStream.afterAll(
        RowStream.divided(
            Math.ceilDiv(order.length, Batches.ROWS),
            maxStreams,
            batch -> {
              int[] rows = batchOf(order, batch * Batches.ROWS);
              return Rows.of(all).pick(rows, rows.length);
            }),
        memory::release);
  }

  private Divided divide(Groups groups, Batch keys, KeyShares division) {
    int[] shareOf = division.of(keys);
    int[] sizes = new int[shares];
    for (int share : shareOf) {
      sizes[share]++;
    }
    int[][] members = Arrays.stream(sizes).mapToObj(int[]::new).toArray(int[][]::new);
    for (int group = shareOf.length - 1; group >= 0; group--) {
      members[shareOf[group]][--sizes[shareOf[group]]] = group;
    }
    return new Divided(groups, keys, shareOf, members);
  }

  /** Empty if the share does not fit. */
  private Optional<Share> gather(Groups merged, int share, List<Divided> partials) {
    boolean[][] firsts = new boolean[partials.size()][];
    for (int i = 0; i < firsts.length; i++) {
      Divided partial = partials.get(i);
      int[] members = partial.members[share];
      int known = merged.size();
      firsts[i] = new boolean[members.length];
      for (int start = 0; start < members.length; start += Batches.ROWS) {
        run.environment().checkCancelled();
        int[] some = batchOf(members, start);
        int[] ids =
            merged.tryCopy(partial.groups, some, Rows.of(partial.keys).pick(some, some.length));
        if (ids == null) {
          return Optional.empty();
        }
        for (int row = 0; row < ids.length; row++) {
          firsts[i][start + row] = ids[row] >= known;
        }
      }
    }
    return Optional.of(new Share(merged, firsts));
  }

  /** By first appearance, each group's place among all the shares' results. */
  private int[] order(List<Divided> partials, List<Share> done) {
    int[] next = new int[shares + 1];
    for (int share = 0; share < shares; share++) {
      next[share + 1] = next[share] + done.get(share).groups.size();
    }
    IntArrayList order = new IntArrayList(next[shares]);
    for (int i = 0; i < partials.size(); i++) {
      int[] seen = new int[shares];
      for (int share : partials.get(i).shareOf) {
        if (done.get(share).firsts[i][seen[share]++]) {
          order.add(next[share]++);
        }
      }
    }
    return order.toIntArray();
  }

  private static List<Batch> results(Groups groups) {
    List<Batch> batches = new ArrayList<>();
    groups.finish().forEach(rows -> batches.add(rows.toBatch()));
    groups.clear();
    return batches;
  }

  private static int[] batchOf(int[] all, int start) {
    return Arrays.copyOfRange(all, start, Math.min(all.length, start + Batches.ROWS));
  }
}
