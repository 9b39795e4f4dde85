package turntable.control.subscription;

import static java.util.stream.Collectors.joining;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;

/** Gives this cluster's sequences the states of their namesakes on the source. */
final class SequenceCopy {
  /** Each takes one of the source's locks, of which it has 64 for each connection by default. */
  private static final int READ_AT_ONCE = 50;

  private record State(String name, long lastValue, boolean called) {}

  private final Sql source;
  private final Sql target;
  private Set<State> copied = Set.of();

  SequenceCopy(Sql source, Sql target) {
    this.source = source;
    this.target = target;
  }

  /**
   * Returns how many both sides have. Each write is a commit, so a later run skips those that have
   * not moved.
   */
  int run() throws SQLException {
    List<String> shared = namesOn(source);
    shared.retainAll(new HashSet<>(namesOn(target)));
    Set<State> states = new HashSet<>();
    for (List<String> some : shared.stream().gather(Gatherers.windowFixed(READ_AT_ONCE)).toList()) {
      states.addAll(read(some));
    }
    for (State state : states) {
      if (!copied.contains(state)) {
        write(state);
      }
    }
    copied = states;
    return shared.size();
  }

  private static List<String> namesOn(Sql server) throws SQLException {
    return server.query(
        row -> Table.nameOf(row.getString(1), row.getString(2)),
        "SELECT schemaname, sequencename FROM pg_sequences");
  }

  private List<State> read(List<String> names) throws SQLException {
    return source.query(
        row -> new State(row.getString(1), row.getLong(2), row.getBoolean(3)),
        names.stream()
            .map(name -> "SELECT ?::text, last_value, is_called FROM " + name)
            .collect(joining(" UNION ALL ")),
        names.toArray());
  }

  /**
   * Only one that cycles may go back, since a frozen controller may get here after clients have
   * moved.
   */
  private void write(State state) throws SQLException {
    target.run(
        """
        SELECT setval(seqrelid::regclass, theirs, called)
        FROM %s, (VALUES (?::int8, ?::bool)) v (theirs, called), pg_sequence WHERE seqrelid = ?::regclass
          AND (seqcycle OR CASE theirs WHEN last_value THEN called ELSE (theirs > last_value) = (seqincrement > 0) END)
        """
            .formatted(state.name()),
        state.lastValue(),
        state.called(),
        state.name());
  }
}
