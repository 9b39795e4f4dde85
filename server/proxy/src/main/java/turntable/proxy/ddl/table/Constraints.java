package turntable.proxy.ddl.table;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.Workspace;
import turntable.proxy.ddl.trigger.StoredTriggers;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Binder;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredObject.IndexKind;
import turntable.sql.show.Definitions;
import turntable.sql.syntax.Expression.ColumnId;
import turntable.sql.syntax.IndexShape;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.SchemaChange.*;
import turntable.sql.syntax.SchemaChange.CheckConstraint;
import turntable.sql.syntax.SchemaChange.Constraint;
import turntable.sql.syntax.SchemaChange.KeyConstraint;

/**
 * Adds constraints to a table that may hold rows, and takes them away. Rows are checked under the
 * table's lock.
 */
public final class Constraints {
  /** No stored schema can have this name. */
  static final String SCHEMA_OF_OLD_ROWS = "pg_before";

  private final Editor editor;
  private final Workspace workspace;

  public Constraints(Editor editor) {
    this.editor = editor;
    this.workspace = editor.workspace();
  }

  void add(Item table, Constraint constraint) {
    add(table, constraint, false);
  }

  public void add(Item table, Constraint constraint, boolean only) {
    switch (constraint) {
      case SchemaChange.ForeignKeyConstraint key -> new ForeignKeys(editor).add(table, key, false);
      case KeyConstraint key
          when only
              && key.primary()
              && !new PartitionTree(editor.entries(), table).partitions().isEmpty() ->
          addPrimaryKeyToOnly(table, key);
      case KeyConstraint key ->
          addKey(
              table,
              key.name(),
              key.primary() ? IndexKind.PRIMARY_KEY : IndexKind.UNIQUE_CONSTRAINT,
              key.shape(),
              !(only && table.partitioning() != null));
      case CheckConstraint written -> {
        TableDraft draft = TableDraft.of(editor, table);
        Definition.Check check = draft.addCheck(written);
        if (table.partitioning() != null) {
          PartitionUpkeep.requireInherited(check, table);
        }
        workspace.lock(table);
        requireKept(check, table);
        draft.save();
      }
    }
  }

  void addKey(Item table, @Nullable String name, IndexKind kind, IndexShape shape) {
    addKey(table, name, kind, shape, true);
  }

  /** Without {@code check}, the caller knows that the rows keep a key that is not primary. */
  void addKey(Item table, @Nullable String name, IndexKind kind, IndexShape shape, boolean check) {
    workspace.lock(table);
    TableDraft draft = TableDraft.of(editor, table);
    Definition.Key key = draft.addKey(name, kind, shape);
    if (kind == IndexKind.PRIMARY_KEY) {
      resort(table, draft);
      return;
    }
    if (check) {
      requireDistinct(table, key.name(), shape);
    }
    draft.save();
  }

  /** It holds for each partition from when that has it, as a unique key does. */
  private void addPrimaryKeyToOnly(Item table, KeyConstraint written) {
    TableDraft draft = TableDraft.of(editor, table);
    Definition.Key key = draft.addKey(written.name(), IndexKind.PRIMARY_KEY, written.shape());
    if (!key.columnIds().stream().allMatch(id -> table.table().column(id).notNull())) {
      throw new SqlException(
              SqlState.INVALID_TABLE_DEFINITION, "constraint must be added to child tables too")
          .with('H', "Do not specify the ONLY keyword.");
    }
    draft.postponePrimaryKey();
    draft.save();
  }

  void requireDistinct(Item table, String name, IndexShape shape) {
    workspace.lock(table);
    if (workspace.anyRow(table, duplicates(table, shape))) {
      throw duplicated(name, shape, table);
    }
  }

  /** A query that has a row if two of the table's rows share a key. */
  String duplicates(Item table, IndexShape shape) {
    List<String> values =
        shape.keys().stream()
            .map(key ->
                editor.sql(key.value(), table) + (key.collation() == null ? "" : " COLLATE \"C\""))
            .toList();
    List<String> labels = IntStream.range(0, values.size()).mapToObj(i -> "k" + i).toList();
    return "SELECT 1 FROM (SELECT %s FROM %s WHERE %s\n) AS keys (%s) WHERE %s GROUP BY %4$s HAVING pg_catalog.count(*) > 1 LIMIT 1"
        .formatted(
            String.join(", ", values),
            editor.entries().sqlName(table),
            shape.where() == null ? "true" : editor.sql(shape.where(), table),
            String.join(", ", labels),
            shape.nullsEqual()
                ? "true"
                : String.join(" IS NOT NULL AND ", labels) + " IS NOT NULL");
  }

