package turntable.proxy.ddl.table;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.Defaults;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.GeneratedNames;
import turntable.proxy.ddl.edit.NewAccess;
import turntable.proxy.ddl.edit.UsedTypes;
import turntable.proxy.ddl.option.StorageOptions;
import turntable.proxy.ddl.sequence.StoredSequences;
import turntable.proxy.ddl.trigger.StoredTriggers;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Binder;
import turntable.sql.bind.Collations;
import turntable.sql.bind.SequenceCalls;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.*;
import turntable.sql.schema.Definition.Identity;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.EqualNulls;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredObject.IndexKind;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.ColumnId;
import turntable.sql.syntax.IndexShape;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.SchemaChange.*;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeKind;

/**
 * A table's definition while a statement works on it. The entries of its indexes and sequences are
 * staged on the way.
 */
public final class TableDraft {
  /** PostgreSQL's limits. */
  private static final int MAX_COLUMNS = 1600;

  private static final int MAX_KEY_COLUMNS = 32;

  private final Editor editor;
  private final long id;
  private final Item schema;
  private final String name;
  private final long owner;
  private final List<TableColumn> columns;
  private final List<Key> uniqueKeys;
  private final List<Check> checks;

  /** By id, the new generated columns' expressions, which wait until all columns are there. */
  private final Map<Integer, Expression> unresolved = new HashMap<>();

  private @Nullable Key primaryKey;
  private int nextColumnId;

  private TableDraft(Editor editor, long id, Item schema, String name, long owner, Table from) {
    this.editor = editor;
    this.id = id;
    this.schema = schema;
    this.name = name;
    this.owner = owner;
    columns = new ArrayList<>(from.columns());
    uniqueKeys = new ArrayList<>(from.uniqueKeys());
    checks = new ArrayList<>(from.checks());
    primaryKey = from.primaryKey();
    nextColumnId = from.nextColumnId();
  }

  static TableDraft fresh(Editor editor, Item schema, String name) {
    return new TableDraft(
        editor,
        editor.workspace().newId(),
        schema,
        name,
        editor.rights().roleId(),
        new Table(List.of(), null, List.of(), List.of(), 1));
  }

  public static TableDraft of(Editor editor, Item table) {
    return new TableDraft(
        editor,
        table.id(),
        editor.get(table.parent()),
        table.name(),
        table.access().owner(),
        table.table());
  }

  Table definition() {
    return new Table(
        List.copyOf(columns),
        primaryKey,
        List.copyOf(uniqueKeys),
        List.copyOf(checks),
        nextColumnId);
  }

  Relation relation() {
    return new Relation(id, schema.name(), name, definition());
  }

  Item create(List<String> options) {
    editor.claim(schema.id(), name, false);
    return editor.create(
        id,
        Editor.relationName(schema.id(), name),
        Entry.Kind.TABLE,
        new StoredObject.Rel(
            definition(),
            NewAccess.of(Entry.Kind.TABLE, owner, schema, editor.entries()),
            Map.of(),
            options));
  }

  public Item save() {
    Item table = editor.get(id);
    uniqueKeys.replaceAll(key -> Indexes.current(key, table, definition(), editor.entries()));
    Table saved = definition().withIndexes(Indexes.declared(table, definition(), editor.entries()));
    return editor.replace(table, table.rel().with(Candidate.carry(table.table(), saved)));
  }

  @Nullable TableColumn findColumn(String column) {
    return columns.stream().filter(each -> each.name().equals(column)).findFirst().orElse(null);
  }

