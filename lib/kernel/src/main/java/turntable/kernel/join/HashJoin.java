package turntable.kernel.join;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.Parallel;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.spill.Partitions;
import turntable.kernel.spill.Spool;

/**
 * Builds a table of one side, then reads the other, which is told the table's keys. Sides too large
 * for memory are joined a partition at a time.
 */
public record HashJoin(JoinSpec spec, Operator probe, Operator build) implements Operator {
  @Override
  public Operator lending() {
    return new HashJoin(spec, probe.lending(), build);
  }

  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    List<Spool> spools = spool(run, build.split(run, buildHints(spec, hints)));
    List<KeyHint> probeHints = probeHints(spec, hints);
    JoinTable table = JoinTable.tryBuild(spec, spools, run);
    if (table == null) {
      return List.of(
          spilled(spec, run, RowStream.concat(probe.open(run, probeHints, 1)), spools, 0));
    }
    return table.probeAll(openProbe(probe, table, run, probeHints, maxStreams), run);
  }

  static List<RowStream> openProbe(
      Operator probe, JoinTable table, Run run, List<KeyHint> hints, int maxStreams) {
    if (table.spec.mode().keepsUnmatchedProbes()) {
      return probe.open(run, hints, maxStreams);
    }
    return table.size == 0
        ? List.of(RowStream.EMPTY)
        : probe.open(run, table.spec.hints(table.keys, hints), maxStreams);
  }

  /**
   * Dropping rows by a hint may make an outer join pad others with NULLs, which the hint's reader
   * drops too.
   */
  static List<KeyHint> probeHints(JoinSpec spec, List<KeyHint> hints) {
    boolean returned = spec.mode().returnsPairs() || !spec.mode().tracksBuildRows();
    return returned
        ? KeyHint.through(hints, Rows.sequence(0, spec.probeTypes().size()))
        : List.of();
  }

  static List<KeyHint> buildHints(JoinSpec spec, List<KeyHint> hints) {
    if (!spec.mode().returnsPairs()) {
      return spec.mode().tracksBuildRows() ? hints : List.of();
    }
    int width = spec.probeTypes().size();
    return KeyHint.through(hints, Rows.sequence(-width, width + spec.buildTypes().size()));
  }

  static Optional<JoinTable> tableIfItFits(JoinSpec spec, Run run, List<RowStream> builds) {
    AtomicBoolean tooLarge = new AtomicBoolean();
    List<RowStream> untilTooLarge =
        Operator.each(builds, stream -> () -> tooLarge.get() ? null : stream.next());
    List<Spool> spools =
        Parallel.collect(
            run,
            untilTooLarge,
            () -> new Spool(run),
            (spool, rows) -> {
              spool.add(rows);
              if (spool.inMemory() == null) {
                tooLarge.set(true);
              }
            });
    JoinTable table = JoinTable.tryBuild(spec, spools, run);
    spools.forEach(Spool::discard);
    return Optional.ofNullable(table);
  }

  private static List<Spool> spool(Run run, List<RowStream> streams) {
    return Parallel.collect(run, streams, () -> new Spool(run), Spool::add);
  }

  /** Joins two streams, in memory if it can. */
  static RowStream join(
      JoinSpec spec, Run run, RowStream probes, List<RowStream> builds, int level) {
    List<Spool> spools = spool(run, builds);
    JoinTable table = JoinTable.tryBuild(spec, spools, run);
    return table == null
        ? spilled(spec, run, probes, spools, level)
        : table.probeAll(List.of(probes), run).getFirst();
  }

  private static RowStream spilled(
      JoinSpec spec, Run run, RowStream given, List<Spool> spools, int level) {
    RowStream probes = given.map(Rows::kept);
    if (spec.keyTypes().isEmpty() || level == Partitions.MAX_LEVEL) {
      return new BlockJoin(spec, run, probes, spools).rows();
    }
    Partitions buildParts =
        new Partitions(run, spec.keyTypes(), level).spreadingNulls(!spec.nullsMatch());
    for (Spool spool : spools) {
      spool.read().forEach(buildParts::add);
      spool.discard();
    }
    Partitions probeParts =
        new Partitions(run, spec.keyTypes(), level).spreadingNulls(!spec.nullsMatch());
    probes.forEach(probeParts::add);
    return RowStream.concat(
        IntStream.range(0, Partitions.COUNT)
            .mapToObj(i ->
                RowStream.deferred(() ->
                    join(spec, run, probeParts.drain(i), List.of(buildParts.drain(i)), level + 1)))
            .toList());
  }
}
