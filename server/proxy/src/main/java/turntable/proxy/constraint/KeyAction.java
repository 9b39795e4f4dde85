package turntable.proxy.constraint;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Link;
import turntable.metadata.PartitionTree;
import turntable.proxy.transaction.DeferredChecks;
import turntable.sql.schema.KeyRules.Action;
import turntable.sql.schema.Trigger;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * What one side of a key does in its turn, as far as other turns could notice.
 *
 * @param inLots whether one statement can do for many turns
 * @param followed whether it may leave work in the queue
 */
record KeyAction(Link link, Effect effect, boolean inLots, boolean followed) {
  enum Effect {
    /** It only leaves a check for the commit. */
    DEFERS,
    FINDS_PARENTS,
    FINDS_CHILDREN,
    DELETES,
    UPDATES
  }

  /** Within each set, equal values have equal bytes. */
  private static final List<Set<TypeKind>> ONE_FORM =
      List.of(
          Set.of(TypeKind.INT2, TypeKind.INT4, TypeKind.INT8),
          Set.of(TypeKind.TEXT, TypeKind.VARCHAR),
          Set.of(TypeKind.UUID),
          Set.of(TypeKind.BYTEA),
          Set.of(TypeKind.DATE),
          Set.of(TypeKind.TIMESTAMP),
          Set.of(TypeKind.TIMESTAMPTZ));

  /** These have one form if the column fixes their length or scale. */
  private static final Set<TypeKind> PADDED = Set.of(TypeKind.NUMERIC, TypeKind.BPCHAR);

  static KeyAction of(
      Item key, boolean ofParent, boolean deleted, Entries entries, DeferredChecks checks) {
    Link link = Link.of(key, entries);
    Action action = deleted ? link.key().rules().onDelete() : link.key().rules().onUpdate();
    if (!ofParent) {
      return new KeyAction(link, Effect.FINDS_PARENTS, true, false);
    }
    if (action == Action.NO_ACTION || action == Action.RESTRICT) {
      boolean defers =
          action == Action.NO_ACTION
              && checks.defers(key)
              && checks.exceptions(key, true).isEmpty();
      return new KeyAction(link, defers ? Effect.DEFERS : Effect.FINDS_CHILDREN, true, false);
    }
    Item child = link.child().table();
    if (deleted && action == Action.CASCADE) {
      List<Trigger> triggers = triggers(child, Trigger.Event.DELETE, entries);
      boolean followed =
          !triggers.isEmpty() || entries.foreignKeysTo(child.id()).findAny().isPresent();
      boolean inLots =
          triggers.stream().allMatch(KeyAction::onlyQueues) && (!followed || haveOneForm(link));
      return new KeyAction(link, Effect.DELETES, inLots, followed);
    }
    // A new key or a default may be the old key of a later turn.
    boolean inLots =
        action == Action.SET_NULL
            && triggers(child, Trigger.Event.UPDATE, entries).isEmpty()
            && haveOneForm(link);
    return new KeyAction(link, Effect.UPDATES, inLots, true);
  }

  /** An update that moves a row to another partition also deletes and inserts. */
  private static List<Trigger> triggers(Item table, Trigger.Event event, Entries entries) {
    boolean moves = event == Trigger.Event.UPDATE && table.partitioning() != null;
    return Stream.concat(Stream.of(table), new PartitionTree(entries, table).partitions().stream())
        .flatMap(each -> each.triggers().stream())
        .filter(each -> each.mode().firesIn(false) && (moves || each.events().contains(event)))
        .toList();
  }

  private static boolean onlyQueues(Trigger trigger) {
    return trigger.timing() == Trigger.Timing.AFTER
        && trigger.forEachRow()
        && trigger.action().condition() == null
        && !trigger.action().hasTables();
  }

  /** Whether a child's key tells by its bytes which parent it had. */
  private static boolean haveOneForm(Link link) {
    return IntStream.range(0, link.child().columns().size())
        .allMatch(i ->
            haveOneForm(
                link.child().columns().get(i).type(), link.parent().columns().get(i).type()));
  }

  private static boolean haveOneForm(SqlType child, SqlType parent) {
    if (child.equals(parent) && PADDED.contains(child.kind())) {
      return child.hasModifier();
    }
    return ONE_FORM.stream()
        .anyMatch(kinds -> kinds.contains(child.kind()) && kinds.contains(parent.kind()));
  }

  boolean writes() {
    return effect == Effect.DELETES || effect == Effect.UPDATES;
  }

  /** Whether an update of one row may clash with another row, or no longer. */
  boolean mayClash() {
    return effect == Effect.UPDATES
        && link.child().table().table().uniqueKeys().stream()
            .anyMatch(key -> key.computed() != null);
  }

  /** Where the key's columns are in a child's row. */
  List<Integer> places() {
    return link.child().columns().stream()
        .map(link.child().table().table().columns()::indexOf)
        .toList();
  }
}
