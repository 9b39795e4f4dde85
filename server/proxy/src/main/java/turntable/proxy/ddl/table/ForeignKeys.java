package turntable.proxy.ddl.table;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.engineapi.LockMode;
import turntable.metadata.Item;
import turntable.metadata.Link;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.GeneratedNames;
import turntable.proxy.ddl.edit.Workspace;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Casts;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.KeyRules;
import turntable.sql.schema.KeyRules.Action;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredObject.ForeignKey;
import turntable.sql.schema.StoredObject.KeyEnd;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.SchemaChange.ForeignKeyConstraint;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Adds, changes and drops foreign keys, under locks on both of their tables. */
public final class ForeignKeys {
  private static final int MAX_COLUMNS = 32;

  /** Within each of these, {@code =} compares any two types exactly. */
  private static final List<Set<TypeKind>> FAMILIES =
      List.of(
          Set.of(TypeKind.INT2, TypeKind.INT4, TypeKind.INT8),
          Set.of(TypeKind.TEXT, TypeKind.VARCHAR),
          Set.of(TypeKind.FLOAT4, TypeKind.FLOAT8),
          Set.of(TypeKind.DATE, TypeKind.TIMESTAMP));

  private final Editor editor;

  public ForeignKeys(Editor editor) {
    this.editor = editor;
  }

