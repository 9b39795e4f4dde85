package turntable.proxy.piece;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.engineapi.KeyWatch;
import turntable.engineapi.Piece;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.constraint.KeySides;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.transaction.TransactionState;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** Puts a write's foreign keys in the terms in which its writer can check them. */
final class KeyChecks {
  private static final List<Set<TypeKind>> HELD_ALIKE =
      List.of(
          EnumSet.of(TypeKind.INT2, TypeKind.INT4, TypeKind.INT8),
          EnumSet.of(TypeKind.TEXT, TypeKind.VARCHAR));

  private KeyChecks() {}

  /** Null if one of them needs more than a look-up by key. */
  static @Nullable List<Piece.KeyCheck> of(
      CachedPlan write, Entries entries, TransactionState transaction) {
    List<Piece.KeyCheck> checks = new ArrayList<>(0);
    for (KeySides.Side side : KeySides.of(write, entries, transaction)) {
      Piece.KeyCheck check =
          side.watch().referenced()
              ? new Piece.KeyCheck(side.watch(), 0, 0, false)
              : ofChild(
                  requireNonNull(entries.byId(side.keyId())).foreignKey(), side.watch(), entries);
      if (check == null) {
        return null;
      }
      checks.add(check);
    }
    return checks;
  }

  private static Piece.@Nullable KeyCheck ofChild(
      StoredObject.ForeignKey key, KeyWatch watch, Entries entries) {
    Item parent = requireNonNull(entries.byId(key.parent().tableId()));
    if (!key.valid()
        || key.partitionId() != null
        || (key.rules().full() && watch.columns().size() > 1)
        || parent.kind() != Entry.Kind.TABLE) {
      return null;
    }
    List<Definition.TableColumn> from =
        key.child().columnsIn(requireNonNull(entries.byId(key.child().tableId())).table());
    List<Definition.TableColumn> to = key.parent().columnsIn(parent.table());
    for (int i = 0; i < from.size(); i++) {
      if (!areHeldAlike(from.get(i).type(), to.get(i).type())) {
        return null;
      }
    }
    List<Integer> ids = key.parent().columnIds();
    List<Definition.Key> unique = parent.table().uniqueKeys();
    for (int constraint = 0; constraint <= unique.size(); constraint++) {
      Definition.Key each =
          constraint == 0 ? parent.table().primaryKey() : unique.get(constraint - 1);
      if (each != null
          && each.computed() == null
          && each.columnIds().size() == ids.size()
          && each.columnIds().containsAll(ids)) {
        List<Integer> columns =
            each.columnIds().stream().map(id -> watch.columns().get(ids.indexOf(id))).toList();
        return new Piece.KeyCheck(
            new KeyWatch(columns, false, false, false, null, 0),
            parent.id(),
            constraint,
            watch.deferred());
      }
    }
    return null;
  }

  private static boolean areHeldAlike(SqlType one, SqlType other) {
    return one.kind() == other.kind()
        || HELD_ALIKE.stream()
            .anyMatch(kinds -> kinds.contains(one.kind()) && kinds.contains(other.kind()));
  }
}
