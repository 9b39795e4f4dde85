package turntable.control.subscription;

import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import turntable.sql.SqlState;

/**
 * Takes over from the source, once both sides are shown to agree. Rows are compared before the
 * writers' pause. In the pause, only a table whose stamp or definition has changed is read again.
 */
final class Cutover {
  private static final Duration PATIENCE_IN_PAUSE = Duration.ofSeconds(8);

  /** While this stays the same, the source sends all that happens to the table's rows. */
  private record Shape(Published published, Table definition) {}

  private final Command command;
  private final Servers servers;
  private final Source source;
  private final Sql target;
  private final ViewCopies views;
  private final boolean freezes;
  private final boolean compares;
  private final Set<Shape> agreed = new HashSet<>();

  Cutover(Command command, boolean freezes, boolean compares) throws SQLException {
    this.command = command;
    this.freezes = freezes;
    this.compares = compares;
    servers = command.servers;
    source = new Source(servers.holding(servers.source()), servers.subscription);
    target = servers.target();
    views = new ViewCopies(source, target);
  }

  /** Returns the number of sequences, and for how many milliseconds neither side took writes. */
  List<List<String>> run() throws SQLException {
    Freeze freeze = new Freeze(source);
    // All is done once before the pause, so that it is short and nothing fails in it.
    List<Shape> shapes = requireReady();
    if (freezes) {
      Freeze.requireEventTriggers(source.sql());
    }
    catchUpAndCompare(shapes, false);
    Sequences.pair(source.sql(), target).requireAllInRange();
    command.requireWanted();
    long start = System.nanoTime();
    try {
      if (freezes) {
        servers.snapshotPatience = PATIENCE_IN_PAUSE;
        freeze.impose(source.sql());
      }
      Sequences paired = Sequences.pair(source.sql(), target);
      Map<String, Sequences.State> frozen = freezes ? paired.states() : Map.of();
      catchUpAndCompare(shapes, true);
      if (freezes) {
        paired.requireUnmoved(frozen);
      }
      int sequences = paired.copy();
      command.resolveToFinish();
      long millis = Duration.ofNanos(System.nanoTime() - start).toMillis();
      return List.of(List.of(String.valueOf(sequences), String.valueOf(millis)));
    } catch (SQLException | RuntimeException e) {
      servers.close();
      if (freezes) {
        command.insist(
            "the cutover failed, and the source may still be read-only",
            fresh -> freeze.lift(fresh.source()));
        command.insist(
            "the cutover failed, and the source is writable, but still has the schema turntable_cutover",
            fresh -> freeze.removeTriggers(fresh.source()));
      }
      throw e;
    }
  }

  /** Refuses to leave behind anything that clients would miss, rows apart. */
  private List<Shape> requireReady() throws SQLException {
    List<Published> published = source.copiedTables(target);
    List<Table> tables = source.tablesFitting(target, published);
    if (freezes) {
      Freeze.requirePossible(source, published);
      Sequences.pair(source.sql(), target).requireAllPaired();
      if (!source.sql().texts("SELECT 1 FROM pg_largeobject_metadata LIMIT 1").isEmpty()) {
        throw Sql.refusal(
            SqlState.FEATURE_NOT_SUPPORTED,
            "the source has large objects, which are not supported; move them to bytea columns");
      }
    }
    if (!compares) {
      views.requireAllFilled();
    }
    return IntStream.range(0, tables.size())
        .mapToObj(i -> new Shape(published.get(i), tables.get(i)))
        .toList();
  }

  /** The first time the shapes are older than the snapshot, and the last time they are newer. */
  private void catchUpAndCompare(List<Shape> earlier, boolean last) throws SQLException {
    try (Snapshot snapshot = Follower.catchUp(servers)) {
      List<Shape> shapes = last ? requireReady() : earlier;
      if (!compares) {
        return;
      }
      Set<String> names =
          Comparison.tablesFor(source, target, shapes.stream().map(Shape::published).toList());
      shapes.stream().filter(agreed::contains).forEach(s -> names.remove(s.published().name()));
      Map<String, Comparison.Verdict> verdicts =
          names.isEmpty() ? Map.of() : Comparison.of(servers, names, snapshot);
      for (String name : names) {
        Comparison.Verdict verdict = verdicts.get(name);
        if (verdict == null && last) {
          throw Table.changedMeanwhile(name);
        } else if (verdict != null && !verdict.same()) {
          throw Sql.refusal(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "the rows of %s differ: the source has %d, and there are %d here",
              name,
              verdict.sourceRows(),
              verdict.rows());
        }
      }
      shapes.stream()
          .filter(s -> s.published().complete() && verdicts.containsKey(s.published().name()))
          .forEach(agreed::add);
      views.bringUpToDate(freezes);
    }
  }
}
