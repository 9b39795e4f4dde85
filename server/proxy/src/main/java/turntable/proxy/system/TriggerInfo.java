package turntable.proxy.system;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Item;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.StoredTree;
import turntable.sql.schema.Trigger;

/** A user's trigger, as the catalogs show it. */
record TriggerInfo(RelationInfo table, Trigger trigger) {
  /** The id of pg_trigger. */
  static final long CATALOG = 2620;

  static Stream<TriggerInfo> of(RelationInfo table) {
    Item item = table.item();
    return item == null
        ? Stream.empty()
        : item.triggers().stream().map(each -> new TriggerInfo(table, each));
  }

  static Optional<TriggerInfo> find(long oid, Directory directory) {
    RelationInfo table = directory.holderOf(oid);
    return table == null
        ? Optional.empty()
        : of(table).filter(each -> each.trigger.id() == oid).findFirst();
  }

  /** The bits of tgtype. */
  int type() {
    int timing =
        switch (trigger.timing()) {
          case AFTER -> 0;
          case BEFORE -> 2;
          case INSTEAD_OF -> 64;
        };
    return (trigger.forEachRow() ? 1 : 0)
        + timing
        + trigger.events().stream().mapToInt(event -> 4 << event.ordinal()).sum();
  }

  String level() {
    return trigger.forEachRow() ? "ROW" : "STATEMENT";
  }

  @Nullable String condition(boolean pretty, Directory directory) {
    StoredTree stored = trigger.action().condition();
    return stored == null
        ? null
        : directory.withholds(table)
            ? Directory.WITHHELD
            : directory
                .definitions(table, pretty)
                .condition(stored.expression(), table.asRelation());
  }

  String action(Directory directory) {
    Item function = directory.entries().byId(trigger.action().functionId());
    if (directory.withholds(table)
        || (function != null && directory.session().isWithheld(function))) {
      return Directory.WITHHELD;
    }
    StoredRoutines routines = new StoredRoutines(directory);
    return "EXECUTE FUNCTION "
        + routines
            .find(trigger.action().functionId())
            .map(each ->
                routines.isVisible(each)
                    ? Identifiers.quote(each.name())
                    : routines.qualifiedName(each))
            .orElse(Trigger.BUILT_IN_NAME)
        + trigger.action().arguments().stream()
            .map(each -> "'" + each.replace("'", "''") + "'")
            .collect(Collectors.joining(", ", "(", ")"));
  }

  String definition(boolean pretty, Directory directory) {
    Trigger.Action action = trigger.action();
    String condition = condition(pretty, directory);
    return "CREATE %sTRIGGER %s %s %s ON %s "
            .formatted(
                trigger.constraint() == null ? "" : "CONSTRAINT ",
                Identifiers.quote(trigger.name()),
                trigger.timing().sql(),
                trigger.events().stream().map(this::event).collect(Collectors.joining(" OR ")),
                pretty ? directory.shortestName(table) : table.qualifiedName())
        + constraint(directory)
        + (action.hasTables() ? "REFERENCING " : "")
        + transition("OLD", action.oldTable())
        + transition("NEW", action.newTable())
        + "FOR EACH "
        + level()
        + (condition == null ? " " : " WHEN (" + condition + ") ")
        + action(directory);
  }

  private String event(Trigger.Event event) {
    return event != Trigger.Event.UPDATE || trigger.columnIds().isEmpty()
        ? event.name()
        : columnNames().map(Identifiers::quote).collect(Collectors.joining(", ", "UPDATE OF ", ""));
  }

  Stream<String> columnNames() {
    return trigger.columnIds().stream().map(id -> requireNonNull(table.column(id)).name());
  }

  private String constraint(Directory directory) {
    Trigger.Constraint constraint = trigger.constraint();
    if (constraint == null) {
      return "";
    }
    RelationInfo from = constraint.fromOid() == 0 ? null : directory.relation(constraint.fromOid());
    return (from == null ? "" : "FROM " + directory.shortestName(from) + " ")
        + (trigger.isDeferrable() ? "" : "NOT ")
        + "DEFERRABLE INITIALLY "
        + (trigger.isInitiallyDeferred() ? "DEFERRED " : "IMMEDIATE ");
  }

  private static String transition(String age, @Nullable String name) {
    return name == null ? "" : age + " TABLE AS " + Identifiers.quote(name) + " ";
  }
}
