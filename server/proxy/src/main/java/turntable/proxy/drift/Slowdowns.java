package turntable.proxy.drift;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import turntable.controlapi.Slowdown;
import turntable.proxy.dispatch.statement.Statement;

/** The shapes whose samples engine B has run much more slowly than engine A. */
final class Slowdowns {
  /** With more, those that lose the least time are left out. */
  private static final int MAX_SHAPES = 100;

  /**
   * B's first run of a shape also compiles it and loads its tables, so the best of several counts.
   */
  private static final int MAX_REPEATS = 3;

  /** Their runs are as many as had been counted when the controller was last told. */
  private final Map<Watch, Slowdown> found = new ConcurrentHashMap<>();

  /** Takes in a sample's times. Called by one thread at a time. */
  void note(
      Watch watch, Statement statement, long microsOnA, long microsOnB, LongSupplier againOnB) {
    Slowdown known = found.get(watch);
    boolean isNews = known == null || microsOnB > 1.5 * known.ratio() * microsOnA;
    long best = microsOnB;
    for (int i = 0; isNews && i < MAX_REPEATS && Slowdown.isNotable(microsOnA, best); i++) {
      best = Math.min(best, againOnB.getAsLong());
    }
    if (Slowdown.isNotable(microsOnA, best)) {
      keep(
          watch,
          new Slowdown(
              watch.key, statement.masked().text(), statement.tableIds(), microsOnA, best, 0));
    } else if (known != null
        && (2 * microsOnA >= known.microsOnA()
            || Arrays.equals(statement.tableIds(), known.tableIds()))) {
      // A quick run on some small table says nothing about a large one.
      found.remove(watch);
    }
  }

  private void keep(Watch watch, Slowdown slowdown) {
    found.merge(
        watch,
        slowdown.withRuns(watch.runsBeforeLately()),
        (old, _) -> slowdown.withRuns(old.runs()));
    if (found.size() > MAX_SHAPES) {
      found.remove(
          Collections.min(
                  found.entrySet(),
                  Map.Entry.comparingByValue(
                      Comparator.comparingLong(each -> each.microsOnB() - each.microsOnA())))
              .getKey());
    }
  }

  boolean has(Watch watch) {
    return found.containsKey(watch);
  }

  /** All of them, each with its runs since the last call. */
  List<Slowdown> take() {
    List<Slowdown> news = new ArrayList<>();
    for (Watch watch : found.keySet()) {
      found.computeIfPresent(
          watch,
          (_, told) -> {
            long runs = watch.runs.sum();
            news.add(told.withRuns(runs - told.runs()));
            return told.withRuns(runs);
          });
    }
    return news;
  }
}
