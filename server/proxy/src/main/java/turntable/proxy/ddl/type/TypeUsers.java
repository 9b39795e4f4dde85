package turntable.proxy.ddl.type;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.UsedTypes;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredTree;
import turntable.sql.schema.TypeChange;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;

/**
 * Keeps the copies of an enum or a domain in step with it, in the tables, views and domains that
 * use it.
 */
@SuppressWarnings("BadInstanceof")
public // A pattern names a value that may be null.
final class TypeUsers {
  private final Editor editor;

  public TypeUsers(Editor editor) {
    this.editor = editor;
  }

  public List<Item> of(Item type) {
    return editor.entries().dependents(type.id()).toList();
  }

  /** Stores the newer form of a type, under its name, and in all that use it. */
  public void redefine(Item type, NamedType.Declared newer) {
    TypeChange change = new TypeChange(type.type().declared().getFirst(), newer);
    editor.replace(
        type,
        Editor.relationName(
            requireNonNull(editor.entries().schema(newer.schema())).id(), newer.name()),
        type.rel().with(new Definition.Type(newer.type())));
    of(type).forEach(user -> follow(user, object -> change.of((StoredObject.Rel) object)));
  }

  /** Changes each of these, and whatever has a copy of one that is a domain. */
  public void followAll(Stream<Item> users, Function<Item, UnaryOperator<StoredObject>> changes) {
    List<Long> ids =
        users
            .flatMap(user ->
                user.kind() == Entry.Kind.TYPE
                    ? Stream.concat(Stream.of(user), editor.entries().dependents(user.id()))
                    : Stream.of(user))
            .filter(user ->
                user.kind() != Entry.Kind.RECORD && user.object() instanceof StoredObject.Rel)
            .map(Item::id)
            .distinct()
            .toList();
    for (long id : ids) {
      Item user = editor.get(id);
      follow(user, changes.apply(user));
      if (user.partition() != null) {
        editor.noteRepartitioned(PartitionTree.of(user, editor.entries()).table());
      }
    }
  }

  /** One that only names the type, and so has no copy, stays as it is. */
  public void follow(Item user, UnaryOperator<StoredObject> change) {
    Item newest = editor.get(user.id());
    StoredObject changed = change.apply(newest.object());
    if (!changed.equals(newest.object())) {
      editor.replace(newest, changed);
    }
  }

  public static boolean isMadeOf(SqlType type, Item declared) {
    return type.declared().stream().anyMatch(each -> each.entryId() == declared.id());
  }

  /** Whether a stored expression names a type, or a domain over it. */
  public boolean names(StoredTree tree, Item declared) {
    return UsedTypes.namedIn(tree, editor.entries()).anyMatch(type -> isMadeOf(type, declared));
  }
}
