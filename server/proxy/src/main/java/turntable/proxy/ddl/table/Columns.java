package turntable.proxy.ddl.table;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import turntable.catalog.api.Entry;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.edit.Defaults;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.UsedTypes;
import turntable.proxy.ddl.sequence.StoredSequences;
import turntable.proxy.ddl.view.Views;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Binder;
import turntable.sql.bind.Collations;
import turntable.sql.function.ScalarFunction;
import turntable.sql.parse.Parser;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.Identity;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.SchemaChange.*;
import turntable.sql.syntax.Spelling;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;
import turntable.sql.type.Widening;

/** The forms of ALTER TABLE that concern one column. */
public final class Columns {
  private final Editor editor;
  private final Constraints constraints;
  private final long tableId;

  public Columns(Editor editor, Item table) {
    this.editor = editor;
    this.constraints = new Constraints(editor);
    this.tableId = Editor.ofKind(table, Entry.Kind.TABLE).id();
  }

  public void add(AddColumn add) {
    String name = add.column().name();
    if (TableDraft.of(editor, table()).findColumn(name) != null) {
      editor.skip(
          add.ifNotExists(),
          new SqlException(
              SqlState.DUPLICATE_COLUMN,
              "column \"" + name + "\" of relation \"" + table().name() + "\" already exists"));
      return;
    }
    RowMakers.addFields(table(), 1, editor);
    Item table = table();
    TableDraft draft = TableDraft.of(editor, table);
    if (add.column().identity() != null
        && !new PartitionTree(editor.entries(), table).partitions().isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot recursively add identity column to table that has child tables");
    }
    TableColumn column = draft.addColumn(add.column());
    StoredTree stored = column.generated() ? null : column.effectiveDefault();
    String expression = stored == null ? null : editor.sql(stored.expression(), table);
    draft.checkGeneratedColumns();
    BoundStatement bound =
        stored == null
            ? null
            : Binder.bindDefault(
                stored.expression(), name, column.type(), editor.workspace().names());
    if (new PartitionTree(editor.entries(), table)
        .members()
        .allMatch(member -> member.partitioning() != null)) {
      // It has no place for a row, so PostgreSQL computes nothing.
      draft.save();
    } else if (column.generated()) {
      StoredTree computed =
          requireNonNull(draft.definition().column(column.id()).defaultExpression());
      constraints.rewrite(
          table, draft, Map.of(column.id(), editor.sql(computed.expression(), table)));
    } else if (column.type().named() instanceof NamedType.Domain) {
      constraints.rewrite(
          table, draft, Map.of(column.id(), Objects.requireNonNullElse(expression, "NULL")));
    } else if (expression != null
        && bound != null
        && bound.volatility() == ScalarFunction.Volatility.VOLATILE) {
      constraints.rewrite(table, draft, Map.of(column.id(), expression));
    } else {
      Object value = bound == null ? null : editor.workspace().valueForOldRows(bound);
      boolean mustBeEmpty = value == null && column.notNull();
      draft.put(
          column
              .withNotNull(column.notNull() && !mustBeEmpty)
              .withType(
                  column.type(),
                  value == null ? null : Types.codec(column.type()).toBinary(value)));
      draft.save();
      if (mustBeEmpty) {
        setNotNull(new SetNotNull(name, true));
      }
    }
    // A foreign key may refer to a key that is written after it.
    add.column().constraints().stream()
        .sorted(Comparator.comparing(SchemaChange.ForeignKeyConstraint.class::isInstance))
        .forEach(constraint -> constraints.add(table(), constraint));
  }

