package turntable.proxy.ddl.table;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.GeneratedNames;
import turntable.proxy.ddl.edit.UsedTypes;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.RowExpression;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.EqualNulls;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Partition;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredObject.IndexKind;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.ColumnId;
import turntable.sql.syntax.IndexShape;
import turntable.sql.syntax.SchemaChange.CreateIndex;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * A table's indexes. A unique one is a key of the table, and any other is listed in its definition.
 * Their expressions are computed for each new row, since their errors keep that row out. Storage
 * builds an index once it is committed.
 */
public final class Indexes {
  private final Editor editor;

  public Indexes(Editor editor) {
    this.editor = editor;
  }

  public static List<Item> of(Item table, Editor editor) {
    return of(table, editor.entries());
  }

  private static List<Item> of(Item table, Entries entries) {
    return entries.dependents(table.id()).filter(item -> item.kind() == Entry.Kind.INDEX).toList();
  }

  /** What storage is to keep for the table's entries. */
  public static List<Definition.Index> declared(
      Item table, Definition.Table definition, Entries entries) {
    return StoredObject.Index.declared(
        of(table, entries).stream().sorted(Comparator.comparingLong(Item::id)).map(Indexes::index),
        definition);
  }

  /** A key as its entry now puts it, whose expressions or reach may have changed. */
  public static Definition.Key current(
      Definition.Key key, Item table, Definition.Table definition, Entries entries) {
    if (key.computed() == null && table.partitioning() == null) {
      return key;
    }
    Item item =
        of(table, entries).stream()
            .filter(each -> each.name().equals(key.name()))
            .findFirst()
            .orElseThrow();
    StoredObject.Index index = index(item);
    return index.asKey(
        key.name(),
        key.columnIds(),
        index.enforced().computes()
                || index.shape().nullsEqual()
                || !index.columnIds().equals(key.columnIds())
            ? index.kept(definition)
            : null,
        PartitionIndexes.reachOf(item, new PartitionTree(entries, table)));
  }

  public static StoredObject.Index index(Item item) {
    return (StoredObject.Index) item.object();
  }

  static IndexShape shape(Item item) {
    return index(item).shape();
  }

  public void create(CreateIndex create) {
    Item named = editor.relation(create.table());
    // With ONLY, it holds just for the partitions that have the same already.
    create(create, !create.table().only() || named.partitioning() == null);
  }

