package turntable.control.subscription;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import turntable.sql.SqlState;

/**
 * Decides whether tables whose stamps have changed can be followed on, or need a new copy. Equal
 * rows prove that a table can. One that is meant to differ goes on only if each change of its
 * publications, its names and its files is known to be harmless.
 *
 * @param truncated the ids of the tables that the source has truncated since the last comparison
 */
record Doubts(
    Servers servers, Sql target, Progress progress, SentWrites sent, Set<Long> truncated) {
  /** This cluster must stand at the snapshot. A table that gets no verdict stays in doubt. */
  void settle(List<Published> doubted, Snapshot snapshot, String started, long horizon)
      throws SQLException {
    Map<String, Comparison.Verdict> verdicts =
        Comparison.of(servers, doubted.stream().map(Published::name).toList(), snapshot);
    Map<String, Boolean> sound = new ConcurrentHashMap<>();
    List<Published> meantToDiffer = new ArrayList<>();
    for (Published table : doubted) {
      Comparison.Verdict verdict = verdicts.get(table.name());
      if (verdict == null) {
        continue;
      }
      if (!verdict.same()
          && !progress.suspects(table)
          && (table.sends().explain(verdict) || triggersExplain(table, verdict))) {
        meantToDiffer.add(table);
      } else {
        sound.put(table.name(), verdict.same());
      }
    }
    servers.forEach(meantToDiffer, snapshot, (source, table) -> trace(source, table, sound));
    for (Published table : doubted) {
      Comparison.Verdict verdict = verdicts.get(table.name());
      Boolean agrees = sound.get(table.name());
      if (verdict == null || agrees == null) {
        continue;
      }
      if (agrees) {
        target.atomically(() -> {
          progress.noteAgreement(target, table, started);
          progress.noteHorizon(target, table, horizon);
        });
      } else {
        requireNoSecondFiring(table, verdict);
        progress.giveUp(target, table.id());
      }
    }
  }

  private void trace(Sql source, Published published, Map<String, Boolean> sound)
      throws SQLException {
    Table table = Table.atSnapshot(source, published.name());
    if (table != null) {
      ColumnChanges columns;
      synchronized (target) {
        columns = ColumnChanges.of(source, target, progress, published);
      }
      RowOrigins origins =
          new RowOrigins(
              new Source(source, servers.subscription),
              table,
              columns.copy().outline().storage(),
              progress.horizonOf(published),
              sent.of(published.id()));
      sound.put(published.name(), columns.renamesAreHarmless() && origins.wereAllSent());
    }
  }

  /**
   * Triggers may change rows, or send them all elsewhere. A new copy would fire them twice for each
   * row, so neither a truncation nor an empty table is reason enough for one.
   */
  private boolean triggersExplain(Published table, Comparison.Verdict verdict) throws SQLException {
    return (truncated.contains(table.id()) || verdict.rows() == 0)
        && Table.interceptsRows(target, table.name());
  }

  /** An empty table would be copied at once, but a trigger may have emptied it. */
  private void requireNoSecondFiring(Published table, Comparison.Verdict verdict)
      throws SQLException {
    if (verdict.rows() == 0 && Table.firesTriggers(target, table.name())) {
      throw Sql.refusal(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s lacks the source's rows, and a new copy could fire its triggers twice; disable them until it is copied",
          table.name());
    }
  }
}
