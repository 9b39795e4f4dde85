package turntable.proxy.ddl.access;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.controlapi.Subscription;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.metadata.Verifier;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.RoleUse;
import turntable.proxy.settings.Options;
import turntable.proxy.settings.Priorities;
import turntable.proxy.settings.RoleSettings;
import turntable.proxy.settings.Settings;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.StoredObject.Role;
import turntable.sql.syntax.AccessChange;
import turntable.sql.syntax.Statement;

/**
 * Creates, changes and drops roles. That is for administrators, except that anyone may change their
 * own password and settings.
 */
public final class Roles {
  private static final Set<String> RESERVED =
      Set.of("public", "none", "current_user", "current_role", "session_user");

  /** These would change who the session is. */
  private final Editor editor;

  Roles(Editor editor) {
    this.editor = editor;
  }

  public static void requireMember(Item role, Editor editor) {
    if (!editor.rights().actsAs(role.id())) {
      throw Rights.denied("must be member of role \"" + role.name() + "\"");
    }
  }

  void create(AccessChange.CreateRole create) {
    editor.rights().requireAdministrator("create a role");
    String name = create.name();
    if (RESERVED.contains(name) || name.startsWith("pg_")) {
      throw new SqlException(SqlState.RESERVED_NAME, "role name \"" + name + "\" is reserved");
    }
    if (editor.entries().role(name) != null) {
      throw new SqlException(SqlState.DUPLICATE_OBJECT, "role \"" + name + "\" already exists");
    }
    editor.create(
        new Entry.Name(Entry.Space.ROLE, 0, name),
        Entry.Kind.ROLE,
        withOptions(new Role(false, false, null, -1, List.of(), Map.of()), create.options()));
  }

  void alter(AccessChange.AlterRole alter) {
    Item role = editor.role(alter.name());
    if (role.id() != editor.rights().roleId()
        || !alter.options().stream().allMatch(option -> option.name().equals("password"))) {
      editor.rights().requireAdministrator("alter this role");
    }
    editor.replace(role, withOptions(role.role(), alter.options()));
    keepAnAdministrator();
  }

  void alterSetting(AccessChange.AlterRoleSetting alter) {
    Item item = editor.role(alter.role());
    if (item.id() != editor.rights().roleId()) {
      editor.rights().requireAdministrator("alter this role");
    }
    Role role = item.role();
    Map<String, String> settings =
        RoleSettings.altered(
            role.settings(), alter.setting(), alter.values(), editor.rights().administrator());
    if (settings.containsKey(Settings.PRIORITY)) {
      editor.workspace().requireVersion(Priorities.SINCE_VERSION, Settings.PRIORITY);
    }
    editor.replace(
        item,
        new Role(
            role.administrator(),
            role.login(),
            role.verifier(),
            role.connectionLimit(),
            role.memberOf(),
            settings));
  }

  void drop(AccessChange.DropRole drop) {
    editor.rights().requireAdministrator("drop a role");
    for (String name : drop.names()) {
      Item role = editor.entries().role(name);
      if (role == null) {
        editor.skip(
            drop.ifExists(),
            new SqlException(SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist"));
        continue;
      }
      if (role.id() == editor.rights().roleId()
          || role.id() == editor.workspace().session().sessionUser().id()) {
        throw new SqlException(SqlState.OBJECT_IN_USE, "current user cannot be dropped");
      }
      editor
          .entries()
          .ofKind(Entry.Kind.ROLE)
          .filter(member -> member.role().memberOf().contains(role.id()))
          .forEach(member -> setMembership(member, role, false));
      RoleUse.requireUnused(role, editor.entries());
      SubscriptionUse.requireNone(
          role, Subscription::owner, SqlState.DEPENDENT_OBJECTS_STILL_EXIST, editor.entries());
      editor.drop(role);
    }
    keepAnAdministrator();
  }

  void grant(AccessChange.GrantRole grant) {
    editor.rights().requireAdministrator("grant or revoke a role");
    for (String groupName : grant.roles()) {
      for (String memberName : grant.grantees()) {
        Item group = editor.role(groupName);
        Item member = editor.role(memberName);
        if (!grant.revoke() && new Rights(editor.entries(), group.id()).memberOf(member.id())) {
          throw new SqlException(
              SqlState.INVALID_GRANT_OPERATION,
              "role \"" + groupName + "\" is a member of role \"" + memberName + "\"");
        }
        setMembership(member, group, !grant.revoke());
      }
    }
  }

  private void setMembership(Item member, Item group, boolean belongs) {
    Role role = member.role();
    List<Long> groups =
        Stream.concat(
                role.memberOf().stream().filter(id -> id != group.id()),
                belongs ? Stream.of(group.id()) : Stream.empty())
            .toList();
    editor.replace(
        member,
        new Role(
            role.administrator(),
            role.login(),
            role.verifier(),
            role.connectionLimit(),
            groups,
            role.settings()));
  }

  private Role withOptions(Role role, List<Statement.Option> options) {
    boolean administrator = role.administrator();
    boolean login = role.login();
    String verifier = role.verifier();
    int limit = role.connectionLimit();
    Set<Long> groups = new LinkedHashSet<>(role.memberOf());
    for (Statement.Option option : options) {
      switch (option.name()) {
        case "superuser", "nosuperuser" -> administrator = option.name().equals("superuser");
        case "login", "nologin" -> login = option.name().equals("login");
        case "password" ->
            verifier = option.values().isEmpty() ? null : verifier(option.values().getFirst());
        case "connection limit" -> limit = connectionLimit(Long.parseLong(Options.text(option)));
        case "in role" -> option.values().forEach(name -> groups.add(editor.role(name).id()));
        case "inherit", "nocreatedb", "nocreaterole", "noreplication", "nobypassrls" -> {}
        default -> {
          // An administrator has them all, and pg_dumpall says so.
          if (options.stream().noneMatch(other -> other.name().equals("superuser"))
              || option.name().matches("noinherit|valid until")) {
            throw SqlException.unsupported(
                "the role option " + option.name().toUpperCase(Locale.ROOT));
          }
        }
      }
    }
    return new Role(administrator, login, verifier, limit, List.copyOf(groups), role.settings());
  }

  /** psql's \password sends a verifier, so that the password never leaves the client. */
  private static @Nullable String verifier(String password) {
    if (password.matches("md5[0-9a-f]{32}")) {
      throw SqlException.unsupported("an MD5 password");
    }
    return password.isEmpty()
        ? null
        : Verifier.parse(password) != null ? password : Verifier.of(password).toText();
  }

  private static int connectionLimit(long limit) {
    if (limit < -1 || limit > Integer.MAX_VALUE) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "invalid connection limit: " + limit);
    }
    return (int) limit;
  }

  /**
   * There is no way in but by password, so locking out the last administrator could not be undone.
   */
  private void keepAnAdministrator() {
    editor.relyOn(
        editor
            .entries()
            .ofKind(Entry.Kind.ROLE)
            .filter(item ->
                item.role().administrator()
                    && item.role().login()
                    && item.role().verifier() != null)
            .findFirst()
            .orElseThrow(() ->
                new SqlException(
                    SqlState.OBJECT_IN_USE, "one administrator must remain able to log in")));
  }
}
