package turntable.proxy.ddl.table;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.metadata.Item;
import turntable.metadata.Link;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.NewAccess;
import turntable.proxy.ddl.option.StatisticsTargets;
import turntable.proxy.ddl.option.StorageOptions;
import turntable.proxy.ddl.sequence.StoredSequences;
import turntable.proxy.ddl.view.Views;
import turntable.proxy.plan.NameContext;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Partition;
import turntable.sql.schema.StoredObject;
import turntable.sql.show.Definitions;
import turntable.sql.show.Style;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.type.SqlType;

/**
 * Makes, attaches, detaches and empties partitions. A partitioned table is one stored table, and
 * each partition is a view of some of its rows.
 */
@SuppressWarnings("BadInstanceof")
public // A pattern names a value that may be null.
final class Partitions {
  private final Editor editor;

  public Partitions(Editor editor) {
    this.editor = editor;
  }

  private PartitionTree tree(Item member) {
    return PartitionTree.of(member, editor.entries());
  }

  /** For a table that has just been made. */
  void divide(Item table, SchemaChange.PartitionBy by) {
    editor.replace(table, table.rel().withPartitioning(new PartitionBounds(editor).key(by, table)));
  }

  private void requireDivided(Item parent, SqlState state) {
    editor.rights().requireOwner(parent);
    if (parent.partitioning() == null) {
      throw new SqlException(
          parent.partition() == null && parent.kind() != Entry.Kind.TABLE
              ? SqlState.WRONG_OBJECT_TYPE
              : state,
          "\"" + parent.name() + "\" is not partitioned");
    }
    editor.workspace().lock(tree(parent).table());
  }

  public void create(SchemaChange.CreatePartition create) {
    SchemaChange.TableHeader header = create.header();
    Item schema = editor.schemaFor(header.name(), header.temporary());
    if (!editor.claim(schema.id(), header.name().name(), header.ifNotExists())) {
      return;
    }
    Item parent = editor.relation(create.parent());
    requireDivided(parent, SqlState.INVALID_OBJECT_DEFINITION);
    if (header.onCommit() != SchemaChange.OnCommit.UNSTATED
        && (header.onCommit() != SchemaChange.OnCommit.PRESERVE_ROWS || !header.temporary())) {
      throw SqlException.unsupported("ON COMMIT for a partition");
    }
    Partition bound =
        new PartitionBounds(editor).bound(create.bound(), parent, header.name().name());
    // An identity belongs to the partitioned table alone.
    List<Definition.TableColumn> columns =
        Editor.columns(parent).stream()
            .map(column ->
                column.isIdentity() ? column.withDefault(null, Definition.Identity.NONE) : column)
            .toList();
    add(
        Editor.relationName(schema.id(), header.name().name()),
        parent,
        bound,
        new StoredObject.Rel(
                parent.rel().definition(),
                NewAccess.of(Entry.Kind.TABLE, editor.rights().roleId(), schema, editor.entries()),
                Map.of(),
                StorageOptions.of(header, create.partitionBy() != null))
            .withPartitioning(
                create.partitionBy() == null
                    ? null
                    : new PartitionBounds(editor).key(create.partitionBy(), parent)),
        columns,
        _ -> {});
  }

  private void add(
      Entry.Name name,
      Item parent,
      Partition bound,
      StoredObject.Rel rel,
      List<Definition.TableColumn> columns,
      Consumer<Item> furnish) {
    if (editor.get(name.parent()).name().startsWith(NameContext.TEMP_PREFIX)
        != editor.isTemporary(parent)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "a partition and its table must be both temporary or both permanent");
    }

