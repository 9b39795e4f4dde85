package turntable.proxy.ddl.table;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.sequence.StoredSequences;
import turntable.proxy.ddl.type.TypeUsers;
import turntable.proxy.ddl.view.Views;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredTree;

/**
 * All that a drop removes, by PostgreSQL's rules. It is worked out before anything changes. A part
 * either <i>belongs</i> to another and goes along silently, or <i>needs</i> it and goes only with
 * CASCADE.
 */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
final class DropSet {
  private final Editor editor;
  private final Entries entries;
  private final Views views;
  private final List<Part> named;
  private final Set<Part> parts = new LinkedHashSet<>();
  private final Deque<Part> unvisited = new ArrayDeque<>();
  private final Set<Part> belonging = new HashSet<>();

  /** For each part that needs another, the first such. */
  private final Map<Part, Part> needs = new LinkedHashMap<>();

  /** The views that may need a part, but whose older texts could not be converted. */
  private final Map<Item, Part> doubtful = new LinkedHashMap<>();

  DropSet(List<Part> named, Editor editor) {
    this.editor = editor;
    this.entries = editor.entries();
    this.views = new Views(editor);
    this.named = named;
    named.forEach(this::belongs);
    while (!unvisited.isEmpty()) {
      switch (unvisited.remove()) {
        case Part.Whole whole -> visit(whole);
        case Part.Column column -> visit(column);
        case Part.Default _, Part.Check _, Part.OwnTrigger _ -> {}
      }
    }
    requireCertain();
  }

  /** Leaves out those that are inside another member. */
  <T extends Part> List<T> all(Class<T> kind) {
    return parts.stream()
        .filter(part -> kind.isInstance(part) && !isInsideAnother(part))
        .map(kind::cast)
        .toList();
  }

  List<Item> entries(Entry.Kind kind) {
    return all(Part.Whole.class).stream()
        .map(Part::item)
        .filter(item -> item.kind() == kind)
        .toList();
  }

  boolean has(Item item) {
    return entries.byId(item.id()) instanceof Item known && parts.contains(new Part.Whole(known));
  }

