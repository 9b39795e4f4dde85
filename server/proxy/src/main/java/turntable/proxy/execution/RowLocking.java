package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Request;
import turntable.proxy.plan.SteppedPlan;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.RowSteps;

/**
 * Locks a query's found rows in each of its locked tables, and tests those that have changed again.
 */
final class RowLocking {
  private static final int MAX_ROWS = 16_384;

  private final OpenQuery query;
  private final SteppedPlan plan;

  /** How many rows of a join it locks together. It shrinks when one has to be waited for. */
  private int together = MAX_ROWS;

  /** While every row drops out, as under SKIP LOCKED, how many it offers to get one. */
  private int offered;

  private boolean findsFailingRow;
  private boolean waits = true;

  /** Of the first {@code met} found rows, those that are still in the answer. */
  private record Outcome(int met, List<@Nullable Object[]> passed) {}

  RowLocking(OpenQuery query, SteppedPlan plan) {
    this.query = query;
    this.plan = plan;
  }

  void findFailingRow(boolean patient) {
    waits = patient;
    findsFailingRow = true;
  }

  /** Goes through at least one found row, and returns at most {@code wanted}. */
  List<@Nullable Object[]> next(FoundRows found, long wanted) {
    boolean seeks = offered > 0;
    Outcome outcome =
        seeks ? lock(found.peek(offered), 1, true) : lockInOrder(found, Math.min(wanted, MAX_ROWS));
    found.skip(outcome.met());
    offered = outcome.passed().isEmpty() ? Math.min(MAX_ROWS, 2 * outcome.met()) : 0;
    return outcome.passed();
  }

  /**
   * PostgreSQL locks a joined row in all its tables before the next. So no later row may be held
   * during a wait, and several are taken together only if none has to be waited for.
   */
  private Outcome lockInOrder(FoundRows found, long wanted) {
    while (true) {
      List<@Nullable Object[]> rows = found.peek(Math.min(wanted, together));
      boolean patient = rows.size() == 1 || (plan.locks().size() == 1 && !findsFailingRow);
      try {
        Outcome outcome =
            patient
                ? lock(rows, rows.size(), true)
                : query.allOrNothing(() -> lock(rows, rows.size(), false));
        together = Math.min(MAX_ROWS, 2 * together);
        return outcome;
      } catch (SqlException error) {
        if (patient
            || !(findsFailingRow
                ? FailingRow.mayCause(error)
                : error.state() == SqlState.LOCK_NOT_AVAILABLE)) {
          throw error;
        }
        together = rows.size() / 2;
      }
    }
  }

  /** {@code wanted} is one, to stop at the first that the first table has, or else all. */
  private Outcome lock(List<@Nullable Object[]> found, int wanted, boolean patient) {
    int met = found.size();
    List<@Nullable Object[]> rows = found;
    List<Map<Long, @Nullable Object[]>> newest = new ArrayList<>();
    for (int i = 0; i < plan.locks().size() && !rows.isEmpty(); i++) {
      RowSteps.Table table = plan.rows().tables().get(i);
      Map<Long, @Nullable Object[]> proposals = new LinkedHashMap<>();
      rows.forEach(row -> proposals.computeIfAbsent(table.idIn(row), _ -> table.proposal(row)));
      Map<Long, @Nullable Object[]> locked = new HashMap<>();
      query
          .lock(
              plan.locks().get(i),
              new ArrayList<>(proposals.values()),
              new Request.Page(wanted, patient && waits))
          .forEach(row -> locked.put(table.idOf(row), row));
      newest.add(locked);
      rows = rows.stream().filter(row -> locked.containsKey(table.idIn(row))).toList();
      if (rows.size() > wanted || (i == 0 && wanted < met && !rows.isEmpty())) {
        rows = rows.subList(0, 1);
        met = found.indexOf(rows.getFirst()) + 1;
      }
    }
    return new Outcome(met, testAgain(rows, newest));
  }

  private List<@Nullable Object[]> testAgain(
      List<@Nullable Object[]> rows, List<Map<Long, @Nullable Object[]>> newest) {
    List<@Nullable Object @Nullable []> passed = new ArrayList<>(rows);
    List<@Nullable Object[]> pairs = new ArrayList<>();
    for (int number = 0; number < rows.size(); number++) {
      @Nullable Object[] row = rows.get(number);
      @Nullable Object[] pair = Arrays.copyOf(row, row.length + 1);
      pair[row.length] = (long) number;
      boolean changed = false;
      for (int i = 0; i < newest.size(); i++) {
        RowSteps.Table table = plan.rows().tables().get(i);
        changed |= table.replace(pair, requireNonNull(newest.get(i).get(table.idIn(row))));
      }
      if (changed) {
        pairs.add(pair);
        passed.set(number, null);
      }
    }
    if (!pairs.isEmpty()) {
      for (@Nullable Object[] row :
          query.read(requireNonNull(plan.recheck()), null, plan.rows().records(pairs)).all()) {
        passed.set(((Long) requireNonNull(row[row.length - 1])).intValue(), row);
      }
    }
    return passed.stream().filter(Objects::nonNull).toList();
  }
}
