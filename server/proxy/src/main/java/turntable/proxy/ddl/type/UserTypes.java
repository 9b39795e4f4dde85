package turntable.proxy.ddl.type;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.UsedTypes;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Binder;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** What enums, composite types and domains have in common: their names and their entries. */
public final class UserTypes {
  private final Editor editor;

  public UserTypes(Editor editor) {
    this.editor = editor;
  }

  /** {@code define} is given a type that has only its id, schema and name. */
  void create(QualifiedName name, Function<NamedType.Enumeration, NamedType.Declared> define) {
    Item schema = editor.schemaFor(name, false);
    requireFree(schema, name.name());
    NamedType.Declared type =
        define.apply(
            new NamedType.Enumeration(
                editor.workspace().newId(), schema.name(), name.name(), List.of()));
    editor.create(
        type.entryId(),
        Editor.relationName(schema.id(), name.name()),
        Entry.Kind.TYPE,
        new StoredObject.Rel(
            new Definition.Type(type.type()),
            Access.ownedBy(editor.rights().roleId()),
            Map.of(),
            List.of()));
  }

  public void create(SchemaChange.CreateComposite create) {
    Item schema = editor.schemaFor(create.name(), false);
    requireFree(schema, create.name().name());
    List<Definition.TableColumn> fields = new ArrayList<>();
    for (FromItem.TypedColumn field : create.fields()) {
      if (fields.stream().anyMatch(other -> other.name().equals(field.name()))) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"" + field.name() + "\" specified more than once");
      }
      SqlType type =
          UsedTypes.storable(
              field.name(), Binder.resolveType(field.type(), editor.workspace().names()));
      fields.add(
          new Definition.TableColumn(
              fields.size() + 1, field.name(), type, false, null, Definition.Identity.NONE, null));
    }
    editor.createRelation(
        schema.id(),
        create.name().name(),
        new Definition.Composite(fields),
        editor.rights().roleId(),
        List.of());
  }

  private void requireFree(Item schema, String name) {
    Item taken = editor.entries().byName(Editor.relationName(schema.id(), name));
    if (taken != null) {
      throw taken.kind() == Entry.Kind.INDEX || taken.kind() == Entry.Kind.SEQUENCE
          ? SqlException.unsupported("a type with the name of an index or a sequence")
          : Editor.typeExists(name);
    }
  }

  public static SqlException missing(QualifiedName name) {
    return new SqlException(SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist");
  }

  public @Nullable Item find(QualifiedName name) {
    for (String schema :
        name.schema() == null ? editor.workspace().scope().searchPath() : List.of(name.schema())) {
      Item item = editor.workspace().scope().find(editor.entries(), schema, name.name());
      if (item != null && item.kind() == Entry.Kind.TYPE) {
        editor.rights().require(editor.get(item.parent()), Access.Privilege.USAGE);
        return item;
      }
      if ((schema.equals("pg_catalog") && Types.isBuiltIn(name.name()))
          || (item != null
              && (item.kind() == Entry.Kind.TABLE || item.kind() == Entry.Kind.VIEW))) {
        throw SqlException.unsupported("changing a built-in type or a row type");
      }
    }
    return null;
  }

  public Item named(SchemaChange.ObjectKind kind, QualifiedName name) {
    Item item = find(name);
    if (item == null) {
      editor.requireSchemaOf(name);
      throw missing(name);
    }
    if (kind == SchemaChange.ObjectKind.DOMAIN && !item.type().isDomain()) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + item.name() + "\" is not a domain");
    }
    return item;
  }

  public void place(Item type, Item schema, String name) {
    requireFree(schema, name);
    if (type.isComposite()) {
      if (!name.equals(type.name())
          && new TypeUsers(editor)
              .of(type).stream().anyMatch(user -> user.kind() != Entry.Kind.VIEW)) {
        throw SqlException.unsupported("renaming a composite type that a column has");
      }
      editor.replace(type, Editor.relationName(schema.id(), name), type.rel());
      return;
    }
    new TypeUsers(editor).redefine(type, declared(type).at(schema.name(), name));
  }

  /** After their schema was renamed. */
  public void followSchema(Item old, String name) {
    for (Item type :
        editor
            .entries()
            .dependents(old.id())
            .filter(item -> item.kind() == Entry.Kind.TYPE && !item.isComposite())
            .toList()) {
      Item current = editor.get(type.id());
      new TypeUsers(editor).redefine(current, declared(current).at(name, type.name()));
    }
  }

  private static NamedType.Declared declared(Item type) {
    return (NamedType.Declared) requireNonNull(type.type().named());
  }

  public void alter(Item type, SchemaChange.Alteration alteration) {
    if (type.isComposite()) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, type.name() + " is not an enum");
    }
    NamedType.Declared newer =
        switch (declared(type)) {
          case NamedType.Enumeration labels -> new Enums(editor).alter(labels, alteration);
          case NamedType.Domain domain -> new Domains(editor).alter(type, domain, alteration);
        };
    if (!newer.equals(type.type().named())) {
      new TypeUsers(editor).redefine(editor.get(type.id()), newer);
    }
  }
}