  /** Null if it exists already. Without {@code check}, the caller answers for the table's rows. */
  @Nullable Item create(CreateIndex create, boolean check) {
    Item named = editor.relation(create.table());
    if (named.partitioning() != null && create.concurrently()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot create index on partitioned table \"" + named.name() + "\" concurrently");
    }
    if (named.partition() != null) {
      addToPartition(named, create);
      return null;
    }
    Item table = Editor.ofKind(named, Entry.Kind.TABLE);
    editor.rights().requireOwner(table);
    if (!create.concurrently()) {
      editor.workspace().lock(table);
    }
    requireIdle(table, create);
    editor.rights().require(editor.get(table.parent()), Access.Privilege.CREATE);
    IndexMethods.check(create.shape(), create.unique());
    IndexShape shape = checked(create.shape(), table);
    if (create.name() != null
        && !editor.claim(table.parent(), create.name(), create.ifNotExists())) {
      return null;
    }
    if (!shape.isBuilt()) {
      editor
          .workspace()
          .notice(
              new SqlException(
                  SqlState.SUCCESSFUL_COMPLETION,
                  "an index with access method \""
                      + shape.method()
                      + "\" is recorded, but speeds nothing up"));
    }
    if (create.unique() && !shape.computes()) {
      new Constraints(editor).addKey(table, create.name(), IndexKind.UNIQUE, shape, check);
    } else {
      add(table, create.name(), shape, create.unique(), check);
    }
    return of(table, editor).stream()
        .filter(item -> item.entry().definedAt() == 0)
        .max(Comparator.comparingLong(Item::id))
        .orElseThrow();
  }

  private void requireIdle(Item table, CreateIndex create) {
    if (create.table().only() && table.partitioning() != null) {
      editor.workspace().requireNoCursorOn(table, "CREATE INDEX");
    } else {
      editor.workspace().requireIdle(table, "CREATE INDEX");
    }
  }

  private void addToPartition(Item partition, CreateIndex create) {
    editor.rights().requireOwner(partition);
    requireIdle(partition, create);
    IndexMethods.check(create.shape(), create.unique());
    IndexShape shape =
        checked(create.shape(), PartitionTree.of(partition, editor.entries()).table());
    if (create.name() == null
        || editor.claim(partition.parent(), create.name(), create.ifNotExists())) {
      new PartitionIndexes(editor)
          .create(
              partition,
              create.name(),
              create.unique() ? IndexKind.UNIQUE : IndexKind.PLAIN,
              shape,
              create.table().only());
    }
  }

  void takeLabels(Item copy, StoredObject.Index source) {
    if (!source.labels().equals(index(copy).labels())) {
      editor.replace(copy, index(copy).withLabels(source.labels()));
    }
  }

  /** Adds any index but a unique one of whole columns. */
  void add(Item table, @Nullable String stated, IndexShape shape, boolean unique) {
    add(table, stated, shape, unique, true);
  }

  Item add(Item table, @Nullable String stated, IndexShape shape, boolean unique, boolean check) {
    String name =
        stated != null
            ? stated
            : GeneratedNames.choose(
                table.name(),
                shape.labels(table.table()),
                "idx",
                candidate -> editor.isTaken(table.parent(), candidate));

    Item made =
        editor.create(
            Editor.relationName(table.parent(), name),
            Entry.Kind.INDEX,
            new StoredObject.Index(
                table.id(),
                unique ? IndexKind.UNIQUE : IndexKind.PLAIN,
                shape,
                shape.labels(table.table())));
    if (check) {
      compute(shape, table);
    }
    if (unique) {
      if (check) {
        new Constraints(editor).requireDistinct(table, name, shape);
      }
      TableDraft draft = TableDraft.of(editor, table);
      draft.addUniqueKey(
          new Definition.Key(
              name,
              columnsRead(made, table).stream().map(TableColumn::id).distinct().toList(),
              index(made).kept(table.table())));
      draft.save();
    }
    // This also makes a concurrent DROP TABLE that has not seen the index find the table changed.
    saveComputations(table.id());
    return made;
  }

  void drop(Item item) {
    Item table = editor.get(index(item).tableId());
    if (index(item).kind() != IndexKind.PLAIN) {
      new Constraints(editor).drop(table, item.name());
    } else {
      editor.drop(item);
    }
    saveComputations(table.id());
  }

  /** Those with the column as a key, in an expression, in their condition or included. */
  List<Item> using(Item table, TableColumn column) {
    return sound(table).filter(item -> index(item).tree().names(column.id())).toList();
  }

  private List<TableColumn> columnsRead(Item index, Item table) {
    IndexShape shape = shape(index);
    return Stream.concat(
            shape.keys().stream().map(IndexShape.Key::value), Stream.ofNullable(shape.where()))
        .flatMap(part -> bind(part, false, table).columns().stream())
        .toList();
  }

  /** Leaves out an index whose stored expression names a column that is gone. It has no effect. */
  private Stream<Item> sound(Item table) {
    return of(table, editor).stream()
        .filter(item -> {
          try {
            columnsRead(item, table);
            return true;
          } catch (SqlException _) {
            return false;
          }
        });
  }

  /** Writes out the types in an index, so that it keeps them in the {@code retyped} table. */
  void stateTypes(Item item, Item table, Relation retyped) {
    Relation row = editor.entries().asRelation(table);
    StatedTypes stated = new StatedTypes(editor);
    StoredObject.Index index = index(item);
    IndexShape old = index.shape().map(InlinedCalls::asCalls);
    // A cast that did nothing goes, and may leave a plain column.
    IndexShape shape =
        old.where(null)
            .map(key -> stated.in(key, SqlType.TEXT, row))
            .where(old.where() == null ? null : stated.in(old.where(), SqlType.BOOL, row))
            .map(part -> stated.withNewOverloads(part, retyped))
            .map(new InlinedCalls(editor, table)::in);
    List<String> labels = shape.labels(table.table());
    if (old.computes() || !labels.equals(index.labels())) {
      editor.replace(
          item,
          new StoredObject.Index(table.id(), index.kind(), shape, labels)
              .with(index.standing())
              .numbered(index.rank()));
    }
  }

  /** Checks that indexes still make sense, now that a column's type has changed. */
  void recheck(List<Item> indexes, Item table) {
    indexes.forEach(index -> requireSoundAndCollated(shape(editor.get(index.id())), table));
  }

  /** The shape as it is to be stored. */
  private IndexShape checked(IndexShape shape, Item table) {
    requireSoundAndCollated(shape, table);
    return resolved(shape, table);
  }

  private void requireSoundAndCollated(IndexShape shape, Item table) {
    requireSound(shape, table);
    if (!shape.keys().stream()
        .allMatch(key -> key.collation() != null || bind(key.value(), false, table).collated())) {
      throw new SqlException(
              SqlState.INDETERMINATE_COLLATION,
              "could not determine which collation to use for index expression")
          .with('H', "Use the COLLATE clause to set the collation explicitly.");
    }
  }

  IndexShape resolved(IndexShape shape, Item table) {
    return shape.map(part -> stored(part, table));
  }

  /** The extensions whose operator classes it has. A partition's copy goes with its table's. */
  public Stream<String> extensionsOf(Item index) {
    IndexShape shape = shape(index);
    Item table = editor.get(index(index).tableId());
    return shape.isBuilt() || table.kind() != Entry.Kind.TABLE
        ? Stream.empty()
        : shape.keys().stream()
            .flatMap(key ->
                Stream.ofNullable(
                    IndexMethods.extensionFor(
                        shape.method(), key, bind(key.value(), false, table).value().type())));
  }

  void requireSound(IndexShape shape, Item table) {
    TableDraft.requireFewKeys(shape);
    for (IndexShape.Key key : shape.keys()) {
      SqlType type = immutable(key.value(), false, table).value().type();
      if (type.kind() == TypeKind.RECORD) {
        UsedTypes.storable("expr", type);
      }
      EqualNulls.requireFit(shape, type);
      IndexMethods.checkKey(shape.method(), key, type, editor.entries());
    }
    shape.included().forEach(column -> bind(column, false, table));
    if (shape.where() != null) {
      immutable(shape.where(), true, table);
    }
  }

  /** Storage binds it with no more than the table's definition. */
  private Expression stored(Expression part, Item table) {
    Expression resolved =
        new InlinedCalls(editor, table)
            .in(editor.resolver().expression(part, editor.entries().asRelation(table), null));
    StoredTree tree = UsedTypes.withoutRowTypes(StoredTree.of(resolved), "an index");
    if (tree.names(ColumnId.WHOLE)) {
      throw SqlException.unsupported("an index that reads a whole row");
    }
    Namespace own = Namespace.ofTypes(bind(part, false, table).columns());
    if (UsedTypes.namedIn(tree, editor.entries())
        .anyMatch(type -> own.find(requireNonNull(type.named()).entryId()) == null)) {
      throw SqlException.unsupported(
          "an index that casts to an enum or a domain other than that of a column it reads");
    }
    return resolved;
  }

  private RowExpression immutable(Expression part, boolean condition, Item table) {
    RowExpression bound = bind(part, condition, table);
    if (!bound.immutable()) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION, "functions in an index must be marked IMMUTABLE");
    }
    return bound;
  }

  private RowExpression bind(Expression part, boolean condition, Item table) {
    return RowExpression.of(
        part, condition, editor.entries().asRelation(table), editor.workspace().names());
  }

  /** Computes a new index for the rows of a table, which it locks, and so raises their errors. */
  void compute(IndexShape shape, Item table) {
    compute(
        shape,
        table,
        query -> {
          editor.workspace().lock(table);
          return editor.workspace().anyRow(table, query);
        });
  }

  /** {@code anyRow} runs a query over the table. */
  void compute(IndexShape shape, Item table, Predicate<String> anyRow) {
    Expression computed = computation(shape, table);
    if (computed != null) {
      boolean _ =
          anyRow.test(
              new Constraints(editor).rowsWhere(table, "NOT " + editor.sql(computed, table)));
    }
  }

  /** A condition that is true unless computing the index fails; null if that never does. */
  @Nullable Expression computation(IndexShape shape, Item table) {
    List<Expression> failing =
        shape.keys().stream()
            .map(IndexShape.Key::value)
            .filter(key -> bind(key, false, table).canFail())
            .toList();
    Expression where = shape.where();
    if (failing.isEmpty()) {
      return where != null && bind(where, true, table).canFail() ? computes(List.of(where)) : null;
    }
    return where == null
        ? computes(failing)
        : new Expression.CaseWhen(
            null,
            List.of(new Expression.Branch(where, computes(failing))),
            Partition.truth(true),
            0);
  }

  private static Expression computes(List<Expression> values) {
    return new Expression.Infix(
        ">=",
        Expression.FunctionCall.of("num_nulls", values, 0),
        new Expression.Literal(Expression.LiteralKind.NUMBER, "0", 0),
        0);
  }

  private void saveComputations(long tableId) {
    Item table = editor.get(tableId);
    TableDraft draft = TableDraft.of(editor, table);
    putComputations(draft, table);
    draft.save();
  }

  void putComputations(TableDraft draft, Item table) {
    List<Expression> all =
        sound(table)
            .flatMap(item -> Stream.ofNullable(computation(index(item).enforced(), table)))
            .toList();
    draft.removeConstraint(Definition.Check.OF_INDEXES);
    if (!all.isEmpty()) {
      draft.addCheck(
          new Definition.Check(
              Definition.Check.OF_INDEXES, StoredTree.of(Partition.all(all.stream()))));
    }
  }
}
