package turntable.proxy.ddl;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.metadata.DatabaseRights;
import turntable.metadata.Item;
import turntable.proxy.ddl.access.Grants;
import turntable.proxy.ddl.access.Roles;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.NewAccess;
import turntable.proxy.ddl.table.Drops;
import turntable.sql.SqlException;
import turntable.sql.schema.Access;
import turntable.sql.schema.EventTrigger;
import turntable.sql.schema.Extension;
import turntable.sql.schema.StoredObject;

/** DROP OWNED and REASSIGN OWNED, which free roles of what they have in this database. */
final class OwnedObjects {
  private final Editor editor;
  private final Set<Long> roles = new HashSet<>();

  OwnedObjects(List<String> names, Editor editor) {
    this.editor = editor;
    for (String name : names) {
      Item role = editor.role(name);
      Roles.requireMember(role, editor);
      // The cluster's own tables, such as a subscription's position, belong to administrators.
      if (role.role().administrator()) {
        throw SqlException.unsupported("OWNED BY an administrator");
      }
      roles.add(role.id());
    }
    if (Stream.concat(
            editor.entries().eventTriggers().stream().map(EventTrigger::owner),
            here(Entry.Kind.SCHEMA)
                .flatMap(schema -> ((StoredObject.Schema) schema.object()).extensions().stream())
                .map(Extension::owner))
        .anyMatch(roles::contains)) {
      throw SqlException.unsupported("OWNED BY the owner of an extension or an event trigger");
    }
  }

  void reassign(Item heir) {
    Roles.requireMember(heir, editor);
    for (Item item : Stream.concat(objects(), databases()).filter(this::isOwned).toList()) {
      if (item.kind() == Entry.Kind.DATABASE) {
        editor.rights().requireAdministrator("give a database away");
      }
      new Alterations(editor).setOwner(editor.get(item.id()), heir);
    }
  }

  void drop(boolean cascade) {
    Drops.dropIdle(
        objects().filter(item -> isOwned(item) && !goesWithDatabase(item)).toList(),
        cascade,
        editor);
    Item database = DatabaseRights.holder(editor.entries());
    for (Item item : Stream.concat(objects(), databases()).toList()) {
      Access access = new Access(item.access().owner(), ofOthers(item.access().grants()));
      if (!access.equals(item.access())) {
        Grants.setAccess(editor.get(item.id()), access, editor);
      }
    }
    Stream.concat(here(Entry.Kind.SCHEMA), Stream.ofNullable(database))
        .toList()
        .forEach(holder -> dropDefaults(editor.get(holder.id())));
  }

  private void dropDefaults(Item holder) {
    StoredObject.Schema stored = (StoredObject.Schema) holder.object();
    List<Access.Default> kept =
        stored.defaults().stream()
            .filter(each -> !roles.contains(each.role()))
            .map(each ->
                new Access.Default(each.id(), each.role(), each.kind(), ofOthers(each.grants())))
            .filter(each -> !each.grants().equals(usual(holder, each)))
            .toList();
    if (!kept.equals(stored.defaults())) {
      editor.replace(holder, stored.withDefaults(kept));
    }
  }

  private static List<Access.Grant> usual(Item holder, Access.Default stated) {
    return holder.kind() != Entry.Kind.SCHEMA
            && stated.kind().equals(NewAccess.letter(Entry.Kind.ROUTINE))
        ? NewAccess.builtIn(Entry.Kind.ROUTINE)
        : List.of();
  }

  private List<Access.Grant> ofOthers(List<Access.Grant> grants) {
    return grants.stream().filter(grant -> !roles.contains(grant.grantee())).toList();
  }

  private boolean isOwned(Item item) {
    return roles.contains(item.access().owner());
  }

  /** In PostgreSQL a database's owner has the schema public only by way of pg_database_owner. */
  private boolean goesWithDatabase(Item item) {
    Item database = DatabaseRights.holder(editor.entries());
    return item.kind() == Entry.Kind.SCHEMA
        && item.name().equals("public")
        && database != null
        && database.access().owner() == item.access().owner();
  }

  /** Tables come before sequences, which change owner with theirs. */
  private Stream<Item> objects() {
    return Stream.of(
            Entry.Kind.SCHEMA,
            Entry.Kind.TABLE,
            Entry.Kind.VIEW,
            Entry.Kind.SEQUENCE,
            Entry.Kind.TYPE,
            Entry.Kind.ROUTINE)
        .flatMap(this::here);
  }

  private Stream<Item> here(Entry.Kind kind) {
    return editor.entries().ofKind(kind).filter(editor.entries()::isHere);
  }

  private Stream<Item> databases() {
    return Stream.concat(
        editor.entries().ofKind(Entry.Kind.DATABASE),
        Stream.ofNullable(editor.entries().byName(DatabaseRights.ENTRY)));
  }
}
