package turntable.proxy.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import turntable.sql.schema.Trigger;

/** pg_trigger, and the standard's views of triggers. */
final class TriggerCatalogs {
  private record OnEvent(TriggerInfo info, Trigger.Event event) {
    Trigger trigger() {
      return info.trigger();
    }

    /** From one, its place among those that fire at the same moment. */
    int order() {
      return 1
          + TriggerInfo.of(info.table())
              .map(TriggerInfo::trigger)
              .filter(each ->
                  each.events().contains(event)
                      && each.timing() == trigger().timing()
                      && each.forEachRow() == trigger().forEachRow())
              .toList()
              .indexOf(trigger());
    }
  }

  private TriggerCatalogs() {}

  static Contents<?> all() {
    return new Contents<>(Contents.PER_RELATION, seek -> seek.relations().flatMap(TriggerInfo::of))
        .with("oid", t -> t.trigger().id())
        .key("tgrelid", Seek.Key.ID, t -> t.table().id())
        .with("tgparentid", t -> t.trigger().parentId())
        .with("tgname", t -> t.trigger().name())
        .with("tgfoid", t -> t.trigger().action().functionId())
        .with("tgtype", TriggerInfo::type)
        .with("tgenabled", t -> t.trigger().mode().name().charAt(0))
        .constant("tgisinternal", false)
        .with("tgconstrrelid", t -> ofConstraint(t, Trigger.Constraint::fromOid))
        .constant("tgconstrindid", 0L)
        .with("tgconstraint", t -> ofConstraint(t, Trigger.Constraint::id))
        .with("tgdeferrable", t -> t.trigger().isDeferrable())
        .with("tginitdeferred", t -> t.trigger().isInitiallyDeferred())
        .with("tgnargs", t -> t.trigger().action().arguments().size())
        .with("tgattr", t -> RelationCatalogs.longs(t.trigger().columnIds()))
        .with(
            "tgargs",
            (t, directory) ->
                directory.withholds(t.table())
                    ? new byte[0]
                    : t.trigger().action().arguments().stream()
                        .map(each -> each + '\0')
                        .collect(Collectors.joining())
                        .getBytes(UTF_8))
        .with("tgqual", (t, directory) -> t.condition(false, directory))
        .with("tgoldtable", t -> t.trigger().action().oldTable())
        .with("tgnewtable", t -> t.trigger().action().newTable())
        .after(KeyTriggers.contents());
  }

  private static long ofConstraint(TriggerInfo info, ToLongFunction<Trigger.Constraint> id) {
    Trigger.Constraint constraint = info.trigger().constraint();
    return constraint == null ? 0 : id.applyAsLong(constraint);
  }

  /** The standard has a row for each event, and no TRUNCATE. */
  static Contents<?> standard() {
    return new Contents<>(Contents.PER_RELATION, TriggerCatalogs::byEvent)
        .database("trigger_catalog event_object_catalog")
        .named("trigger_schema event_object_schema", "event_object_table", t -> t.info().table())
        .with("trigger_name", t -> t.trigger().name())
        .with("event_manipulation", t -> t.event().name())
        .with("action_order", OnEvent::order)
        .with(
            "action_condition",
            (t, directory) ->
                Disclosure.OWNER.shows(t.info().table(), directory)
                    ? t.info().condition(false, directory)
                    : null)
        .with("action_statement", (t, directory) -> t.info().action(directory))
        .with("action_orientation", t -> t.info().level())
        .with("action_timing", t -> t.trigger().timing().sql())
        .with("action_reference_old_table", t -> t.trigger().action().oldTable())
        .with("action_reference_new_table", t -> t.trigger().action().newTable());
  }

  private static Stream<OnEvent> byEvent(Seek seek) {
    return seek.relations()
        .flatMap(TriggerInfo::of)
        .filter(info -> Disclosure.MORE_THAN_SELECT.shows(info.table(), seek.directory()))
        .flatMap(info ->
            info.trigger().events().stream()
                .filter(event -> event != Trigger.Event.TRUNCATE)
                .map(event -> new OnEvent(info, event)));
  }

  /** Whether a view has a trigger in place of this event. */
  static boolean replaces(RelationInfo view, Trigger.Event event) {
    return TriggerInfo.of(view)
        .map(TriggerInfo::trigger)
        .anyMatch(
            each -> each.timing() == Trigger.Timing.INSTEAD_OF && each.events().contains(event));
  }
}