  TableColumn addColumn(ColumnDefinition written) {
    SqlType type =
        Collations.checked(
            Binder.resolveType(written.type(), editor.workspace().names()), written.collation());
    TableColumn column =
        addColumn(written.name(), type)
            .withNotNull(written.notNull())
            .withCollation(written.collation());
    if (Stream.of(written.serial(), written.identity() != null, written.defaultValue() != null)
            .filter(stated -> stated)
            .count()
        > 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "multiple default values specified for column \""
              + written.name()
              + "\" of table \""
              + name
              + "\"");
    }
    if (written.generated() != null) {
      column = column.withDefault(null, Identity.GENERATED);
      unresolved.put(column.id(), written.generated().tree());
    } else if (written.identity() != null) {
      column = withIdentity(column, written.identity());
    } else if (written.serial()) {
      column = withSequence(column, SequenceOptions.NONE, Identity.NONE);
    } else if (written.defaultValue() != null) {
      column =
          column.withDefault(
              Defaults.stored(written.defaultValue(), column, editor), Identity.NONE);
    }
    return put(column);
  }

  /** A column with another's name, type and collation. */
  TableColumn addColumnLike(TableColumn other) {
    return put(addColumn(other.name(), other.type()).withCollation(other.collation()));
  }

  TableColumn addColumn(String column, SqlType type) {
    requireFreeColumnName(column);
    if (columns.size() >= MAX_COLUMNS) {
      throw new SqlException(
          SqlState.TOO_MANY_COLUMNS, "tables can have at most " + MAX_COLUMNS + " columns");
    }
    columns.add(
        new TableColumn(
            nextColumnId++,
            column,
            UsedTypes.storable(column, type),
            false,
            null,
            Identity.NONE,
            null));
    return columns.getLast();
  }

  /** They may read later columns, so this waits until all are there. */
  void checkGeneratedColumns() {
    for (TableColumn column : List.copyOf(columns)) {
      Expression written = unresolved.remove(column.id());
      if (written != null) {
        put(
            column.withDefault(
                StoredTree.of(editor.resolver().generated(written, column, relation())),
                Identity.GENERATED));
      }
    }
  }

  void requireFreeColumnName(String column) {
    if (Definition.SYSTEM_COLUMNS.contains(column)) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN,
          "column name \"" + column + "\" conflicts with a system column name");
    }
    if (findColumn(column) != null) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN,
          "column \"" + column + "\" of relation \"" + name + "\" already exists");
    }
  }

  /** Replaces the column of the same id. */
  TableColumn put(TableColumn column) {
    columns.replaceAll(each -> each.id() == column.id() ? column : each);
    return column;
  }

  void removeColumn(TableColumn column) {
    columns.removeIf(each -> each.id() == column.id());
  }

  TableColumn withIdentity(TableColumn column, IdentitySpec identity) {
    return withSequence(
        column, identity.options(), identity.always() ? Identity.ALWAYS : Identity.BY_DEFAULT);
  }

  TableColumn withSequence(TableColumn column, SequenceOptions options, Identity identity) {
    return withSequence(column, column.type(), options, identity);
  }

  TableColumn withSequence(
      TableColumn column, SqlType type, SequenceOptions options, Identity identity) {
    editor.rights().require(schema, Access.Privilege.CREATE);
    QualifiedName stated = options.name();
    if (stated != null
        && stated.schema() != null
        && editor.schemaFor(stated, false).id() != schema.id()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "sequence must be in same schema as table it is linked to");
    }
    String sequenceName =
        stated != null ? stated.name() : freeRelationName(List.of(column.name()), "seq");
    Item sequence =
        editor.createRelation(
            schema.id(),
            sequenceName,
            StoredSequences.define(options, type).ownedBy(id, column.id()),
            owner,
            StorageOptions.marks(
                Stream.ofNullable(editor.entries().byId(id)).anyMatch(Item::isUnlogged)));
    return column.withNotNull(true).withDefault(SequenceCalls.nextValueOf(sequence.id()), identity);
  }

  Check addCheck(CheckConstraint written) {
    List<Check.Trait> traits = new ArrayList<>();
    if (written.noInherit()) {
      traits.add(Check.Trait.NO_INHERIT);
    }
    if (written.notValid()) {
      traits.add(Check.Trait.NOT_VALID);
    }
    List<TableColumn> read =
        Binder.checkConstraint(written.condition().tree(), relation(), editor.workspace().names());
    String chosen =
        written.name() != null
            ? written.name()
            : GeneratedNames.choose(
                name,
                read.size() == 1 ? List.of(read.getFirst().name()) : List.of(),
                "check",
                this::hasConstraint);
    return addCheck(
        new Check(
            chosen,
            StoredTree.of(
                editor.resolver().expression(written.condition().tree(), relation(), SqlType.BOOL)),
            List.copyOf(traits)));
  }

  public Check addCheck(Check check) {
    requireFreeConstraintName(check.name());
    checks.add(check);
    // PostgreSQL tests them in this order, which decides the one that an error names.
    checks.sort(Comparator.comparing(Check::name, Texts::compare));
    return check;
  }

  void validateChecks(Predicate<String> named) {
    checks.replaceAll(check -> named.test(check.name()) ? check.validated() : check);
  }

  static void requireFewKeys(IndexShape shape) {
    if (shape.keys().size() + shape.included().size() > MAX_KEY_COLUMNS) {
      throw new SqlException(
          SqlState.TOO_MANY_COLUMNS,
          "cannot use more than " + MAX_KEY_COLUMNS + " columns in an index");
    }
  }

  /** Each of the shape's keys is a column. */
  Key addKey(@Nullable String stated, IndexKind kind, IndexShape shape) {
    return addKey(stated, kind, shape, List.of());
  }

  /** A tree over another table's columns, for those of the same names here. */
  StoredTree copied(StoredTree tree, Item source) {
    return tree.moved(source.table().columns(), columns);
  }

  void copyKey(StoredObject.Index index, Item source) {
    addKey(null, index.kind(), copied(index.tree(), source).shape(), index.labels());
  }

  private Key addKey(
      @Nullable String stated, IndexKind kind, IndexShape shape, List<String> formerLabels) {
    editor.rights().require(schema, Access.Privilege.CREATE);
    boolean primary = kind == IndexKind.PRIMARY_KEY;
    if (primary && (primaryKey != null || uniqueKeys.stream().anyMatch(Key::isMarkedPrimary))) {
      throw secondPrimaryKey();
    }
    requireFewKeys(shape);
    StorageOptions.check(shape);
    shape.included().forEach(this::namedInKey);
    List<Integer> ids = new ArrayList<>();
    for (IndexShape.Key part : shape.keys()) {
      TableColumn column = keyColumn(part.value(), kind == IndexKind.UNIQUE ? List.of() : ids);
      EqualNulls.requireFit(shape, column.type());
      ids.add(put(column.withNotNull(column.notNull() || primary)).id());
    }
    IndexShape stored = shape.map(part -> ColumnId.own(namedInKey(part).id()));
    StoredObject.Index index =
        new StoredObject.Index(
            id, kind, stored, formerLabels.isEmpty() ? stored.labels(definition()) : formerLabels);
    String chosen =
        stated != null
            ? stated
            : freeRelationName(
                primary ? List.of() : index.labels(),
                primary ? "pkey" : kind == IndexKind.UNIQUE ? "idx" : "key");
    editor.claim(schema.id(), chosen, false);
    requireFreeConstraintName(chosen);

    editor.create(Editor.relationName(schema.id(), chosen), Entry.Kind.INDEX, index);
    List<Integer> distinct = ids.stream().distinct().toList();
    Key key =
        new Key(
            chosen,
            distinct,
            distinct.equals(ids) && !shape.nullsEqual() ? null : index.kept(definition()));
    if (primary) {
      primaryKey = key;
    } else {
      uniqueKeys.add(key);
    }
    return key;
  }

  /** Keeps the primary key that has just been added among the unique ones, until it is valid. */
  void postponePrimaryKey() {
    uniqueKeys.add(requireNonNull(primaryKey));
    primaryKey = null;
  }

  /** Says whether a primary key was postponed and is now valid. The files must then be sorted. */
  boolean takeUpPrimaryKey() {
    for (Key key : uniqueKeys) {
      if (key.isMarkedPrimary() && key.reach() == null) {
        primaryKey = new Key(key.name(), key.columnIds());
        return uniqueKeys.remove(key);
      }
    }
    return false;
  }

  /** Its entry is the caller's to make. */
  void addUniqueKey(Key key) {
    requireFreeConstraintName(key.name());
    uniqueKeys.add(key);
  }

  SqlException secondPrimaryKey() {
    return new SqlException(
        SqlState.INVALID_TABLE_DEFINITION,
        "multiple primary keys for table \"" + name + "\" are not allowed");
  }

  boolean hasConstraint(String constraint) {
    return Stream.concat(
                Stream.concat(Stream.ofNullable(primaryKey), uniqueKeys.stream()).map(Key::name),
                checks.stream().map(Check::name))
            .anyMatch(constraint::equals)
        || editor
            .entries()
            .foreignKeysFrom(id)
            .anyMatch(
                key -> key.name().equals(constraint) && key.foreignKey().partitionId() == null)
        || Stream.ofNullable(editor.entries().byId(id))
            .anyMatch(table -> StoredTriggers.ofConstraint(table, constraint).isPresent());
  }

  void requireFreeConstraintName(String constraint) {
    if (hasConstraint(constraint)) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT,
          "constraint \"" + constraint + "\" for relation \"" + name + "\" already exists");
    }
    Item table = editor.entries().byId(id);
    if (table != null && table.partitioning() != null) {
      new PartitionConstraints(editor).requireUnused(table, constraint);
    }
  }

  /** Leaves a key's index entry to the caller. */
  public void removeConstraint(String constraint) {
    if (primaryKey != null && primaryKey.name().equals(constraint)) {
      primaryKey = null;
    }
    uniqueKeys.removeIf(key -> key.name().equals(constraint));
    checks.removeIf(check -> check.name().equals(constraint));
  }

  /** Leaves a key's index entry to the caller. */
  void renameConstraint(String from, String to) {
    requireFreeConstraintName(to);
    if (primaryKey != null && primaryKey.name().equals(from)) {
      primaryKey = new Key(to, primaryKey.columnIds());
    }
    uniqueKeys.replaceAll(key -> key.name().equals(from) ? key.withName(to) : key);
    checks.replaceAll(check -> check.name().equals(from) ? check.withName(to) : check);
  }

  private TableColumn namedInKey(Expression part) {
    if (part instanceof ColumnId stored) {
      return definition().column(stored.column());
    }
    String columnName = ((Expression.ColumnName) part).parts().getLast();
    TableColumn column = findColumn(columnName);
    if (column == null) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN, "column \"" + columnName + "\" named in key does not exist");
    }
    return column;
  }

  private TableColumn keyColumn(Expression part, List<Integer> earlier) {
    TableColumn column = namedInKey(part);
    if (earlier.contains(column.id())) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN, "column \"" + column.name() + "\" appears twice in a key");
    }
    if (column.type().kind() == TypeKind.JSON) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "data type json has no default operator class for access method \"btree\"");
    }
    return column;
  }

  private String freeRelationName(List<String> columnNames, String label) {
    return GeneratedNames.choose(
        name,
        columnNames,
        label,
        candidate -> editor.isTaken(schema.id(), candidate) || hasConstraint(candidate));
  }
}
