package turntable.proxy.constraint;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.KeyReport;
import turntable.engineapi.Values;
import turntable.proxy.transaction.KeyChange;
import turntable.proxy.transaction.Pending;
import turntable.proxy.transaction.TriggerEvent;

/** Some turns with one action, in their order. */
record KeyLot(KeyAction action, List<Turn> turns) {
  /** {@code number} is its place among the turns of all keys. */
  record Turn(long number, KeyChange change, KeyAction action) {}

  long first() {
    return turns.getFirst().number;
  }

  long last() {
    return turns.getLast().number;
  }

  List<@Nullable Object> numbers() {
    return turns.stream().<@Nullable Object>map(Turn::number).toList();
  }

  /** All turns as one change. */
  KeyChange change() {
    ByteArrayOutputStream keys = new ByteArrayOutputStream();
    turns.forEach(turn -> keys.writeBytes(turn.change.report().keys()));
    List<Long> partitions =
        turns.stream()
            .flatMap(turn -> turn.change.report().partitions().stream())
            .distinct()
            .toList();
    KeyChange all =
        turns.getFirst().change.with(new KeyReport(keys.toByteArray(), partitions, null, null));
    return all.ofParent() ? all : all.with(all.rows().stream().distinct().toList());
  }

  /** Whether {@link #causes} can tell its turns apart. */
  boolean hasDistinctMarks() {
    return turnsByMark().size() == turns.size();
  }

  /** For work that the lot's statements have left, the number of the turn that caused it. */
  ToLongFunction<Pending> causes() {
    Long2LongMap byMark = turnsByMark();
    byMark.defaultReturnValue(first());
    List<Integer> places = action.places();
    return work ->
        switch (work) {
          case TriggerEvent event -> {
            List<@Nullable Object> key = new ArrayList<>();
            places.forEach(place -> key.add(requireNonNull(event.oldRow())[place]));
            yield byMark.get(KeyReport.mark(Values.encode(key)));
          }
          case KeyChange change -> {
            long[] turn = change.report().turns();
            // What has no turn is deferred, and must only keep its own order.
            yield turn == null ? Long.MAX_VALUE : byMark.get(KeyReport.causeOf(turn[0]));
          }
        };
  }

  private Long2LongMap turnsByMark() {
    int width = action.link().parent().columns().size();
    Long2LongMap byMark = new Long2LongOpenHashMap();
    for (Turn turn : turns) {
      List<@Nullable Object> old = turn.change.rows().getFirst().subList(0, width);
      byMark.put(KeyReport.mark(Values.encode(old)), turn.number);
    }
    return byMark;
  }
}
