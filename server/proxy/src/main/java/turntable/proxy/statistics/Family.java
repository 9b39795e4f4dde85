package turntable.proxy.statistics;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.schema.Relation;

/** One role's statements that differ only in the names of similar tables. */
final class Family {
  /** With one table for each customer, a line for each would crowd out all other statements. */
  private static final int MAX_LINES = 8;

  record Key(long role, long database, boolean bySubscription, long shape) {}

  final Key key;

  private volatile List<Line> lines = List.of();

  /** The counts from before it grew too large. From then on one line takes all runs. */
  private volatile @Nullable Usage earlier;

  private volatile boolean forgotten;

  Family(Key key) {
    this.key = key;
  }

  static long shapeOf(Statement statement) {
    StringBuilder shape = new StringBuilder(statement.masked().withoutTables());
    for (Relation relation : statement.bound().relations()) {
      relation.definition().columns().forEach(column -> shape.append(',').append(column.name()));
    }
    return shape.chars().asLongStream().reduce(0, (hash, c) -> HashCommon.mix(hash + c));
  }

  boolean serves(long role, long database, boolean bySubscription) {
    return key.role() == role
        && key.database() == database
        && key.bySubscription() == bySubscription
        && !forgotten;
  }

  void forget() {
    forgotten = true;
    // A cached plan may hold on to this for long.
    lines = List.of();
  }

  /** Null if it needs a new line. */
  @Nullable Line find(List<Relation> slots) {
    List<Line> known = lines;
    if (earlier != null && !known.isEmpty()) {
      return known.getLast();
    }
    long tables = tablesOf(slots);
    for (int i = 0; i < known.size(); i++) {
      if (known.get(i).tables == tables) {
        return known.get(i);
      }
    }
    return null;
  }

  synchronized Line add(Statement statement) {
    Line line = find(statement.bound().relations());
    if (line == null) {
      line = new Line(tablesOf(statement.bound().relations()), statement.masked().text());
      if (lines.size() < MAX_LINES) {
        lines = Stream.concat(lines.stream(), Stream.of(line)).toList();
      } else {
        foldInto(line);
      }
    }
    return line;
  }

  private void foldInto(Line shared) {
    lines.forEach(line -> line.passOnTo(shared));
    earlier = lines.stream().map(line -> line.read(key, true)).reduce(Usage::plus).orElse(null);
    lines = List.of(shared);
  }

  int size() {
    return lines.size();
  }

  /** By name, so that a table which is made anew keeps its line. */
  private static long tablesOf(List<Relation> slots) {
    long hash = 0;
    for (Relation relation : slots) {
      hash = HashCommon.mix(hash + relation.schema().hashCode());
      hash = HashCommon.mix(hash + relation.name().hashCode());
    }
    return hash;
  }

  synchronized Stream<Usage> read() {
    Usage folded = earlier;
    return Stream.concat(
        Stream.ofNullable(folded), lines.stream().map(line -> line.read(key, folded != null)));
  }
}
