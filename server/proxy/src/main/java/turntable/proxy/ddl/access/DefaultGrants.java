package turntable.proxy.ddl.access;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import turntable.catalog.api.Entry;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.NewAccess;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Access;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.AccessChange;

/** ALTER DEFAULT PRIVILEGES. They are kept with the schema, or else with the database. */
record DefaultGrants(Editor editor) {
  void apply(AccessChange.GrantByDefault change) {
    AccessChange.Grant grant = change.grant();
    Entry.Kind kind =
        switch (grant.scope()) {
          case SEQUENCE -> Entry.Kind.SEQUENCE;
          case ROUTINES -> Entry.Kind.ROUTINE;
          case SCHEMA -> Entry.Kind.SCHEMA;
          default -> Entry.Kind.TABLE;
        };
    Set<Access.Privilege> privileges =
        kind == Entry.Kind.TABLE
            ? Grants.named(grant, Grants.ON_TABLES, "relation")
            : Grants.named(grant);
    List<Access.Grant> named =
        new Grants(editor)
            .grantees(grant).stream()
                .flatMap(grantee ->
                    privileges.stream().map(privilege -> new Access.Grant(grantee, privilege)))
                .toList();
    if (kind == Entry.Kind.SCHEMA && !grant.objects().isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_GRANT_OPERATION,
          "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS");
    }
    for (String name : change.roles().isEmpty() ? List.of("current_user") : change.roles()) {
      Item role = editor.role(name);
      Roles.requireMember(role, editor);
      List<Access.Grant> ofOthers =
          named.stream().filter(each -> each.grantee() != role.id()).toList();
      if (grant.revoke() && ofOthers.size() < named.size() && !role.role().administrator()) {
        throw SqlException.unsupported("revoking a right from an object's owner");
      }
      Consumer<Set<Access.Grant>> edit =
          grant.revoke() ? all -> ofOthers.forEach(all::remove) : all -> all.addAll(ofOthers);
      if (grant.objects().isEmpty()) {
        change(
            new Grants(editor).currentDatabase(), role.id(), kind, NewAccess.builtIn(kind), edit);
      }
      grant
          .objects()
          .forEach(
              schema -> change(editor.schema(schema.name()), role.id(), kind, List.of(), edit));
    }
  }

  /** What comes to be the {@code usual} is not stored. */
  private void change(
      Item holder,
      long role,
      Entry.Kind kind,
      List<Access.Grant> usual,
      Consumer<Set<Access.Grant>> edit) {

    Set<Access.Grant> grants =
        new LinkedHashSet<>(NewAccess.stated(holder, role, kind).orElse(usual));
    edit.accept(grants);
    StoredObject.Schema stored = (StoredObject.Schema) holder.object();
    List<Access.Default> all = new ArrayList<>(stored.defaults());
    all.removeIf(each -> each.role() == role && each.kind().equals(NewAccess.letter(kind)));
    if (!grants.equals(Set.copyOf(usual))) {
      all.add(
          new Access.Default(
              editor.workspace().newId(), role, NewAccess.letter(kind), List.copyOf(grants)));
    }
    editor.replace(holder, stored.withDefaults(all));
  }
}