  /** With {@code empty}, the table has no rows to check. */
  Item add(Item holder, ForeignKeyConstraint written, boolean empty) {
    Item table =
        holder.partition() == null ? holder : PartitionTree.of(holder, editor.entries()).table();
    Item parent = editor.table(written.parent());
    if (holder.partition() != null
        && (holder.partitioning() != null || parent.partitioning() != null || written.notValid())) {
      throw SqlException.unsupported(
          "a foreign key of one partition that is divided, refers to a partitioned table or is NOT VALID");
    }
    if (!empty && written.notValid() && table.partitioning() != null) {
      throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE,
              "cannot add NOT VALID foreign key on partitioned table \"%s\" referencing relation \"%s\""
                  .formatted(table.name(), parent.name()))
          .with('D', "This feature is not yet supported on partitioned tables.");
    }
    if (editor.isTemporary(table) != editor.isTemporary(parent)
        || (parent.isUnlogged() && !table.isUnlogged())) {
      String kind = editor.isTemporary(table) ? "temporary" : "permanent";
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "constraints on " + kind + " tables may reference only " + kind + " tables");
    }
    String name =
        holder.partition() == null
            ? name(table, written)
            : new PartitionConstraints(editor)
                .freeName(holder, written.name(), written.columns(), "fkey");
    KeyEnd from = new KeyEnd(table.id(), ids(table, written.columns()), true);
    List<Integer> cleared = ids(table, written.cleared()).stream().distinct().toList();
    if (!from.columnIds().containsAll(cleared)) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "a column in the ON DELETE SET action must be part of the foreign key");
    }
    KeyEnd to = referenced(parent, written.parentColumns());
    Item index = indexBehind(to, parent, written.parentColumns().isEmpty());
    editor.rights().require(parent, Access.Privilege.REFERENCES);
    requireSettable(from.columnsIn(table.table()), written.rules());
    if (from.columnIds().size() != to.columnIds().size()) {
      throw new SqlException(
          SqlState.INVALID_FOREIGN_KEY,
          "number of referencing and referenced columns for foreign key disagree");
    }
    ForeignKey key =
        new ForeignKey(
            name,
            from,
            to,
            written.rules(),
            cleared,
            empty || !written.notValid(),
            List.of(index.id()),
            holder.partition() == null ? null : holder.id());
    redefineTables(key, LockMode.SHARE_ROW_EXCLUSIVE);
    long id = editor.workspace().newId();
    Item item =
        editor.create(
            id,
            new Entry.Name(Entry.Space.RECORD, 0, "constraint/" + id),
            Entry.Kind.CONSTRAINT,
            key);
    check(item, !empty && key.valid());
    return item;
  }

  private String name(Item table, ForeignKeyConstraint written) {
    TableDraft draft = TableDraft.of(editor, table);
    if (written.name() == null) {
      // A dump must leave PostgreSQL the names of its copies.
      Set<String> copies =
          new KeyCopies(editor.entries())
              .of(table).stream().map(KeyCopies.Copy::name).collect(Collectors.toSet());
      return GeneratedNames.choose(
          table.name(),
          written.columns(),
          "fkey",
          name -> draft.hasConstraint(name) || copies.contains(name));
    }
    draft.requireFreeConstraintName(written.name());
    return written.name();
  }

  private static List<Integer> ids(Item table, List<String> columns) {
    if (columns.size() > MAX_COLUMNS) {
      throw new SqlException(
          SqlState.TOO_MANY_COLUMNS,
          "cannot have more than " + MAX_COLUMNS + " keys in a foreign key");
    }
    if (columns.stream().anyMatch(Definition.SYSTEM_COLUMNS::contains)) {
      throw SqlException.unsupported("a system column in a foreign key");
    }
    return columns.stream().map(column -> Editor.column(table, column).id()).toList();
  }

  private KeyEnd referenced(Item parent, List<String> columns) {
    Definition.Key primary = parent.table().primaryKey();
    if (columns.isEmpty()) {
      if (primary == null) {
        throw noPrimaryKey(parent);
      }
      return new KeyEnd(parent.id(), primary.columnIds(), true);
    }
    KeyEnd end = new KeyEnd(parent.id(), ids(parent, columns), true);
    if (Set.copyOf(columns).size() < columns.size()) {
      throw new SqlException(
          SqlState.INVALID_FOREIGN_KEY,
          "foreign key referenced-columns list must not contain duplicates");
    }
    return end;
  }

  /** The primary key's if no columns were listed, and otherwise the oldest that fits. */
  private Item indexBehind(KeyEnd end, Item parent, boolean primary) {
    return editor.entries().indexesOn(end).stream()
        .filter(index ->
            Indexes.index(index).isValid()
                && (!primary || Indexes.index(index).kind() == StoredObject.IndexKind.PRIMARY_KEY))
        .findFirst()
        .orElseThrow(() -> primary ? noPrimaryKey(parent) : noUniqueKey(end, parent));
  }

  private SqlException noUniqueKey(KeyEnd end, Item parent) {
    if (Indexes.of(parent, editor).stream()
        .map(Indexes::shape)
        .anyMatch(shape ->
            shape.nullsEqual()
                && shape.where() == null
                && Set.copyOf(shape.columnIds()).equals(Set.copyOf(end.columnIds())))) {
      return SqlException.unsupported("a foreign key to a key with NULLS NOT DISTINCT");
    }
    return new SqlException(
        SqlState.INVALID_FOREIGN_KEY,
        "there is no unique constraint matching given keys for referenced table \""
            + parent.name()
            + '"');
  }

  private static SqlException noPrimaryKey(Item parent) {
    return new SqlException(
        SqlState.UNDEFINED_OBJECT,
        "there is no primary key for referenced table \"" + parent.name() + '"');
  }

  /** For an index that has taken another's place. */
  void passOn(Item former, Item index) {
    for (Item item : editor.entries().foreignKeysTo(Indexes.index(index).tableId()).toList()) {
      List<Long> ids = item.foreignKey().indexIds();
      if (ids.contains(former.id())) {
        editor.replace(
            item,
            item.foreignKey()
                .restingOn(ids.stream().map(id -> id == former.id() ? index.id() : id).toList()));
      }
    }
  }

  private static void requireSettable(List<TableColumn> columns, KeyRules rules) {
    Set<Action> setting = Set.of(Action.SET_NULL, Action.SET_DEFAULT);
    boolean onUpdate = rules.onUpdate() == Action.CASCADE || setting.contains(rules.onUpdate());
    if ((onUpdate || setting.contains(rules.onDelete()))
        && columns.stream().anyMatch(TableColumn::generated)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "invalid ON "
              + (onUpdate ? "UPDATE" : "DELETE")
              + " action for foreign key constraint containing generated column");
    }
  }

  /**
   * Checks that the columns can be compared, and with {@code rows} that each row has its parent.
   */
  private void check(Item item, boolean rows) {
    Link link = Link.of(item, editor.entries());
    for (int i = 0; i < link.child().columns().size(); i++) {
      requireComparable(link.child().columns().get(i), link.parent().columns().get(i), item.name());
    }
    if (rows) {
      requireParents(link, editor.get(link.key().holderId()));
    }
  }

  /**
   * The rows of a new partition are checked now, even under a key that is deferred or turned off.
   */
  void requireParents(Item table, Item partition) {
    for (Item key : editor.entries().foreignKeysOf(table).toList()) {
      Link link = Link.of(key, editor.entries());
      editor.workspace().lock(link.parent().table(), LockMode.SHARE_ROW_EXCLUSIVE, false);
      requireParents(link, partition);
    }
  }

  private static void requireComparable(TableColumn child, TableColumn parent, String name) {
    SqlType from = child.type().unmodified();
    SqlType to = parent.type().unmodified();
    boolean scalars = !from.array() && !to.array();
    boolean noOperator = isDomainOverEnum(child.type()) || isDomainOverEnum(parent.type());
    if (!noOperator
        && (from.equals(to)
            || (scalars
                && FAMILIES.stream()
                    .anyMatch(
                        family -> family.contains(from.kind()) && family.contains(to.kind()))))) {
      return;
    }
    if (noOperator
        || !scalars
        || (Casts.find(from, to, Casts.Context.IMPLICIT) == null
            && (Types.category(from) != 'D' || Types.category(to) != 'D'))) {
      throw new SqlException(
              SqlState.DATATYPE_MISMATCH,
              "foreign key constraint \"" + name + "\" cannot be implemented")
          .with(
              'D',
              "Key columns \""
                  + child.name()
                  + "\" and \""
                  + parent.name()
                  + "\" are of incompatible types: "
                  + Types.displayName(from)
                  + " and "
                  + Types.displayName(to)
                  + ".");
    }
    // Otherwise equality would depend on the time zone, or on which side is converted.
    if (to.kind() == TypeKind.TIMESTAMPTZ || !Casts.comparisonType("=", from, to).equals(to)) {
      throw SqlException.unsupported(
          "a foreign key from " + Types.displayName(from) + " to " + Types.displayName(to));
    }
  }

  /** PostgreSQL cannot compare one, and so would not restore the key. */
  private static boolean isDomainOverEnum(SqlType type) {
    return type.isDomain() && !type.array() && type.kind() == TypeKind.ENUM;
  }

  private void requireParents(Link link, Item children) {
    Workspace workspace = editor.workspace();
    workspace.lock(link.child().table());
    workspace.lock(link.parent().table(), LockMode.ROW_SHARE, false);
    List<String> columns = link.child().quoted("c.");
    String present = String.join(" IS NOT NULL AND ", columns) + " IS NOT NULL";
    String partly =
        "NOT (" + present + ") AND (" + String.join(" IS NOT NULL OR ", columns) + " IS NOT NULL)";
    if (link.key().rules().full() && firstKey(link, children, partly) != null) {
      throw link.fromPartition(leafWith(link, children, partly)).partlyNull(editor.entries());
    }
    String orphan =
        "%s AND NOT EXISTS (SELECT 1 FROM %s p WHERE %s)"
            .formatted(present, link.parent().sqlName(), link.join());
    String key = firstKey(link, children, orphan);
    if (key != null) {
      Item leaf = leafWith(link, children, orphan);
      String own = leaf.equals(children) ? key : firstKey(link, leaf, orphan);
      throw link.fromPartition(leaf)
          .notPresent(
              editor.rights().readsAllOf(link.child().table()) ? own : null, editor.entries());
    }
  }

  private Item leafWith(Link link, Item children, String condition) {
    return PartitionTree.of(children, editor.entries())
        .leafWith(children, rows -> firstKey(link, children, rows + " AND " + condition) != null);
  }

  private @Nullable String firstKey(Link link, Item children, String condition) {
    return editor
        .workspace()
        .firstText(
            // No later statement needs the rows of its snapshot to keep the key.
            List.of(),
            "SELECT pg_catalog.concat_ws(', ', %s) FROM %s c WHERE %s LIMIT 1"
                .formatted(
                    String.join(", ", link.child().quoted("c.")),
                    editor.entries().sqlName(children),
                    condition));
  }

  /** After these columns of a table have been given new types and values. */
  void recheck(long tableId, Set<Integer> columnIds) {
    for (Item item : editor.entries().foreignKeys(tableId).toList()) {
      if (Stream.of(item.foreignKey().child(), item.foreignKey().parent())
          .anyMatch(end ->
              end.tableId() == tableId && !Collections.disjoint(end.columnIds(), columnIds))) {
        redefineTables(item.foreignKey(), LockMode.ACCESS_EXCLUSIVE);
        check(item, item.foreignKey().valid());
      }
    }
  }

  public Optional<Item> find(Item table, String name) {
    return editor.entries().foreignKeysOf(table).filter(key -> key.name().equals(name)).findFirst();
  }

  public void validate(Item item) {
    if (!item.foreignKey().valid()) {
      // Writes have kept the key since it was added, so they may go on.
      check(editor.replace(item, item.foreignKey().validated()), true);
    }
  }

  public void retime(Item table, SchemaChange.RetimeConstraint retime) {
    Item item =
        find(table, retime.name())
            .orElseThrow(() ->
                new SqlException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "constraint \""
                        + retime.name()
                        + "\" of relation \""
                        + table.name()
                        + "\" is not a foreign key constraint"));
    // No plan has the timing in it, so the parent's writers may go on.
    editor.replace(item, item.foreignKey().with(item.foreignKey().rules().with(retime.timing())));
  }

  /** Says whether writes to a table heed the keys from and to it. */
  public void enforce(Item table, boolean on) {
    editor.workspace().lock(table);
    UnaryOperator<KeyEnd> change =
        end -> end.tableId() == table.id() ? new KeyEnd(end.tableId(), end.columnIds(), on) : end;
    for (Item item : editor.entries().foreignKeys(table.id()).toList()) {
      editor.rights().requireAdministrator("enable or disable the triggers of a foreign key");
      ForeignKey key = item.foreignKey();
      if (key.partitionId() != null && key.child().tableId() == table.id()) {
        continue; // It is the partition's own.
      }
      redefine(table.id(), LockMode.SHARE_ROW_EXCLUSIVE);
      editor.replace(
          item,
          new ForeignKey(
              key.name(),
              change.apply(key.child()),
              change.apply(key.parent()),
              key.rules(),
              key.clearedIds(),
              key.valid(),
              key.indexIds(),
              key.partitionId()));
    }
  }

  void drop(Item item) {
    redefineTables(item.foreignKey(), LockMode.ACCESS_EXCLUSIVE);
    editor.drop(item);
  }

  /** The tables of a TRUNCATE, with those that refer to them. */
  public List<Item> withChildren(List<Item> named, boolean cascade) {
    List<Item> tables = new ArrayList<>(named);
    Set<Item> seen = new HashSet<>(named);
    for (int i = 0; i < tables.size(); i++) {
      Item parent = tables.get(i);
      for (Item key : editor.entries().foreignKeysTo(parent.id()).toList()) {
        Item child = editor.get(key.foreignKey().child().tableId());
        if (!seen.add(child)) {
          continue;
        }
        if (cascade && key.foreignKey().partitionId() != null) {
          throw SqlException.unsupported("TRUNCATE that cascades to one partition");
        }
        if (!cascade) {
          throw new SqlException(
                  SqlState.FEATURE_NOT_SUPPORTED,
                  "cannot truncate a table referenced in a foreign key constraint")
              .with('D', "Table \"" + child.name() + "\" references \"" + parent.name() + "\".")
              .with(
                  'H',
                  "Truncate table \""
                      + child.name()
                      + "\" at the same time, or use TRUNCATE ... CASCADE.");
        }
        editor
            .workspace()
            .notice(
                new SqlException(
                    SqlState.SUCCESSFUL_COMPLETION,
                    "truncate cascades to table \"" + child.name() + '"'));
        tables.add(child);
      }
    }
    return tables;
  }

  /** Locks both tables, and makes every plan for them stale. */
  private void redefineTables(ForeignKey key, LockMode mode) {
    LongStream.of(key.child().tableId(), key.parent().tableId())
        .distinct()
        .forEach(id -> redefine(id, mode));
  }

  private void redefine(long tableId, LockMode mode) {
    Item table = editor.get(tableId);
    editor.workspace().lock(table, mode, false);
    editor.replaceUnlocked(table, table.entry().name(), table.object());
  }

  /**
   * Gives a detached table its partition's key. Its rows keep that, or their checks are waiting.
   */
  void copy(Item key, Item partition, Item table) {
    Item copy = copy(Link.of(key, editor.entries()), table);
    editor.workspace().passChecks(key, partition, copy);
  }

  /** The same key for a table or a partition that has just taken over its rows. */
  Item copy(Link link, Item table) {
    Item key = link.item();
    Function<List<Definition.TableColumn>, List<String>> names =
        columns -> columns.stream().map(Definition.TableColumn::name).toList();
    Item parent = link.parent().table();
    Item copy =
        add(
            table,
            new ForeignKeyConstraint(
                key.name(),
                names.apply(link.child().columns()),
                new QualifiedName(editor.entries().schemaName(parent), parent.name(), 0),
                names.apply(link.parent().columns()),
                link.key().rules(),
                link.key().clearedIds().isEmpty() ? List.of() : names.apply(link.cleared()),
                !link.key().valid()),
            link.key().valid() && !editor.workspace().hasChecksOn(parent));
    return editor.replace(copy, copy.foreignKey().restingOn(link.key().indexIds()));
  }
}
