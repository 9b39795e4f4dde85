package turntable.kernel.join;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.Selection;
import turntable.kernel.hash.KeyTable;
import turntable.kernel.hash.LongDictionary;
import turntable.kernel.runtime.Gathering;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Lazy;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.scan.Scan;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;

/**
 * A join whose build side can seek by the keys. It fetches the rows for each probe batch, until
 * that has cost as much as reading the side whole. It decides as it runs, because one plan serves
 * tables of every size.
 *
 * @param unique whether the build side has at most one row for each key, in which case the probe
 *     side keeps its order
 * @param slot the source that the build side reads
 * @param scannedShare how much of that source it reads when it does not seek
 * @param expectedProbes the planner's guess at how many seeks it would save to read the side whole
 *     at the start
 * @param readsAhead whether it may take several probe batches before it returns the first one's
 *     rows
 */
public record LookupJoin(
    JoinSpec spec,
    Operator probe,
    Operator build,
    boolean unique,
    int slot,
    double scannedShare,
    double expectedProbes,
    boolean readsAhead)
    implements Operator {
  /** The more keys are sought together, the more of them share a page. */
  public static final int MAX_SEEKS_AT_ONCE = 32_768;

  /**
   * Keys that lie this close together, on average, are fetched with those between them, which later
   * rows are likely to want.
   */
  private static final int FILLED_GAP = 4;

  @Override
  public Operator lending() {
    return new LookupJoin(
        spec, probe.lending(), build, unique, slot, scannedShare, expectedProbes, readsAhead);
  }

  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    Lookups lookups = new Lookups(run, HashJoin.buildHints(spec, hints));
    List<KeyHint> probeHints = HashJoin.probeHints(spec, hints);
    JoinTable table = lookups.wholeIfCheaperThan(expectedProbes);
    if (table != null) {
      return table.probeAll(HashJoin.openProbe(probe, table, run, probeHints, maxStreams), run);
    }
    return Operator.each(
        probe.open(run, probeHints, maxStreams), stream -> new Prober(lookups, run).join(stream));
  }

  /** The rows that were fetched for some keys. */
  private record Fetched(KeyTable keys, JoinTable table) {}

  /** Joins one stream. It gathers rows into larger batches only while they need seeks. */
  private final class Prober {
    private final Lookups lookups;
    private final Run run;
    private @Nullable Fetched last;

    Prober(Lookups lookups, Run run) {
      this.lookups = lookups;
      this.run = run;
    }

    RowStream join(RowStream probes) {
      Gathering gathering = new Gathering(probes, readsAhead ? MAX_SEEKS_AT_ONCE : 1);
      return probes.flatMap(rows -> {
        JoinTable table = tableFor(rows);
        return table != null
            ? table.probe(rows, run)
            : lookups.join(gathering.withMore(rows), fetched -> last = fetched);
      });
    }

    private @Nullable JoinTable tableFor(Rows rows) {
      JoinTable whole = lookups.wholeAfter(0);
      return whole != null
          ? whole
          : last != null && last.keys.containsAll(rows) ? last.table : null;
    }
  }

  private final class Lookups {
    private final Run run;
    private final List<KeyHint> hints;
    private final double wholeRows;
    private final AtomicLong seeks = new AtomicLong();
    private final Lazy<Optional<JoinTable>> whole = new Lazy<>(this::buildWhole);

    Lookups(Run run, List<KeyHint> hints) {
      this.run = run;
      this.hints = hints;
      this.wholeRows = (double) run.source(slot).estimatedRows() * scannedShare;
    }

    @Nullable JoinTable wholeIfCheaperThan(double seekCount) {
      return seekCount * Scan.SEEK_ROWS > wholeRows ? whole.get().orElse(null) : null;
    }

    /** Counts some seeks, and gives the whole side once they add up to its cost. */
    @Nullable JoinTable wholeAfter(long seekCount) {
      return wholeIfCheaperThan(
          (double) (seekCount == 0 ? seeks.get() : seeks.addAndGet(seekCount)));
    }

    RowStream join(Rows probes, Consumer<Fetched> remember) {
      KeyTable keys = new KeyTable(spec.keyTypes(), false);
      int[] _ = keys.ids(probes, true);
      long cost = keys.size();
      if (unique
          && spec.keyTypes().size() == 1
          && keys.column(0) instanceof LongDictionary longs
          && longs.span() < (double) FILLED_GAP * longs.size()
          && longs.size() < probes.size()) {
        longs.fillGaps();
        cost = Math.ceilDiv(keys.size(), Scan.SEEK_ROWS);
      }
      JoinTable table = wholeAfter(cost);
      if (table != null) {
        return table.probe(probes, run);
      }
      RowStream matches =
          RowStream.concat(build.open(run, spec.hints(keys, hints), 1))
              .map(rows -> Selection.whereFound(keys.ids(rows, false), true).of(rows));
      if (!unique) {
        return HashJoin.join(spec, run, RowStream.of(probes), List.of(matches), 0);
      }
      // These are about as many rows as the batch has. If they are wide, it is joined in parts.
      long room = run.resources().maxVectorBytes() / 4;
      List<Batch> batches = new ArrayList<>();
      long bytes = 0;
      for (Rows rows = matches.next(); rows != null; rows = matches.next()) {
        if (bytes <= room) {
          batches.add(rows.toBatch());
        }
        bytes += Batches.bytes(rows.toBatch());
      }
      if (bytes > room && keys.size() > 1) {
        int partRows = (int) Math.max(1, probes.size() * room / (2 * bytes));
        return RowStream.of(probes, partRows).flatMap(part -> join(part, remember));
      }
      table = JoinTable.of(spec, batches, run);
      remember.accept(new Fetched(keys, table));
      return table.probe(probes, run);
    }

    /** Empty if the side does not fit in memory, and then the look-ups go on. */
    private Optional<JoinTable> buildWhole() {
      return HashJoin.tableIfItFits(spec, run, build.split(run, hints));
    }
  }
}
