package turntable.proxy.ddl;

import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.metadata.DatabaseRights;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.proxy.dispatch.RoomExemption;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Access;
import turntable.sql.schema.Access.Privilege;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.AccessChange;
import turntable.sql.syntax.QualifiedName;

/**
 * GRANT and REVOKE. Rights are part of an object's definition, so a change reaches every cached
 * plan and result.
 */
final class Grants {

  private static final Set<Privilege> ON_TABLES =
      EnumSet.range(Privilege.SELECT, Privilege.TRIGGER);
  private static final Set<Privilege> ON_SEQUENCES =
      EnumSet.of(Privilege.SELECT, Privilege.UPDATE, Privilege.USAGE);
  private static final Set<Privilege> ON_SCHEMAS = EnumSet.of(Privilege.USAGE, Privilege.CREATE);

  private final Editor editor;

  Grants(Editor editor) {
    this.editor = editor;
  }

  static void requireCreateOnDatabase(Editor editor) {
    DatabaseRights.require(
        editor.rights(), Privilege.CREATE, editor.workspace().session().database());
  }

  /** For a new owner, which is the only way to take the old one's rights. */
  static void setAccess(Item item, Access access, Editor editor) {
    RoomExemption.around(editor.workspace()::stage, () -> editor.replace(item, with(item, access)));
  }

  private static StoredObject with(Item item, Access access) {
    return item.object() instanceof StoredObject.Schema schema
        ? new StoredObject.Schema(access, schema.comment())
        : item.rel().with(access);
  }

  void apply(AccessChange.Grant grant) {
    List<Long> grantees =
        grant.grantees().stream()
            .map(name -> name.equals("public") ? Access.PUBLIC : editor.role(name).id())
            .toList();
    List<Long> objects =
        grant.objects().stream()
            .flatMap(name -> objects(grant.scope(), name))
            .map(Item::id)
            .toList();
    for (long id : objects) {
      Item item = editor.get(id);
      editor.rights().requireOwner(item);
      Set<Access.Grant> grants = new LinkedHashSet<>(item.access().grants());
      for (Privilege privilege : privileges(grant, item)) {
        for (long grantee : grantees) {
          if (grant.revoke()
              && grantee == item.access().owner()
              && !new Rights(editor.entries(), grantee).administrator()) {
            throw SqlException.unsupported("revoking a right from an object's owner");
          }
          if (grant.revoke()) {
            grants.remove(new Access.Grant(grantee, privilege));
            if (grantee == Access.PUBLIC && DatabaseRights.isPublicAtFirst(privilege)) {
              grants.add(DatabaseRights.revokedFromPublic(privilege));
            }
          } else {
            grants.add(new Access.Grant(grantee, privilege));
          }
        }
      }
      Access changed = new Access(item.access().owner(), List.copyOf(grants));
      if (!changed.equals(item.access())) {
        editor.replaceUnlocked(item, item.entry().name(), with(item, changed));
      }
    }
  }

  private Stream<Item> objects(AccessChange.Scope scope, QualifiedName name) {
    return switch (scope) {
      case TABLE -> {
        Item item = editor.relation(name);
        yield Stream.of(
            item.kind() == Entry.Kind.INDEX ? Editor.ofKind(item, Entry.Kind.TABLE) : item);
      }
      case SEQUENCE -> Stream.of(Editor.ofKind(editor.relation(name), Entry.Kind.SEQUENCE));
      case SCHEMA -> Stream.of(editor.schema(name.name()));
      case DATABASE -> Stream.of(database(name.name()));
      case ALL_TABLES_IN_SCHEMA ->
          editor
              .entries()
              .dependents(editor.schema(name.name()).id())
              .filter(item -> item.kind() == Entry.Kind.TABLE || item.kind() == Entry.Kind.VIEW);
      case ALL_SEQUENCES_IN_SCHEMA ->
          editor
              .entries()
              .dependents(editor.schema(name.name()).id())
              .filter(item -> item.kind() == Entry.Kind.SEQUENCE);
    };
  }

  private Item database(String name) {
    long id =
        DatabaseRights.idOf(name, editor.workspace().session().firstDatabase(), editor.entries());
    if (id != Entries.FIRST_DATABASE) {
      return editor.get(id);
    }
    editor.rights().requireAdministrator("change rights on the database");
    Item database = editor.entries().byName(DatabaseRights.ENTRY);
    return database != null
        ? database
        : editor.create(
            DatabaseRights.ENTRY,
            Entry.Kind.SETTING,
            new StoredObject.Schema(Access.ownedBy(Access.NO_ROLE), null));
  }

  private static Set<Privilege> privileges(AccessChange.Grant grant, Item item) {
    boolean database = grant.scope() == AccessChange.Scope.DATABASE;
    Set<Privilege> possible =
        database
            ? EnumSet.range(Privilege.CREATE, Privilege.TEMPORARY)
            : item.kind() == Entry.Kind.SCHEMA
                ? ON_SCHEMAS
                : item.kind() == Entry.Kind.SEQUENCE ? ON_SEQUENCES : ON_TABLES;
    Set<Privilege> named = EnumSet.noneOf(Privilege.class);
    for (String word : grant.privileges()) {

      if (word.equals("all")) {
        named.addAll(possible);
      } else {
        named.add(
            possible.stream()
                .filter(privilege ->
                    privilege.name().equalsIgnoreCase(word.equals("temp") ? "temporary" : word))
                .findFirst()
                .orElseThrow(() ->
                    new SqlException(
                        SqlState.INVALID_GRANT_OPERATION,
                        "invalid privilege type "
                            + word.toUpperCase(Locale.ROOT)
                            + " for "
                            + (database ? "database" : item.noun()))));
      }
    }
    return named;
  }
}
