package turntable.control.subscription;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import turntable.sql.SqlState;

/** For each of the source's sequences, those here that serve the same columns or have its name. */
record Sequences(Sql source, Sql target, Map<String, Set<String>> counterparts) {
  /** A sequence and a column that owns it or draws from it, or else the sequence's own name. */
  private record Use(String sequence, String by) {}

  record State(long value, boolean called, long start, boolean rises) {}

  /**
   * Has a row if a sequence here should take the source's state. An unused one is further on only
   * if it was given a start of its own.
   */
  private static final String TO_MOVE =
      """
       FROM %s s, (VALUES (?::int8, ?::bool, ?::int8)) v (theirs, called, their_start), pg_sequence WHERE seqrelid = ?::regclass
        AND CASE theirs WHEN last_value THEN called ELSE (theirs > last_value) = (seqincrement > 0)
          OR (NOT is_called AND last_value = seqstart AND seqstart IN (their_start, 1, -1)) END
      """;

  static Sequences pair(Sql source, Sql target) throws SQLException {
    Map<String, Set<String>> ours = new HashMap<>();
    for (Use use : uses(target)) {
      ours.computeIfAbsent(use.by(), _ -> new HashSet<>()).add(use.sequence());
    }
    Map<String, Set<String>> counterparts = new TreeMap<>();
    for (Use use : uses(source)) {
      counterparts
          .computeIfAbsent(use.sequence(), _ -> new HashSet<>())
          .addAll(ours.getOrDefault(use.by(), Set.of()));
    }
    return new Sequences(source, target, counterparts);
  }

  private static List<Use> uses(Sql server) throws SQLException {
    return server.query(
        row ->
            new Use(
                Sql.quote(row.getString(1), row.getString(2)),
                Sql.quote(row.getString(3), row.getString(4), row.getString(5))),
        """
        SELECT sn.nspname, s.relname, tn.nspname, t.relname, coalesce(attname, '')
        FROM (SELECT seqrelid, seqrelid, 0 FROM pg_sequence
            UNION SELECT objid, refobjid, refobjsubid FROM pg_depend
              WHERE classid = 'pg_class'::regclass AND refclassid = classid AND deptype IN ('a', 'i')
            UNION SELECT refobjid, adrelid, adnum FROM pg_depend JOIN pg_attrdef d ON d.oid = objid
              WHERE classid = 'pg_attrdef'::regclass AND refclassid = 'pg_class'::regclass) u (seq, rel, num)
          JOIN pg_class s ON s.oid = seq JOIN pg_namespace sn ON sn.oid = s.relnamespace
          JOIN pg_class t ON t.oid = rel JOIN pg_namespace tn ON tn.oid = t.relnamespace
          LEFT JOIN pg_attribute ON attrelid = rel AND attnum = num
        WHERE s.relkind = 'S' AND s.relpersistence <> 't'
        """);
  }

  /** Refuses to leave behind a sequence that the source's clients have drawn from. */
  void requireAllPaired() throws SQLException {
    for (Map.Entry<String, Set<String>> each : counterparts.entrySet()) {
      if (each.getValue().isEmpty()
          && !source.texts("SELECT 1 FROM " + each.getKey() + " WHERE is_called").isEmpty()) {
        throw Sql.refusal(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the source's sequence %s does not exist here; create it",
            each.getKey());
      }
    }
  }

  /** Refuses a state that {@link #copy} could not store, and changes nothing. */
  void requireAllInRange() throws SQLException {
    for (Map.Entry<String, Set<String>> each : counterparts.entrySet()) {
      for (String ours : each.getValue()) {
        State theirs = stateOf(each.getKey());
        String opposed =
            "SELECT 1 FROM pg_sequence WHERE seqrelid = ?::regclass AND (seqincrement > 0) <> ?::bool";
        if (!target.texts(opposed, ours, theirs.rises()).isEmpty()) {
          throw Sql.refusal(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "sequence %s counts in the other direction on the source; alter it here",
              ours);
        }
        String outside =
            "SELECT 1" + TO_MOVE.formatted(ours) + " AND theirs NOT BETWEEN seqmin AND seqmax";
        if (!target
            .texts(outside, theirs.value(), theirs.called(), theirs.start(), ours)
            .isEmpty()) {
          throw Sql.refusal(
              SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
              "the source's value %d is out of bounds for sequence %s",
              theirs.value(),
              ours);
        }
      }
    }
  }

  /** By the names on the source. */
  Map<String, State> states() throws SQLException {
    Map<String, State> states = new TreeMap<>();
    for (String theirs : counterparts.keySet()) {
      states.put(theirs, stateOf(theirs));
    }
    return states;
  }

  /** No trigger can guard a sequence, so a client that still draws would go on doing so. */
  void requireUnmoved(Map<String, State> frozen) throws SQLException {
    for (Map.Entry<String, State> now : states().entrySet()) {
      if (!now.getValue().equals(frozen.get(now.getKey()))) {
        throw Freeze.couldLoseWrites("clients still draw from sequence " + now.getKey());
      }
    }
  }

  private State stateOf(String theirs) throws SQLException {
    return source
        .query(
            row -> new State(row.getLong(1), row.getBoolean(2), row.getLong(3), row.getBoolean(4)),
            "SELECT last_value, is_called, seqstart, seqincrement > 0 FROM "
                + theirs
                + " s JOIN pg_sequence ON seqrelid = s.tableoid")
        .getFirst();
  }

  /**
   * Gives the sequences here the source's states, and returns how many. One that is further on
   * stays so, since it has given out its values.
   */
  int copy() throws SQLException {
    Set<String> copied = new HashSet<>();
    for (Map.Entry<String, Set<String>> each : counterparts.entrySet()) {
      for (String ours : each.getValue()) {
        State theirs = stateOf(each.getKey());
        target.run(
            "SELECT setval(seqrelid::regclass, theirs, called)" + TO_MOVE.formatted(ours),
            theirs.value(),
            theirs.called(),
            theirs.start(),
            ours);
        copied.add(ours);
      }
    }
    return copied.size();
  }
}
