package turntable.proxy.transaction;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.Names;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.TypeChange;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.Widening;

/**
 * The definitions at a REPEATABLE READ transaction's snapshot. Statements are bound to the newest
 * ones, which may give the snapshot's rows another meaning, or stand for other tables.
 *
 * @param entries at least as new as the snapshot. Each entry says whether it is newer.
 */
record SnapshotDefinitions(long position, Entries entries) {
  /**
   * Whether the plan means at the snapshot what it means now. The transaction's own changes are
   * left out on both sides, as they could hide those of others.
   */
  boolean suit(CachedPlan plan, Entries committed) {
    if (committed.definitionsAt() <= position) {
      return true;
    }
    for (Names.Lookup lookup : plan.lookups()) {
      Item found = lookup.found();
      // Neither a sequence nor an index has rows of its own at the snapshot.
      if (found != null
          && (found.kind() == Entry.Kind.SEQUENCE
              || found.kind() == Entry.Kind.INDEX
              || found.entry().definedAt() == 0)) {
        continue;
      }
      Item then = plan.scope().find(entries, lookup.schema(), lookup.name());
      Item now = plan.scope().find(committed, lookup.schema(), lookup.name());
      if (then == null && now != null && isNew(now)) {
        continue;
      }
      if (((then != null || now != null) && !same(then, now, plan, committed))
          || (found != null
              && !same(entries.byId(found.id()), committed.byId(found.id()), plan, committed))) {
        return false;
      }
    }
    return true;
  }

  /** Whether it was made after the snapshot, and so has no rows there. A detached one had some. */
  private boolean isNew(Item item) {
    return entries.definitionsAt() <= position
        && entries.byId(item.id()) == null
        && !(item.object() instanceof StoredObject.Rel rel && rel.isRegrouped());
  }

  private boolean same(
      @Nullable Item then, @Nullable Item now, CachedPlan plan, Entries committed) {
    if (then == null
        || now == null
        || then.id() != now.id()
        || then.kind() == Entry.Kind.INDEX
        || then.entry().definedAt() > position
        || (now.rel().regroupedSince(then.rel())
            && !PartitionLocks.spare(plan.bound(), now, position, committed))
        || isUnpopulated(then) != isUnpopulated(now)
        || requireNonNull(entries.byId(then.parent())).entry().definedAt() > position) {
      return false;
    }
    if (then.rel().definition().equals(now.rel().definition())) {
      return true;
    }
    Definition former = withNewerTypes(then, committed, mayStoreOldValue(plan));
    return former.equals(now.rel().definition())
        || (former instanceof Definition.Table table
            && rowsFit(table, now, plan.bound())
            && !(then.isFollowed() && showsOtherColumns(table, now, plan.bound())));
  }

  /**
   * A lake changes its columns together with its rows, and waits for no reader. So old rows must
   * not get a new column, nor lose one in a statement that may have asked for all.
   */
  private static boolean showsOtherColumns(
      Definition.Table then, Item table, BoundStatement statement) {
    List<Integer> now = table.table().columns().stream().map(TableColumn::id).toList();
    List<Integer> used = now.stream().filter(id -> statement.uses(table.id(), id)).toList();
    List<Integer> before = then.columns().stream().map(TableColumn::id).toList();
    return !before.containsAll(used) || (used.equals(now) && !now.containsAll(before));
  }

  /**
   * Takes in the changes to its enums and domains that leave the snapshot's values as they were.
   */
  private static Definition withNewerTypes(Item then, Entries committed, boolean writes) {
    StoredObject.Rel rel = then.rel();
    Stream<SqlType> types =
        rel.definition() instanceof Definition.Type(SqlType type)
            ? Stream.of(type)
            : rel.definition().columns().stream().map(TableColumn::type);
    for (SqlType type : types.distinct().toList()) {
      List<NamedType.Declared> older = type.declared();
      Item item = older.isEmpty() ? null : committed.byId(older.getFirst().entryId());
      if (item != null) {
        List<NamedType.Declared> newer = item.type().declared();
        if (IntStream.range(0, older.size())
            .allMatch(i -> keepsValues(older.get(i), newer.get(i), writes))) {
          rel = new TypeChange(older.getFirst(), newer.getFirst()).of(rel);
        }
      }
    }
    return rel.definition();
  }

