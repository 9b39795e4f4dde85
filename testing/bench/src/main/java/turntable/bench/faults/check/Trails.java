package turntable.bench.faults.check;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event.Read;
import turntable.bench.faults.history.Event.Scan;
import turntable.bench.faults.history.Event.Seen;
import turntable.bench.faults.history.Event.Touch;
import turntable.bench.faults.history.Event.Trail;
import turntable.bench.faults.history.Event.Write;
import turntable.bench.faults.history.Ledger;

/**
 * The final trails. They say which writes committed, and in what order under each key, so they give
 * every state that a key ever had.
 */
final class Trails {
  /** {@code totals} has one more element than {@code ids}: the total before any write. */
  private record States(List<Long> ids, long[] totals) {
    Seen after(Ledger ledger, long key, int count) {
      return new Seen(
          key,
          count,
          count == 0 ? 0 : ids.get(count - 1),
          totals[count],
          count == 0 && !ledger.prefilled() ? 0 : ledger.rowsPerKey());
    }
  }

  private final States untouched = new States(List.of(), new long[1]);
  private final Map<Ledger, NavigableMap<Long, States>> ledgers = new EnumMap<>(Ledger.class);
  private final Map<Long, Write> writes = new HashMap<>();
  private final Verdict verdict;

  Trails(List<Trail> trails, List<Write> attempted, Verdict verdict) {
    this.verdict = verdict;
    attempted.forEach(write -> writes.put(write.id(), write));
    trails.forEach(this::add);
  }

  private NavigableMap<Long, States> keysOf(Ledger ledger) {
    return ledgers.computeIfAbsent(ledger, _ -> new TreeMap<>());
  }

  private States statesOf(Ledger ledger, long key) {
    return keysOf(ledger).getOrDefault(key, untouched);
  }

  private void add(Trail trail) {
    long key = trail.state().key();
    List<Long> ids = trail.ids();
    long[] totals = new long[ids.size() + 1];
    for (int i = 0; i < ids.size(); i++) {
      Optional<Touch> touch =
          Optional.ofNullable(writes.get(ids.get(i))).stream()
              .flatMap(write -> write.touches().stream())
              .filter(each -> each.ledger() == trail.ledger() && each.key() == key)
              .findFirst();
      if (touch.isEmpty()) {
        verdict.add(
            Promise.NO_EFFECT, "write " + ids.get(i) + " was not meant to stay in " + trail);
      }
      totals[i + 1] = totals[i] + touch.map(Touch::amount).orElse(0L);
    }
    States states = new States(ids, totals);
    if (keysOf(trail.ledger()).put(key, states) != null
        || !states.after(trail.ledger(), key, ids.size()).equals(trail.state())) {
      verdict.add(Promise.ATOMIC, "rows or columns disagree at the end: " + trail);
    }
  }

  void checkEffects(Write write) {
    int applied = 0;
    for (Touch touch : write.touches()) {
      List<Long> ids = statesOf(touch.ledger(), touch.key()).ids();
      int place = ids.indexOf(write.id()) + 1;
      if (touch.place() == Touch.MISSED) {
        verdict.add(Promise.SESSION, "a write missed its rows, or did not see itself: " + write);
      }
      if (place == 0) {
        continue;
      }
      applied++;
      if (ids.lastIndexOf(write.id()) + 1 != place) {
        verdict.add(Promise.DURABLE, "applied twice: " + write);
      } else if (touch.place() > 0 && touch.place() != place) {
        verdict.add(Promise.ISOLATED, touch + " took place " + place + ": " + write);
      }
    }
    Call.Outcome outcome = write.call().outcome();
    if (outcome == Call.Outcome.DONE && applied < write.touches().size()) {
      verdict.add(Promise.DURABLE, "lost: " + write);
    } else if (outcome == Call.Outcome.NO_EFFECT && applied > 0) {
      verdict.add(Promise.NO_EFFECT, "applied: " + write);
    } else if (applied > 0 && applied < write.touches().size()) {
      verdict.add(Promise.ATOMIC, "partly applied: " + write);
    }
  }

  void orderWrites(Order order) {
    ledgers
        .values()
        .forEach(keys ->
            keys.values()
                .forEach(states -> {
                  for (int count = 1; count < states.ids().size(); count++) {
                    order.require(writeAt(states, count), writeAt(states, count + 1));
                  }
                }));
  }

  private @Nullable Write writeAt(States states, int place) {
    return place < 1 || place > states.ids().size()
        ? null
        : writes.get(states.ids().get(place - 1));
  }

  /** A read comes after the last write that it saw under each key, and before the next. */
  void place(Read read, Order order, Verdict verdict) {
    for (Scan scan : read.scans()) {
      Map<Long, Seen> found = new HashMap<>();
      scan.found().forEach(seen -> found.put(seen.key(), seen));
      if (found.size() < scan.found().size()
          || (scan.ledger().prefilled() && found.size() != scan.to() - scan.from() + 1)) {
        verdict.add(Promise.SNAPSHOT, "keys are missing or in two states: " + read);
        continue;
      }
      keysOf(scan.ledger())
          .subMap(scan.from(), true, scan.to(), true)
          .forEach((key, states) -> {
            if (!found.containsKey(key)) {
              order.require(read, writeAt(states, 1));
            }
          });
      for (Seen seen : scan.found()) {
        States states = statesOf(scan.ledger(), seen.key());
        if (seen.count() > states.ids().size()
            || !seen.equals(states.after(scan.ledger(), seen.key(), seen.count()))) {
          verdict.add(
              Promise.SNAPSHOT, scan.ledger() + " never committed " + seen + ": " + read.call());
        } else {
          order.require(writeAt(states, seen.count()), read);
          order.require(read, writeAt(states, seen.count() + 1));
        }
      }
    }
  }
}