  /** Throws if the set goes beyond what was named and that is not allowed, or else says so. */
  void requireCascade(boolean cascade) {
    List<Part> further =
        needs.keySet().stream()
            .filter(part -> !belonging.contains(part) && !isInsideAnother(part))
            .toList();
    if (further.isEmpty()) {
      return;
    }
    String first = further.getFirst().describe(editor);
    if (!cascade) {
      throw new SqlException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              named.size() == 1
                  ? "cannot drop "
                      + named.getFirst().describe(editor)
                      + " because other objects depend on it"
                  : "cannot drop desired object(s) because other objects depend on them")
          .with(
              'D',
              first
                  + " depends on "
                  + requireNonNull(needs.get(further.getFirst())).describe(editor))
          .with('H', "Use DROP ... CASCADE to drop the dependent objects too.");
    }
    editor
        .workspace()
        .notice(
            new SqlException(
                SqlState.SUCCESSFUL_COMPLETION,
                "drop cascades to "
                    + (further.size() == 1 ? first : further.size() + " other objects")));
  }

  private boolean isInsideAnother(Part part) {
    if (part instanceof Part.Default(var item, var column)) {
      Item table = PartitionTree.of(item, entries).table();
      return has(item) || parts.contains(new Part.Column(table, table.table().column(column.id())));
    }
    return !(part instanceof Part.Whole) && has(part.item());
  }

  /** Nothing is dropped on a guess, and CASCADE never takes a column's identity. */
  private void requireCertain() {
    doubtful.forEach((view, part) -> {
      if (!has(view)) {
        throw new SqlException(
                SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop %s because %s %s may depend on it"
                    .formatted(part.describe(editor), view.noun(), view.name()))
            .with('D', "Its query no longer works, so what it reads is not known.")
            .with('H', "Drop or replace it first.");
      }
    });
    for (Part.Default each : all(Part.Default.class)) {
      if (each.column().isIdentity() && !named.contains(each)) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop %s because %s requires it"
                .formatted(
                    requireNonNull(needs.get(each)).describe(editor),
                    new Part.Column(each.item(), each.column()).describe(editor)));
      }
    }
  }

  private void add(Part part) {
    if (parts.add(part)) {
      unvisited.add(part);
    }
  }

  private void belongs(Part part) {
    belonging.add(part);
    add(part);
  }

  private void belong(Stream<Item> items) {
    items.map(Part.Whole::new).forEach(this::belongs);
  }

  private void needs(Part part, Part needed) {
    needs.putIfAbsent(part, needed);
    add(part);
  }

  private void need(Stream<Item> items, Part needed) {
    items.forEach(item -> needs(new Part.Whole(item), needed));
  }

  private void visit(Part.Whole whole) {
    Item item = whole.item();
    switch (item.kind()) {
      case SCHEMA ->
          need(
              entries.dependents(item.id()).filter(each -> each.kind() != Entry.Kind.INDEX), whole);
      case TYPE -> {
        visitType(whole);
        visitNamers(whole);
      }
      case ROUTINE -> {
        visitNamers(whole);
        need(entries.indexesCalling(item), whole);
      }
      case INDEX -> visitIndex(whole);
      case TABLE, VIEW, SEQUENCE -> visitRelation(whole);
      case CONSTRAINT, DATABASE, ROLE, SETTING, RECORD -> {}
    }
  }

  private void visitRelation(Part.Whole whole) {
    Item item = whole.item();
    belong(Indexes.of(item, editor).stream());
    belong(StoredSequences.ownedBy(item, editor).stream());
    belong(entries.foreignKeysOf(item));
    if (item.partitioning() != null) {
      belong(PartitionTree.of(item, entries).children(item).stream());
    }
    need(entries.foreignKeysTo(item.id()), whole);
    visitNamers(whole);
  }

  private void visitNamers(Part.Whole whole) {
    visitViews(whole.item(), _ -> true, whole);
    for (Item user : entries.naming(whole.item()).toList()) {
      if (user.kind() == Entry.Kind.TYPE || user.kind() == Entry.Kind.ROUTINE) {
        needs(new Part.Whole(user), whole);
      } else {
        Predicate<Long> isNamed = oid -> oid == whole.item().oid() || oid == whole.item().id();
        visitExpressions(user, tree -> tree.namedEntries().anyMatch(isNamed), whole);
        Part.triggersOf(user, each -> each.namedEntries().anyMatch(isNamed))
            .forEach(
                whole.item().kind() == Entry.Kind.ROUTINE || whole.item().kind() == Entry.Kind.TYPE
                    ? part -> needs(part, whole)
                    : this::belongs);
      }
    }
  }

  private void visitViews(Item relation, Predicate<Definition.Needs> test, Part needed) {
    Views.Readers readers = views.readers(relation, test);
    need(readers.certain().stream(), needed);
    readers.doubtful().forEach(view -> doubtful.putIfAbsent(view, needed));
  }

  private void visitExpressions(Item user, Predicate<StoredTree> names, Part needed) {
    Part.withExpression(user, names).forEach(part -> needs(part, needed));
  }

  private void visitType(Part.Whole whole) {
    TypeUsers types = new TypeUsers(editor);
    for (Item user : types.of(whole.item())) {
      if (user.isComposite() && !has(user) && !has(editor.get(user.parent()))) {
        throw SqlException.unsupported("dropping the type of a field of a composite type");
      }
      if (user.partition() == null && (user.kind() != Entry.Kind.TABLE || user.isMaterialized())) {
        needs(new Part.Whole(user), whole);
        continue;
      }
      if (user.partition() == null) {
        user.table().columns().stream()
            .filter(column -> TypeUsers.isMadeOf(column.type(), whole.item()))
            .forEach(column -> needs(new Part.Column(user, column), whole));
      }
      visitExpressions(user, tree -> types.names(tree, whole.item()), whole);
    }
  }

  private void visitIndex(Part.Whole whole) {
    StoredObject.Index index = Indexes.index(whole.item());
    Item table = editor.get(index.tableId());
    if (table.partition() != null) {
      PartitionTree tree = PartitionTree.of(table, entries);
      belong(
          tree.children(table).stream().flatMap(child -> tree.twin(whole.item(), child).stream()));
    }
    need(
        entries
            .foreignKeysTo(index.tableId())
            .filter(key -> key.foreignKey().indexIds().contains(whole.item().id())),
        whole);
    if (index.kind() != StoredObject.IndexKind.PLAIN) {
      members(table)
          .filter(member -> takesPrimaryKey(whole.item(), member))
          .forEach(member -> visitViews(member, Definition.Needs::primaryKey, whole));
    }
    visitNamers(whole);
  }

  /** A partition may have a primary key of its own, attached to any unique index or to none. */
  private boolean takesPrimaryKey(Item index, Item member) {
    return PartitionTree.of(member, entries)
            .twin(index, member)
            .filter(own -> Indexes.index(own).kind() == StoredObject.IndexKind.PRIMARY_KEY)
            .isPresent()
        || (Indexes.index(index).kind() == StoredObject.IndexKind.PRIMARY_KEY
            && Indexes.index(index).isValid());
  }

  private void visit(Part.Column part) {
    Item table = part.item();
    TableColumn column = part.column();
    int id = column.id();
    Constraints constraints = new Constraints(editor);
    belong(new Indexes(editor).using(table, column).stream());
    belong(StoredSequences.of(table, column, editor).stream());
    belong(
        entries
            .foreignKeysFrom(table.id())
            .filter(key -> key.foreignKey().child().columnIds().contains(id)));
    constraints.checksNaming(table, column).stream()
        .filter(check -> !check.name().equals(Definition.Check.OF_INDEXES))
        .forEach(check -> belongs(new Part.Check(table, check.name())));
    constraints
        .generatedFrom(table, column)
        .forEach(generated -> needs(new Part.Column(table, generated), part));
    need(
        entries
            .foreignKeysTo(table.id())
            .filter(key -> key.foreignKey().parent().columnIds().contains(id)),
        part);
    members(table)
        .forEach(member -> visitViews(member, each -> each.columnIds().contains(id), part));
    members(table)
        .flatMap(member -> Part.triggersOf(member, each -> each.uses(id)))
        .forEach(each -> needs(each, part));
    need(new PartitionTree(entries, table).dividedBy(id), part);
    FieldReaders.of(table, column, editor).forEach(reader -> needs(reader, part));
  }

  private Stream<Item> members(Item table) {
    return new PartitionTree(entries, table).members();
  }
}