  public void drop(DropColumn drop) {
    TableColumn column = TableDraft.of(editor, table()).findColumn(drop.column());
    if (column == null && Definition.SYSTEM_COLUMNS.contains(drop.column())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot drop system column \"" + drop.column() + '"');
    }
    if (column == null) {
      editor.skip(
          drop.ifExists(),
          new SqlException(
              SqlState.UNDEFINED_COLUMN,
              "column \""
                  + drop.column()
                  + "\" of relation \""
                  + table().name()
                  + "\" does not exist"));
      return;
    }
    requireNoPartitionKey(column, "drop");
    Drops.drop(List.of(new Part.Column(table(), column)), drop.cascade(), editor);
  }

  private void requireNoPartitionKey(TableColumn column, String verb) {
    new PartitionTree(editor.entries(), table())
        .dividedBy(column.id())
        .findFirst()
        .ifPresent(divided -> {
          throw new SqlException(
              SqlState.INVALID_TABLE_DEFINITION,
              "cannot %s column \"%s\" because it is part of the partition key of relation \"%s\""
                  .formatted(verb, column.name(), divided.name()));
        });
  }

  /** Changes the columns of a table, a view or one partition. */
  public static void change(Item relation, UnaryOperator<TableColumn> change, Editor editor) {
    if (relation.kind() == Entry.Kind.TABLE) {
      TableDraft draft = TableDraft.of(editor, relation);
      relation.table().columns().stream().map(change).forEach(draft::put);
      draft.save();
      return;
    }
    Definition.View view = requireNonNull(relation.view());
    editor.replace(
        relation,
        relation.rel().with(view.withColumns(view.columns().stream().map(change).toList())));
  }

  public void rename(RenameColumn rename) {
    TableColumn column = column(rename.column());
    TableDraft.of(editor, table()).requireFreeColumnName(rename.newName());

    save(column.withName(rename.newName()));
  }

  public void setDefault(SetDefault set) {
    TableColumn column = ordinary(set.column());
    if (column.generated()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "column \""
              + column.name()
              + "\" of relation \""
              + table().name()
              + "\" is a generated column");
    }
    save(
        column.withDefault(
            set.value() == null ? null : Defaults.stored(set.value(), column, editor),
            Identity.NONE));
  }

  public void setNotNull(SetNotNull set) {
    TableColumn column = set.notNull() ? column(set.column()) : ordinary(set.column());
    if (!set.notNull() && isInPrimaryKey(column)) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "column \"" + column.name() + "\" is in a primary key");
    }
    if (set.notNull() && !column.notNull()) {
      constraints.requireNoNulls(table(), column.name());
    }
    save(column.withNotNull(set.notNull()));
  }

  /** The table's, or that of any partition. */
  private boolean isInPrimaryKey(TableColumn column) {
    return new PartitionTree(editor.entries(), table())
        .members()
        .flatMap(member -> Indexes.of(member, editor).stream())
        .map(Indexes::index)
        .anyMatch(index ->
            index.kind() == StoredObject.IndexKind.PRIMARY_KEY
                && index.columnIds().contains(column.id()));
  }

  /** The names of the columns that the USING expressions read. */
  public Set<String> readByUsing(List<SetType> changes) {
    Set<String> names = new HashSet<>();
    for (SetType set : changes) {
      if (set.using() != null) {
        Binder.checkConstraint(
                Parser.parseWrittenExpression("(" + set.using().text() + "\n) IS NULL"),
                editor.entries().asRelation(table()),
                editor.workspace().names())
            .forEach(column -> names.add(column.name()));
      }
    }
    return names;
  }

  /** An identity column must get a type that suits it, even if its statement also drops it. */
  public void retypeSequences(List<SetType> changes) {
    for (SetType set : changes) {
      table().table().columns().stream()
          .filter(column -> column.name().equals(set.column()) && column.isIdentity())
          .forEach(column ->
              new StoredSequences(editor)
                  .retype(StoredSequences.behindIdentity(table(), column, editor), set.type()));
    }
  }

  /** Rewrites the table once, so that every USING expression reads the old row. */
  public void setTypes(List<SetType> changes) {
    Indexes indexes = new Indexes(editor);
    List<Item> affected =
        changes.stream()
            .flatMap(set -> indexes.using(table(), column(set.column())).stream())
            .distinct()
            .toList();

    Relation old = editor.entries().asRelation(table());
    TableDraft draft = TableDraft.of(editor, table());
    Set<Integer> seen = new HashSet<>();
    Set<Definition.Check> checks = new LinkedHashSet<>();
    Set<Part.Check> fieldChecks = new LinkedHashSet<>();
    Map<Integer, String> computed = new HashMap<>();
    boolean keepsRows = true;
    for (SetType set : changes) {
      TableColumn column = column(set.column());
      if (!seen.add(column.id())) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "cannot alter type of column \"" + column.name() + "\" twice");
      }
      constraints.checksOn(table(), column).stream()
          .filter(Definition.Check::isConstraint)
          .forEach(checks::add);
      TableColumn retyped = retyped(column, set);
      draft.put(retyped);
      keepsRows &= Widening.keepsRows(column.type(), retyped.type()) && onlyCasts(set);
      RowMakers.requireNoneToRetype(table(), editor);
      fieldChecks.addAll(FieldReaders.checksToRetest(table(), column, editor));
      if (set.using() != null) {
        computed.put(column.id(), "(" + set.using().text() + "\n)");
      }
    }
    StatedTypes stated = new StatedTypes(editor);
    for (Definition.Check check : checks) {
      Expression typed = stated.in(check.expression().expression(), SqlType.BOOL, old);
      draft.removeConstraint(check.name());
      draft.addCheck(
          check.withExpression(StoredTree.of(stated.withNewOverloads(typed, draft.relation()))));
    }
    affected.forEach(index -> indexes.stateTypes(index, table(), draft.relation()));
    draft.definition().columns().stream()
        .filter(column -> column.generated() && seen.contains(column.id()))
        .forEach(
            column -> Binder.checkGenerated(column, draft.relation(), editor.workspace().names()));
    Item before = table();
    if (!affected.isEmpty()) {
      indexes.recheck(affected, draft.save());
      indexes.putComputations(draft, table());
    }
    constraints.rewrite(
        before,
        draft,
        computed,
        checks.stream()
            .filter(Definition.Check::valid)
            .map(Definition.Check::name)
            .collect(Collectors.toSet()));
    if (keepsRows) {
      editor.workspace().noteMereCopy(before);
    }
    fieldChecks.forEach(check -> constraints.retest(editor.get(check.item().id()), check.name()));
    new ForeignKeys(editor).recheck(tableId, seen);
  }

  /** Whether it has no USING, or one that says what would be done without. */
  private static boolean onlyCasts(SetType set) {
    if (set.using() == null) {
      return true;
    }
    Expression value = set.using().tree();
    if (value instanceof Expression.Cast cast && Spelling.same(cast.type(), set.type())) {
      value = cast.operand();
    }
    return value instanceof Expression.ColumnName name
        && name.parts().getLast().equals(set.column());
  }

  private TableColumn retyped(TableColumn column, SetType set) {
    requireNoPartitionKey(column, "alter");
    if (new Views(editor).anyNames(table(), column)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot alter type of a column used by a view or rule");
    }
    if (new PartitionTree(editor.entries(), table())
        .members()
        .flatMap(member -> member.triggers().stream())
        .anyMatch(trigger -> trigger.uses(column.id()))) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot alter type of a column used in a trigger definition");
    }
    if (!constraints.generatedFrom(table(), column).isEmpty()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot alter type of a column used by a generated column");
    }

    SqlType type =
        UsedTypes.storable(
            column.name(),
            Collations.checked(
                Binder.resolveType(set.type(), editor.workspace().names()), set.collation()));
    if (column.generated()) {
      if (set.using() != null) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_DEFINITION,
            "cannot specify USING when altering type of generated column");
      }
    } else if (column.defaultExpression() != null && !column.isIdentity()) {
      return column
          .withDefault(Defaults.retyped(column, type, editor), Identity.NONE)
          .withType(type, null)
          .withCollation(set.collation());
    }
    return column.withType(type, null).withCollation(set.collation());
  }

  public void addIdentity(AddIdentity add) {
    TableColumn column = column(add.column());
    if (!List.of(SqlType.INT2, SqlType.INT4, SqlType.INT8).contains(column.type())) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "identity column type must be smallint, integer, or bigint");
    }
    if (!column.notNull() || column.defaultExpression() != null) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "column \""
              + column.name()
              + "\" must be NOT NULL and have no default before identity can be added");
    }
    save(TableDraft.of(editor, table()).withIdentity(column, add.identity()));
  }

  public void dropIdentity(DropIdentity drop) {
    TableColumn column = column(drop.column());
    if (!column.isIdentity()) {
      editor.skip(drop.ifExists(), isNot("an identity", column));
      return;
    }
    Drops.drop(
        List.of(
            new Part.Default(table(), column),
            new Part.Whole(StoredSequences.behindIdentity(table(), column, editor))),
        false,
        editor);
  }

  public void changeIdentity(SchemaChange.ChangeIdentity change) {
    TableColumn column = column(change.column());
    if (!column.isIdentity()) {
      throw isNot("an identity", column);
    }
    new StoredSequences(editor)
        .change(StoredSequences.behindIdentity(table(), column, editor), change.sequence());
    if (change.always() != null) {
      save(
          column.withDefault(
              column.defaultExpression(), change.always() ? Identity.ALWAYS : Identity.BY_DEFAULT));
    }
  }

  public void dropExpression(SchemaChange.DropExpression drop) {
    TableColumn column = column(drop.column());
    if (column.generated() || editor.skip(drop.ifExists(), isNot("a stored generated", column))) {
      save(column.withDefault(null, Identity.NONE));
    }
  }

  private static SqlException isNot(String kind, TableColumn column) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "column \"" + column.name() + "\" is not " + kind + " column");
  }

  private Item table() {
    return editor.get(tableId);
  }

  private TableColumn column(String name) {
    return Editor.column(table(), name);
  }

  private TableColumn ordinary(String name) {
    if (column(name).isIdentity()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "column \"" + name + "\" of relation \"" + table().name() + "\" is an identity column");
    }
    return column(name);
  }

  private void save(TableColumn column) {
    TableDraft draft = TableDraft.of(editor, table());
    draft.put(column);
    draft.save();
  }
}