    Item partition =
        editor.create(
            name,
            Entry.Kind.VIEW,
            rel.with(PartitionUpkeep.view(tree(parent), parent, bound, columns)));
    PartitionIndexes parts = new PartitionIndexes(editor);
    furnish.accept(partition);
    tree(parent)
        .statedIndexes(parent)
        .forEach(index -> parts.passTo(editor.get(partition.id()), index, true));
    requireEnforced(partition);
    editor.noteRepartitioned(tree(parent).table());
  }

  private void requireEnforced(Item partition) {
    Indexes.of(partition, editor).forEach(new PartitionIndexes(editor)::requireEnforced);
    if (partition.partitioning() != null) {
      tree(partition).children(partition).forEach(this::requireEnforced);
    }
  }

  public void attach(Item parent, SchemaChange.Attach attach) {
    Item table = editor.relation(attach.partition());
    if (attach.bound() == null) {
      new PartitionIndexes(editor).attach(Editor.ofKind(parent, Entry.Kind.INDEX), table);
      return;
    }
    RenumberedNames.follow(editor, table, () -> attach(parent, table, attach));
  }

  private void attach(Item parent, Item table, SchemaChange.Attach attach) {
    requireDivided(parent, SqlState.INVALID_OBJECT_DEFINITION);
    editor.rights().requireOwner(table);
    table.requireNotFollowed();
    if (table.partition() != null) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"" + table.name() + "\" is already a partition");
    }
    PartitionTree tree = tree(parent);
    if (Editor.ordinaryTable(table).id() == tree.table().id()) {
      throw new SqlException(SqlState.DUPLICATE_TABLE, "circular inheritance not allowed");
    }
    Partition bound =
        new PartitionBounds(editor).bound(requireNonNull(attach.bound()), parent, table.name());
    requireAlike(table, tree);
    if (new Constraints(editor).anyRow(table, "NOT " + tree.sql(tree.condition(parent, bound)))) {
      throw new SqlException(
          SqlState.CHECK_VIOLATION,
          "partition constraint of relation \"" + table.name() + "\" is violated by some row");
    }
    List<Definition.TableColumn> stored = tree.table().table().columns();
    List<Definition.TableColumn> columns =
        stored.stream()
            .map(column ->
                column.generated()
                    ? column
                    : column.withDefault(
                        Editor.column(table, column.name()).defaultExpression(),
                        Definition.Identity.NONE))
            .toList();
    UnaryOperator<Integer> storedId =
        id -> id == 0 ? 0 : Editor.column(tree.table(), table.table().column(id).name()).id();
    Partition withChecks =
        bound.withChecks(
            PartitionConstraints.ownChecks(
                table,
                tree.table().table(),
                bound.from().isEmpty() ? Partition.truth(true) : tree.condition(parent, bound)));
    List<Link> keys = takeOwnKeys(table);
    Successions successions = new Successions(editor, table);
    List<Item> indexes = tree.statedIndexes(table);
    tree.indexes(table).forEach(editor::drop);
    Item rows =
        editor.replace(
            editor.get(table.id()),
            Editor.relationName(table.parent(), "pg_attached_" + table.id()),
            table.object());
    add(
        table.entry().name(),
        parent,
        withChecks,
        table
            .rel()
            .withOptions(StatisticsTargets.renumbered(table, storedId::apply))
            .succeeding(table.id())
            .withTriggers(table.triggers().stream().map(each -> each.renumbered(storedId)))
            .withComments(
                table.rel().comments().entrySet().stream()
                    .filter(each ->
                        each.getKey() == 0
                            || table.table().columns().stream()
                                .anyMatch(column -> column.id() == each.getKey()))
                    .collect(
                        Collectors.toMap(
                            each -> storedId.apply(each.getKey()), Map.Entry::getValue)))
            .withPartitioning(
                table.partitioning() instanceof Partition.Key(boolean range, var ids)
                    ? new Partition.Key(range, ids.stream().map(storedId).toList())
                    : null),
        columns,
        partition -> {
          indexes.forEach(
              index -> new PartitionIndexes(editor).mirror(index, partition, index.name()));
          successions.handTo(partition);
        });
    new PartitionUpkeep(editor).follow(tree.table(), editor.entries(), true);
    Verification.passOn(table, tree.table(), editor);
    editor
        .workspace()
        .copy(
            List.of(rows),
            editor.get(tree.table().id()),
            "TABLE " + editor.entries().sqlName(rows));
    new ForeignKeys(editor).requireParents(tree.table(), editor.relation(attach.partition()));
    notInherited(keys, editor.relation(attach.partition()))
        .forEach(key -> new ForeignKeys(editor).copy(key, editor.relation(attach.partition())));
    editor.drop(editor.get(rows.id()));
    noteRegrouped(tree.table());
  }

  /** As in PostgreSQL, each key from above takes the place of one equal key of the partition. */
  private List<Link> notInherited(List<Link> own, Item partition) {
    List<Link> rest = new ArrayList<>(own);
    tree(partition)
        .ancestors(partition)
        .flatMap(editor.entries()::foreignKeysOf)
        .map(key -> Link.of(key, editor.entries()))
        .forEach(inherited ->
            rest.stream()
                .filter(key -> key.key().valid() && meaningOf(key).equals(meaningOf(inherited)))
                .findFirst()
                .ifPresent(rest::remove));
    return rest;
  }

  private static List<Object> meaningOf(Link key) {
    return List.of(
        key.child().list(), key.parent().table().id(), key.parent().list(), key.key().rules());
  }

  /** Drops the foreign keys of a table or a partition, which its successor is to get. */
  private List<Link> takeOwnKeys(Item member) {
    List<Link> keys =
        editor.entries().foreignKeysOf(member).map(key -> Link.of(key, editor.entries())).toList();
    for (Link key : keys) {
      if (editor.workspace().hasChecksOn(key.child().table())
          || editor.workspace().hasChecksOn(key.parent().table())
          || !key.key().child().enforced()
          || !key.key().parent().enforced()) {
        throw SqlException.unsupported(
            "attaching or detaching a table whose own foreign key is turned off or has checks waiting");
      }
      new ForeignKeys(editor).drop(key.item());
    }
    return keys;
  }

  private void requireAlike(Item table, PartitionTree tree) {
    Definition.Table own = table.table();
    Definition.Table wanted = tree.table().table();
    Function<Definition.Table, Set<List<Object>>> types =
        each ->
            each.columns().stream()
                .map(column -> List.<Object>of(column.name(), column.type()))
                .collect(Collectors.toSet());
    List<List<String>> checks = checks(own, table);
    for (Definition.Check check : own.checks()) {
      Predicate<Definition.Check> same = each -> each.name().equals(check.name());
      if (wanted.checks().stream()
          .filter(same)
          .anyMatch(each -> !each.traits().containsAll(check.traits()))) {
        throw new SqlException(
            SqlState.INVALID_OBJECT_DEFINITION,
            "constraint \"%s\" conflicts with NO INHERIT or NOT VALID constraint on child table \"%s\""
                .formatted(check.name(), table.name()));
      }
    }
    if (!types.apply(own).equals(types.apply(wanted))
        || wanted.columns().stream()
            .anyMatch(column -> column.notNull() && !Editor.column(table, column.name()).notNull())
        || !checks.containsAll(checks(wanted, tree.table()))) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "table \"" + table.name() + "\" does not have its parent's columns and constraints");
    }
    Function<Definition.Table, List<?>> layout =
        each ->
            each.columns().stream()
                .map(column ->
                    List.of(
                        column.name(),
                        column.notNull(),
                        column.generated()
                            ? requireNonNull(column.defaultExpression())
                                .moved(each.columns(), wanted.columns())
                            : ""))
                .toList();
    if (!layout.apply(own).equals(layout.apply(wanted))
        || (table.partitioning() != null
            && (checks.size() > checks(wanted, tree.table()).size()
                || editor.entries().hasForeignKeys(table.id())))
        || editor.entries().foreignKeysTo(table.id()).findAny().isPresent()
        || !StoredSequences.ownedBy(table, editor).isEmpty()) {
      throw SqlException.unsupported(
          "attaching a table whose columns are in another order, that a foreign key refers to, or that has sequences of its own,");
    }
    if (!new Successions(editor, table).arePossibleUnder(wanted)) {
      throw SqlException.unsupported(
          "attaching a table with views or partitions, after columns were dropped,");
    }
  }

  /** In PostgreSQL's own spelling, which a dump has. */
  private List<List<String>> checks(Definition.Table definition, Item table) {
    Definitions shown = new Definitions(new Style(Style.Mode.FULL, editor.workspace().names()));
    return definition.checks().stream()
        .filter(Definition.Check::isConstraint)
        .map(check ->
            List.of(
                check.name(),
                shown.expression(
                    check.expression().expression(),
                    SqlType.BOOL,
                    editor.entries().asRelation(table))))
        .toList();
  }

  public void detach(Item parent, QualifiedName name) {
    requireDivided(parent, SqlState.INVALID_OBJECT_DEFINITION);
    Item partition = editor.relation(name);
    RenumberedNames.follow(editor, partition, () -> detach(parent, partition));
  }

  private void detach(Item parent, Item partition) {
    if (!(partition.partition() instanceof Partition bound) || bound.parentId() != parent.id()) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE,
          "relation \""
              + partition.name()
              + "\" is not a partition of relation \""
              + parent.name()
              + '"');
    }
    PartitionTree tree = tree(parent);
    if (!new Views(editor).readers(partition, _ -> true).isEmpty()
        || partition.partitioning() != null) {
      throw SqlException.unsupported("detaching a partition that is divided or that a view reads");
    }
    String rows =
        "SELECT * FROM "
            + editor.entries().sqlName(tree.table())
            + " WHERE "
            + tree.sql(tree.condition(partition));
    // Writes to the other partitions must not close this one to later statements.
    boolean spared = editor.workspace().wasSparedSinceSnapshot(tree.table(), rows);
    // The table's keys have held for these rows, whether or not the partition had names for them.
    tree.indexes(tree.table()).stream()
        .filter(index ->
            Indexes.index(index).kind() != StoredObject.IndexKind.PLAIN
                && Indexes.index(index).isValid()
                && tree.twin(index, partition).isEmpty())
        .forEach(index -> new PartitionIndexes(editor).mirror(index, partition, null));
    List<Link> keys = takeOwnKeys(partition);
    List<Item> indexes = Indexes.of(partition, editor);
    indexes.forEach(editor::drop);
    Successions successions = new Successions(editor, partition);
    editor.drop(partition);
    Definition.Table stored = tree.table().table();
    Item table =
        editor.create(
            partition.entry().name(),
            Entry.Kind.TABLE,
            partition
                .rel()
                .succeeding(partition.id())
                .withTriggers(partition.triggers().stream().filter(each -> each.parentId() == 0))
                .regrouped(editor.workspace().newId())
                .with(
                    new Definition.Table(
                        Editor.columns(partition).stream()
                            .map(column -> column.withType(column.type(), null))
                            .toList(),
                        null,
                        List.of(),
                        Stream.concat(
                                stored.checks().stream().filter(Definition.Check::isConstraint),
                                bound.checks().stream())
                            .toList(),
                        stored.nextColumnId())));
    successions.passRoutines(table);
    Verification.passOn(tree.table(), table, editor);

    for (Item index : indexes) {
      StoredObject.IndexKind kind = Indexes.index(index).kind();
      if (kind == StoredObject.IndexKind.PLAIN || Indexes.shape(index).computes()) {
        new Indexes(editor)
            .add(
                editor.get(table.id()),
                index.name(),
                Indexes.shape(index),
                kind != StoredObject.IndexKind.PLAIN,
                true);
      } else {
        new Constraints(editor)
            .addKey(editor.get(table.id()), index.name(), kind, Indexes.shape(index), true);
      }
      new Indexes(editor)
          .takeLabels(
              requireNonNull(editor.entries().byName(index.entry().name())), Indexes.index(index));
    }
    editor
        .workspace()
        .copy(spared ? List.of() : List.of(tree.table()), editor.get(table.id()), rows);
    editor
        .entries()
        .foreignKeysOf(tree.table())
        .forEach(key -> new ForeignKeys(editor).copy(key, partition, editor.get(table.id())));
    keys.forEach(key -> new ForeignKeys(editor).copy(key, editor.get(table.id())));
    deleteRows(tree, partition);
  }

  /** Takes away a partition's rows, before it is dropped or to truncate it. */
  public void empty(Item partition) {
    deleteRows(tree(partition), partition);
  }

  private void deleteRows(PartitionTree tree, Item partition) {
    Item table = editor.get(tree.table().id());
    if (editor.entries().foreignKeysTo(table.id()).findAny().isPresent()
        && !editor.workspace().truncatesInPart()) {
      throw SqlException.unsupported(
          "removing a partition's rows from a table that a foreign key refers to");
    }
    editor.workspace().lock(table);
    editor.workspace().delete(table, tree.sql(tree.condition(partition)));
    noteRegrouped(table);
  }

  /**
   * Transactions that have read the table must not see this, as its lock would have held it off.
   */
  private void noteRegrouped(Item table) {
    Item newest = editor.get(table.id());
    editor.replace(newest, newest.rel().regrouped(editor.workspace().newId()));
  }
}