  /**
   * A renamed label would not match the snapshot's catalogs, as in a dump. A write could store an
   * old value that a new check forbids.
   */
  private static boolean keepsValues(NamedType older, NamedType newer, boolean writes) {
    if (older instanceof NamedType.Enumeration then && newer instanceof NamedType.Enumeration now) {
      Map<Long, String> texts =
          now.labels().stream()
              .collect(Collectors.toMap(NamedType.Label::rank, NamedType.Label::text));
      return then.labels().stream().allMatch(label -> label.text().equals(texts.get(label.rank())));
    }
    return !writes
        || (older instanceof NamedType.Domain then
            && newer instanceof NamedType.Domain now
            && (then.notNull() || !now.notNull())
            && then.checks().containsAll(now.checks()));
  }

  /**
   * The rows that a write replaces are unchanged since the snapshot, so a new check has seen them.
   */
  private static boolean mayStoreOldValue(CachedPlan plan) {
    return plan.writes()
        && (!plan.steps().isEmpty()
            || plan.bound().sources().stream()
                .anyMatch(source -> source.role() == Source.Role.TABLE));
  }

  private static boolean isUnpopulated(Item view) {
    return view.rel().options().contains(StoredObject.Rel.UNPOPULATED);
  }

  /**
   * Whether old rows keep all that the statement relies on: the keys, and the columns it uses. It
   * does not rely on checks, as it tests each row that it writes by the newest.
   */
  private static boolean rowsFit(Definition.Table then, Item table, BoundStatement statement) {
    Definition.Table now = table.table();
    if (!nameless(Stream.ofNullable(then.primaryKey()))
            .equals(nameless(Stream.ofNullable(now.primaryKey())))
        || !nameless(then.uniqueKeys().stream()).containsAll(nameless(now.uniqueKeys().stream()))) {
      return false;
    }
    boolean reads = statement.program() instanceof Program.Read;
    List<TableColumn> kept =
        then.columns().stream()
            .map(column -> stored(reads ? lengthened(column, now) : column))
            .toList();
    boolean onlyAdded =
        reads && now.columns().stream().map(SnapshotDefinitions::stored).toList().containsAll(kept);
    return now.columns().stream()
        .filter(column -> !kept.contains(stored(column)))
        .filter(column -> !(onlyAdded && needsNoRewrite(column)))
        .noneMatch(column ->
            (now.primaryKey() != null && now.primaryKey().columnIds().contains(column.id()))
                || statement.uses(table.id(), column.id()));
  }

  /** With its present type, if that only allows longer texts. They are all stored alike. */
  private static TableColumn lengthened(TableColumn then, Definition.Table now) {
    SqlType old = then.type();
    return now.columns().stream()
        .filter(column -> column.id() == then.id())
        .map(TableColumn::type)
        .filter(type -> Widening.lengthens(old, type))
        .findAny()
        .map(type -> then.withType(type, then.missingValue()))
        .orElse(then);
  }

  /** Whether older rows have a value for an added column, which its definition tells. */
  private static boolean needsNoRewrite(TableColumn added) {
    return added.missingValue() != null
        || (added.defaultExpression() == null && !added.notNull() && !added.type().isDomain());
  }

  private static List<Definition.Key> nameless(Stream<Definition.Key> keys) {
    return keys.map(key -> key.withName("")).toList();
  }

  private static TableColumn stored(TableColumn column) {
    return column.withDefault(null, Definition.Identity.NONE);
  }
}
