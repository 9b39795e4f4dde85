package turntable.proxy.plan;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.sql.bind.TriggerRows;
import turntable.sql.schema.Trigger;
import turntable.sql.show.Definitions;
import turntable.sql.show.Style;

/** The bound conditions and generated columns of one write's triggers. Safe for several threads. */
public final class TriggerFormulas {
  /** That of the entries under which they are bound. */
  final Object stamp;

  private final Map<Long, TriggerRows.Condition> conditions = new ConcurrentHashMap<>();
  private final Map<Long, String> texts = new ConcurrentHashMap<>();
  private volatile @Nullable List<TriggerRows.Generated> generated;

  private TriggerFormulas(Object stamp) {
    this.stamp = stamp;
  }

  public static TriggerFormulas under(Entries entries) {
    return new TriggerFormulas(entries.stamp());
  }

  public TriggerRows.Condition condition(Trigger trigger, Item owner, Names names) {
    return conditions.computeIfAbsent(
        trigger.id(),
        _ ->
            TriggerRows.condition(
                requireNonNull(trigger.action().condition()).expression(),
                names.entries().asRelation(owner),
                names));
  }

  /** The condition as SQL, over the records {@code old} and {@code new}. */
  public String conditionText(Trigger trigger, Item owner, Supplier<Names> names) {
    return texts.computeIfAbsent(
        trigger.id(),
        _ -> {
          Names known = names.get();
          return new Definitions(new Style(Style.Mode.PORTABLE, known))
              .condition(
                  requireNonNull(trigger.action().condition()).expression(),
                  known.entries().asRelation(owner));
        });
  }

  public List<TriggerRows.Generated> generated(Item table, Names names) {
    List<TriggerRows.Generated> known = generated;
    if (known == null) {
      generated = known = TriggerRows.generated(names.entries().asRelation(table), names);
    }
    return known;
  }
}