  static SqlException duplicated(String name, IndexShape shape, Item table) {
    return new SqlException(
            SqlState.UNIQUE_VIOLATION, "could not create unique index \"" + name + "\"")
        .with(
            'D',
            "Key ("
                + shape.keys().stream()
                    .map(key -> Definitions.ofKey(key.value(), table.table()))
                    .collect(Collectors.joining(", "))
                + ") is duplicated.")
        .with('n', name);
  }

  public void adopt(Item table, SchemaChange.AdoptIndex adopt) {
    Item item =
        Indexes.of(table, editor).stream()
            .filter(index -> index.name().equals(adopt.index()))
            .findFirst()
            .orElseThrow(() ->
                new SqlException(
                    SqlState.UNDEFINED_OBJECT, "index \"" + adopt.index() + "\" does not exist"));
    StoredObject.Index index = (StoredObject.Index) item.object();
    if (index.kind() != IndexKind.UNIQUE) {
      throw index.kind() == IndexKind.PLAIN
          ? new SqlException(
              SqlState.WRONG_OBJECT_TYPE, "\"" + item.name() + "\" is not a unique index")
          : new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "index \"" + item.name() + "\" is already associated with a constraint");
    }
    IndexShape shape = Indexes.shape(item);
    if (shape.computes()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          shape.where() != null
              ? "\"" + item.name() + "\" is a partial index"
              : "index \"" + item.name() + "\" contains expressions");
    }
    if (!shape.keys().stream().allMatch(IndexShape.Key::sortsByDefault)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "index \"" + item.name() + "\" does not have default sorting behavior");
    }
    drop(table, item.name());
    String name = Objects.requireNonNullElse(adopt.name(), item.name());
    addKey(
        editor.get(table.id()),
        name,
        adopt.primary() ? IndexKind.PRIMARY_KEY : IndexKind.UNIQUE_CONSTRAINT,
        shape,
        false);
    Item made = indexOfKey(table, name).orElseThrow();
    new ForeignKeys(editor)
        .passOn(item, editor.replace(made, Indexes.index(made).numbered(index.rank())));
  }

  private void requireKept(Definition.Check check, Item table) {
    if (check.valid()
        && workspace.anyRow(
            table, rowsWhere(table, "NOT " + editor.sql(check.expression().expression(), table)))) {
      throw violated(check, table);
    }
  }

  private static SqlException violated(Definition.Check check, Item table) {
    return new SqlException(
            SqlState.CHECK_VIOLATION,
            "check constraint \""
                + check.name()
                + "\" of relation \""
                + table.name()
                + "\" is violated by some row")
        .with('n', check.name());
  }

  /** For a check whose meaning a change to another definition may have changed. */
  void retest(Item table, String name) {
    Definition.Check check =
        table.table().checks().stream()
            .filter(each -> each.name().equals(name))
            .findFirst()
            .orElseThrow();
    var _ =
        Binder.checkConstraint(
            check.expression().expression(), editor.entries().asRelation(table), workspace.names());
    workspace.lock(table);
    requireKept(check, table);
  }

  /** Writers go on meanwhile, since they test their own rows. */
  public void validate(Item table, String name) {
    for (Definition.Check check : table.table().checks()) {
      if (check.name().equals(name) && !check.valid()) {
        requireKept(check.validated(), table);
        TableDraft draft = TableDraft.of(editor, table);
        draft.validateChecks(name::equals);
        draft.save();
      }
    }
  }

  void requireNoNulls(Item table, String column) {
    if (anyRow(table, Identifiers.quote(column) + " IS NULL")) {
      throw new SqlException(
          SqlState.NOT_NULL_VIOLATION,
          "column \"" + column + "\" of relation \"" + table.name() + "\" contains null values");
    }
  }

  /** As {@link #drop}, after the views and foreign keys that rely on the constraint. */
  public void dropWithViews(Item table, String name, boolean cascade) {
    StoredTriggers.ofConstraint(table, name)
        .ifPresent(trigger -> {
          throw new SqlException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop %s because %s requires it"
                  .formatted(
                      new Part.Check(table, name).describe(editor),
                      new Part.OwnTrigger(table, trigger).describe(editor)));
        });
    ForeignKeys foreignKeys = new ForeignKeys(editor);
    Optional<Item> foreign = foreignKeys.find(table, name);
    if (foreign.isPresent()) {
      workspace.requireIdle(
          editor.get(foreign.get().foreignKey().parent().tableId()), "ALTER TABLE");
      foreignKeys.drop(foreign.get());
      return;
    }
    Drops.drop(
        List.of(
            indexOfKey(table, name).<Part>map(Part.Whole::new).orElse(new Part.Check(table, name))),
        cascade,
        editor);
  }

  /** Drops a check, or a key with its index. */
  void drop(Item table, String name) {
    TableDraft draft = TableDraft.of(editor, table);
    draft.removeConstraint(name);
    indexOfKey(table, name).ifPresent(editor::drop);
    if (Objects.equals(draft.definition().primaryKey(), table.table().primaryKey())) {
      draft.save();
    } else {
      resort(table, draft);
    }
  }

  /** Renames a check, a foreign key, or a key with its index. */
  public void rename(Item table, String from, String to) {
    if (StoredTriggers.ofConstraint(table, from).isPresent()) {
      throw SqlException.unsupported("renaming the constraint of a trigger");
    }
    ForeignKeys foreignKeys = new ForeignKeys(editor);
    Optional<Item> foreign = foreignKeys.find(table, from);
    if (foreign.isPresent()) {
      TableDraft.of(editor, table).requireFreeConstraintName(to);
      editor.replace(foreign.get(), foreign.get().foreignKey().withName(to));
      return;
    }
    indexOfKey(table, from)
        .ifPresent(index -> {
          editor.claim(index.parent(), to, false);
          editor.replace(index, Editor.relationName(index.parent(), to), index.object());
        });
    TableDraft draft = TableDraft.of(editor, table);
    draft.renameConstraint(from, to);
    draft.save();
  }

  /** Saves a draft with another primary key, by which the files are sorted. */
  void resort(Item table, TableDraft draft) {
    rewrite(table, draft, Map.of());
    workspace.noteMereCopy(table);
  }

  /** Saves the draft and writes every row anew. {@code computed} gives expressions by column id. */
  void rewrite(Item table, TableDraft draft, Map<Integer, String> computed) {
    rewrite(table, draft, computed, Set.of());
  }

  void rewrite(Item table, TableDraft draft, Map<Integer, String> computed, Set<String> retested) {
    Item saved = draft.save();
    List<String> values = new ArrayList<>();
    for (TableColumn column : saved.table().columns()) {
      values.add(computed.getOrDefault(column.id(), Identifiers.quote(column.name())));
    }
    Relation before = new Relation(table.id(), SCHEMA_OF_OLD_ROWS, table.name(), table.table());
    String query =
        "SELECT "
            + String.join(", ", values)
            + " FROM "
            + Identifiers.quote(before.schema(), before.name());
    workspace.rewrite(saved, query, before, retested);
  }

  /** The checks that read a column. */
  List<Definition.Check> checksOn(Item table, TableColumn column) {
    return table.table().checks().stream()
        .filter(check ->
            check.expression().names(column.id()) || check.expression().names(ColumnId.WHOLE))
        .toList();
  }

  /** Leaves out those that read it only as part of a whole row, which do without it. */
  List<Definition.Check> checksNaming(Item table, TableColumn column) {
    return table.table().checks().stream()
        .filter(check -> check.expression().names(column.id()))
        .toList();
  }

  /** The generated columns that read a column. */
  List<TableColumn> generatedFrom(Item table, TableColumn column) {
    return table.table().columns().stream()
        .filter(other ->
            other.generated() && requireNonNull(other.defaultExpression()).names(column.id()))
        .toList();
  }

  /** A unique index is a key of the table, but no constraint. */
  public boolean exists(Item table, String name) {
    return TableDraft.of(editor, table).hasConstraint(name)
        && indexOfKey(table, name)
            .filter(item -> Indexes.index(item).kind() == IndexKind.UNIQUE)
            .isEmpty();
  }

  private Optional<Item> indexOfKey(Item table, String name) {
    return Indexes.of(table, editor).stream()
        .filter(index ->
            index.name().equals(name)
                && ((StoredObject.Index) index.object()).kind() != IndexKind.PLAIN)
        .findFirst();
  }

  boolean anyRow(Item table, String condition) {
    workspace.lock(table);
    return workspace.anyRow(table, rowsWhere(table, condition));
  }

  String rowsWhere(Item table, String condition) {
    return "SELECT 1 FROM " + editor.entries().sqlName(table) + " WHERE " + condition + " LIMIT 1";
  }
}
