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
import turntable.engineapi.Values;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Link;
import turntable.proxy.constraint.KeySides;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.session.Session;
import turntable.sql.SqlException;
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
  static @Nullable List<Piece.KeyCheck> of(CachedPlan write, Entries entries, Session session) {
    boolean reports = session.services().dispatcher().courier().carriesUndone();
    List<Piece.KeyCheck> checks = new ArrayList<>(0);
    for (KeySides.Side side : KeySides.of(write, entries, session.transaction())) {
      Piece.KeyCheck check =
          side.watch().referenced()
              ? new Piece.KeyCheck(side.watch(), 0, 0, false, 0)
              : ofChild(side, reports, entries);
      if (check == null) {
        return null;
      }
      checks.add(check);
    }
    return checks;
  }

  /** As the statement would have reported it by itself. */
  static SqlException errorOf(Piece.Orphan orphan, Entries entries, Session session) {
    Link link = Link.of(requireNonNull(entries.byId(orphan.keyId())), entries);
    List<Integer> ids = link.key().parent().columnIds();
    Definition.Table parent = link.parent().table().table();
    List<Integer> sent = requireNonNull(keyAt(constraintOn(ids, parent), parent)).columnIds();
    List<@Nullable Object> values = Values.decode(orphan.values());
    List<@Nullable Object> key = new ArrayList<>();
    ids.forEach(id -> key.add(values.get(sent.indexOf(id))));
    return link.notPresent(KeySides.shown(link.child(), key, entries, session), entries);
  }

  private static Piece.@Nullable KeyCheck ofChild(
      KeySides.Side side, boolean reports, Entries entries) {
    StoredObject.ForeignKey key = requireNonNull(entries.byId(side.keyId())).foreignKey();
    KeyWatch watch = side.watch();
    Item child = requireNonNull(entries.byId(key.child().tableId()));
    Item parent = requireNonNull(entries.byId(key.parent().tableId()));
    if (!key.valid()
        || key.partitionId() != null
        || (key.rules().full() && watch.columns().size() > 1)
        || parent.kind() != Entry.Kind.TABLE) {
      return null;
    }
    List<Definition.TableColumn> from = key.child().columnsIn(child.table());
    List<Definition.TableColumn> to = key.parent().columnsIn(parent.table());
    for (int i = 0; i < from.size(); i++) {
      if (!areHeldAlike(from.get(i).type(), to.get(i).type())) {
        return null;
      }
    }
    List<Integer> ids = key.parent().columnIds();
    int constraint = constraintOn(ids, parent.table());
    if (constraint < 0) {
      return null;
    }
    List<Integer> columns =
        requireNonNull(keyAt(constraint, parent.table())).columnIds().stream()
            .map(id -> watch.columns().get(ids.indexOf(id)))
            .toList();
    return new Piece.KeyCheck(
        new KeyWatch(columns, false, false, false, null, 0, null),
        parent.id(),
        constraint,
        watch.deferred(),
        // The error would have to name the row's partition.
        reports && !child.table().isPartitioned() ? side.keyId() : 0);
  }

  /** As in {@link Piece.KeyCheck}, or -1 if no key has just these columns. */
  private static int constraintOn(List<Integer> ids, Definition.Table table) {
    for (int constraint = 0; constraint <= table.uniqueKeys().size(); constraint++) {
      Definition.Key each = keyAt(constraint, table);
      if (each != null
          && each.computed() == null
          && each.columnIds().size() == ids.size()
          && each.columnIds().containsAll(ids)) {
        return constraint;
      }
    }
    return -1;
  }

  private static Definition.@Nullable Key keyAt(int constraint, Definition.Table table) {
    return constraint == 0 ? table.primaryKey() : table.uniqueKeys().get(constraint - 1);
  }

  private static boolean areHeldAlike(SqlType one, SqlType other) {
    return one.kind() == other.kind()
        || HELD_ALIKE.stream()
            .anyMatch(kinds -> kinds.contains(one.kind()) && kinds.contains(other.kind()));
  }
}
