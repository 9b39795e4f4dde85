package turntable.proxy.ddl.table;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.type.TypeUsers;
import turntable.sql.SqlException;
import turntable.sql.bind.MadeRows;
import turntable.sql.bind.RoutineTypes;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.ObjectIds;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.IndexShape;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.Query;
import turntable.sql.type.PseudoType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * The stored expressions that make rows of one relation's type. They do so field by field, so they
 * gain and lose fields with it. Any role may write one, so none may stand in the way of a new
 * column.
 */
public final class RowMakers {
  /** One of a definition's trees, bound before anything has changed. */
  private record Maker(Item user, StoredTree tree, Object syntax, MadeRows rows) {}

  private final Editor editor;

  /** The relation and its partitions. */
  private final Map<Long, Item> members;

  private RowMakers(Item relation, Editor editor) {
    this.editor = editor;
    this.members =
        (relation.kind() == Entry.Kind.VIEW
                ? Stream.of(relation)
                : new PartitionTree(editor.entries(), relation).members())
            .collect(Collectors.toMap(Item::id, member -> member));
  }

  /** For just before a table or a view gains columns. */
  public static void addFields(Item relation, int count, Editor editor) {
    new RowMakers(relation, editor)
        .follow(columns -> new FieldChange.Shift(columns.size(), FieldChange.NONE, count));
  }

  /** For just before the table loses its column. */
  static void dropField(Item table, TableColumn column, Editor editor) {
    new RowMakers(table, editor)
        .follow(columns ->
            new FieldChange.Shift(
                columns.size(),
                columns.stream().map(TableColumn::name).toList().indexOf(column.name()),
                0));
  }

  /** As in PostgreSQL, since a field's new type would give a stored cast another value. */
  static void requireNoneToRetype(Item table, Editor editor) {
    RowMakers makers = new RowMakers(table, editor);
    for (Maker each : makers.all()) {
      if (makers.namesType(each.tree())
          || Nodes.all(Expression.class, each.syntax())
              .flatMap(node -> Stream.ofNullable(each.rows().typeOf(node)))
              .anyMatch(type -> makers.members.containsKey(FieldChange.relationOf(type)))) {
        throw makers.refusal(
            "changing the type of a column of a table whose row type %s uses", each);
      }
    }
  }

  private SqlException refusal(String words, Maker maker) {
    return SqlException.unsupported(words.formatted(new Part.Whole(maker.user()).describe(editor)));
  }

  private void follow(Function<List<TableColumn>, FieldChange.Shift> shiftOf) {
    Map<Long, FieldChange.Shift> shifts = new HashMap<>();
    members.forEach((id, member) -> shifts.put(id, shiftOf.apply(Editor.columns(member))));
    Map<Long, Map<StoredTree, StoredTree>> changes = new LinkedHashMap<>();
    for (Maker each : all()) {
      FieldChange change = new FieldChange(each.syntax(), each.rows(), shifts, editor);
      if (!change.isSafe()) {
        throw refusal("dropping a column of a table whose rows %s computes", each);
      }
      Object syntax = change.apply();
      StoredTree tree =
          syntax instanceof Query query ? StoredTree.of(query) : StoredTree.of((Expression) syntax);
      if (!tree.equals(each.tree())) {
        changes.computeIfAbsent(each.user().id(), _ -> new HashMap<>()).put(each.tree(), tree);
      }
    }
    new TypeUsers(editor)
        .followAll(
            changes.keySet().stream().map(editor::get),
            user -> {
              Map<StoredTree, StoredTree> own = changes.getOrDefault(user.id(), Map.of());
              return object ->
                  Nodes.map(object, StoredTree.class, tree -> own.getOrDefault(tree, tree));
            });
  }

  private List<Maker> all() {
    List<Maker> makers = new ArrayList<>();
    for (Item user : users()) {
      Nodes.bottomUp(
          user.object(),
          (node, _) -> {
            if (node instanceof StoredTree tree && mayMakeRows(tree)) {
              Stream.ofNullable(bound(tree, user)).forEach(makers::add);
            }
          });
    }
    return makers;
  }

  /** A row's type comes from a member or a cast, or through routines, views and domains. */
  private List<Item> users() {
    Entries entries = editor.entries();
    Map<Long, Item> found = new LinkedHashMap<>(members);
    Deque<Item> givers = new ArrayDeque<>(members.values());
    while (!givers.isEmpty()) {
      Item giver = givers.remove();
      Stream.of(
              entries.naming(giver),
              entries.naming(ObjectIds.rowType(giver.id())),
              entries.dependents(giver.id()))
          .flatMap(users -> users)
          .filter(
              user -> user.kind() != Entry.Kind.RECORD && user.object() instanceof StoredObject.Rel)
          .forEach(user -> {
            if (found.putIfAbsent(user.id(), user) == null && passesTypeOn(user)) {
              givers.add(user);
            }
          });
    }
    return List.copyOf(found.values());
  }

  /** Whatever uses a domain has a copy of its default. */
  private static boolean passesTypeOn(Item user) {
    return user.kind() == Entry.Kind.ROUTINE
        || user.kind() == Entry.Kind.TYPE
        || user.rel().definition().columns().stream()
            .anyMatch(column -> column.type().kind() == TypeKind.RECORD);
  }

  /** An index's trees name no row type, and must stay as they are. */
  private boolean mayMakeRows(StoredTree tree) {
    return (tree.all(Expression.class).anyMatch(MadeRows::mayBeOne) || namesType(tree))
        && tree.all(IndexShape.class).findAny().isEmpty()
        && tree.all(Expression.Inlined.class).findAny().isEmpty();
  }

  private boolean namesType(StoredTree tree) {
    return tree.rowTypes().map(ObjectIds::relationOf).anyMatch(members::containsKey);
  }

  /** Null if it does not work as it is. */
  private @Nullable Maker bound(StoredTree tree, Item user) {
    Namespace names = editor.workspace().names();
    boolean routine = user.kind() == Entry.Kind.ROUTINE;
    try {
      if (tree.isQuery()) {
        Query query = tree.query();
        return new Maker(
            user,
            tree,
            query,
            MadeRows.inQuery(
                query,
                routine ? RoutineTypes.inputsAsRow(user.name(), user.routine(), names) : null,
                names));
      }
      Expression value = tree.expression();
      Entries entries = editor.entries();
      if (user.rel().triggerConditions().anyMatch(tree::equals)) {
        return new Maker(
            user, tree, value, MadeRows.inTrigger(value, entries.asRelation(user), names));
      }
      Item table = user.partition() == null ? user : PartitionTree.of(user, entries).table();
      return new Maker(
          user,
          tree,
          value,
          MadeRows.inValue(
              value,
              table.kind() == Entry.Kind.TABLE ? entries.asRelation(table) : null,
              routine ? typeOfDefault(tree, user, names) : null,
              names));
    } catch (SqlException error) {
      if (!error.state().code().matches("(0A|22|42).*")) {
        // It may bind at the next try.
        throw error;
      }
      return null;
    }
  }

  private static @Nullable SqlType typeOfDefault(StoredTree tree, Item routine, Namespace names) {
    return routine.routine().parameters().stream()
        .filter(each -> tree.equals(each.defaultValue()) && PseudoType.of(each.type()) == null)
        .map(each -> RoutineTypes.resolve(each.type(), names))
        .findFirst()
        .orElse(null);
  }
}
