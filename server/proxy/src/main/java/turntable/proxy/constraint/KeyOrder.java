package turntable.proxy.constraint;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import turntable.metadata.Item;
import turntable.proxy.constraint.KeyAction.Effect;
import turntable.proxy.constraint.KeyLot.Turn;
import turntable.proxy.transaction.KeyChange;
import turntable.proxy.transaction.Pending;
import turntable.proxy.transaction.TransactionState;
import turntable.proxy.trigger.EventQueue;
import turntable.sql.SqlException;

/**
 * Takes turns in PostgreSQL's order: row by row, and for each row key by key. Turns that cannot
 * notice each other share one statement for each key, and what they leave in the queue is then put
 * in the order of its causes. Others are halved until they can share, or stand alone.
 */
record KeyOrder(TransactionState transaction, EventQueue events, Statements statements) {
  /** For so many, looking at the children first would cost more than it can save. */
  private static final int FEW_TURNS = 16;

  interface Statements {
    /** Checks or acts. The reports of its writes name the old values at {@code causes}. */
    void take(KeyChange change, List<Integer> causes);

    boolean anyChildren(KeyChange change);

    /** Whether a child that both lots reach may have its turn in {@code later} first. */
    boolean mayOvertake(KeyLot earlier, KeyLot later);
  }

  private record Kind(long keyId, boolean ofParent, boolean deleted, long namedId) {}

  private record Caused(long turn, Pending work) {}

  /** A change to a parent is one of {@link KeyTurns}. */
  void takeAll(List<KeyChange> changes) {
    if (changes.size() == 1) {
      statements.take(changes.getFirst(), List.of());
      return;
    }
    Map<Kind, KeyAction> actions = new HashMap<>();
    List<Turn> turns = new ArrayList<>();
    for (KeyChange change : changes) {
      Item key = transaction.entries().byId(change.keyId());
      if (key != null) {
        boolean deleted =
            change.ofParent()
                && change.rows().getFirst().size() == key.foreignKey().parent().columnIds().size();
        KeyAction action =
            actions.computeIfAbsent(
                new Kind(key.id(), change.ofParent(), deleted, change.namedId()),
                _ ->
                    KeyAction.of(
                        key,
                        change.ofParent(),
                        deleted,
                        transaction.entries(),
                        transaction.checks()));
        turns.add(new Turn(turns.size(), change, action));
      }
    }
    take(turns);
  }

  private void take(List<Turn> turns) {
    List<KeyLot> lots = lotsOf(turns);
    boolean many = turns.size() > FEW_TURNS;
    if (lots.size() == turns.size()) {
      turns.forEach(turn -> statements.take(turn.change(), List.of()));
    } else if (areIndependent(lots, many)) {
      takeTogether(lots);
    } else {
      takeInHalves(many && lots.stream().noneMatch(this::changesRows) ? idle(lots) : turns);
    }
  }

  private void takeInHalves(List<Turn> turns) {
    take(turns.subList(0, turns.size() / 2));
    take(turns.subList(turns.size() / 2, turns.size()));
  }

  /** In the order of their first turns. */
  private static List<KeyLot> lotsOf(List<Turn> turns) {
    IdentityHashMap<KeyAction, KeyLot> byAction = new IdentityHashMap<>();
    for (Turn turn : turns) {
      byAction
          .computeIfAbsent(turn.action(), action -> new KeyLot(action, new ArrayList<>()))
          .turns()
          .add(turn);
    }
    return byAction.values().stream().sorted(Comparator.comparingLong(KeyLot::first)).toList();
  }

  private static List<Turn> turnsOf(List<KeyLot> lots) {
    return lots.stream()
        .flatMap(lot -> lot.turns().stream())
        .sorted(Comparator.comparingLong(Turn::number))
        .toList();
  }

  private boolean changesRows(KeyLot lot) {
    return lot.action().writes() && statements.anyChildren(lot.change());
  }

  /** Of an action that finds no rows, only the first and last turns show, to statement triggers. */
  private static List<Turn> idle(List<KeyLot> lots) {
    return turnsOf(
        lots.stream()
            .map(lot ->
                lot.action().writes() && lot.turns().size() > 2
                    ? new KeyLot(
                        lot.action(), List.of(lot.turns().getFirst(), lot.turns().getLast()))
                    : lot)
            .toList());
  }

  private boolean areIndependent(List<KeyLot> lots, boolean mayLook) {
    for (KeyLot lot : lots) {
      if (!lot.action().inLots() || (lot.action().followed() && !lot.hasDistinctMarks())) {
        return false;
      }
    }
    for (int i = 0; i < lots.size(); i++) {
      for (KeyLot later : lots.subList(i + 1, lots.size())) {
        if (later.first() < lots.get(i).last() && mayNotice(lots.get(i), later, mayLook)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Whether it may show that all of one lot's turns are taken before any of the other's. */
  private boolean mayNotice(KeyLot earlier, KeyLot later, boolean mayLook) {
    KeyAction one = earlier.action();
    KeyAction other = later.action();
    if (!(one.writes() || other.writes())
        || one.effect() == Effect.DEFERS
        || other.effect() == Effect.DEFERS) {
      return false;
    }
    if (looksForParents(earlier, other, mayLook) || looksForParents(later, one, mayLook)) {
      return true;
    }
    if (one.link().child().table().id() != other.link().child().table().id()) {
      return false;
    }
    if (one.effect() == Effect.DELETES && other.effect() == Effect.DELETES && !one.followed()) {
      return false; // The rows go either way, and nothing comes of it.
    }
    return one.effect() == Effect.FINDS_PARENTS
        || other.effect() == Effect.FINDS_PARENTS
        || one.mayClash()
        || other.mayClash()
        || !mayLook
        || statements.mayOvertake(earlier, later);
  }

  /** Whether it does so in a table that the action writes. A child's parent may be a new one. */
  private boolean looksForParents(KeyLot lot, KeyAction action, boolean mayLook) {
    Effect effect = lot.action().effect();
    return action.writes()
        && action.link().child().table().id() == lot.action().link().parent().table().id()
        && (effect == Effect.FINDS_PARENTS
            || (effect == Effect.FINDS_CHILDREN
                && (!mayLook || statements.anyChildren(lot.change()))));
  }

  private void takeTogether(List<KeyLot> lots) {
    List<Caused> left = new ArrayList<>();
    for (int i = 0; i < lots.size(); i++) {
      KeyLot lot = lots.get(i);
      List<Integer> places = lot.action().followed() ? lot.action().places() : List.of();
      List<Pending> work;
      try {
        work = events.takeAddedBy(() -> statements.take(lot.change(), places));
      } catch (SqlException error) {
        if (error.state().code().matches("2[23]...")
            && (lots.size() > 1 || lot.action().writes())) {
          // An earlier turn may have another error.
          takeInHalves(turnsOf(lots.subList(i, lots.size())));
        }
        throw error;
      }
      if (!work.isEmpty()) {
        ToLongFunction<Pending> causes = lot.causes();
        work.forEach(each -> left.add(new Caused(causes.applyAsLong(each), each)));
      }
    }
    left.sort(Comparator.comparingLong(Caused::turn));
    events.putBack(left.stream().map(Caused::work).toList());
  }
}
