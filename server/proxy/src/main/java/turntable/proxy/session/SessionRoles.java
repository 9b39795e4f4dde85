package turntable.proxy.session;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.proxy.settings.Settings;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Who a session is. Its roles are held by id, so a new role of the same name inherits nothing. */
final class SessionRoles {

  private final Item authenticated;
  private final Settings settings;

  /**
   * Each role that the settings have named, as it was when the session was allowed to assume it.
   */
  private final Map<String, Item> assumed = new HashMap<>();

  SessionRoles(Item authenticated, Settings settings) {
    this.authenticated = authenticated;
    this.settings = settings;
    assumed.put(authenticated.name(), authenticated);
  }

  Item authenticated() {
    return authenticated;
  }

  Item sessionUser() {
    return requireNonNull(assumed.get(settings.values().sessionUser()));
  }

  Item currentUser() {
    return requireNonNull(assumed.get(currentName()));
  }

  Rights rights(Entries entries) {
    return new Rights(entries, currentUser().id());
  }

  String currentName() {
    return settings.values().currentUser();
  }

  void setRole(String name, boolean local, Entries entries) {
    if (!name.equals(Settings.NO_ROLE)) {
      Item role = find(name, entries);
      if (!new Rights(entries, sessionUser().id()).actsAs(role.id())) {
        throw Rights.denied("permission denied to set role \"" + name + "\"");
      }
      assumed.put(name, role);
    }
    settings.put(Settings.ROLE, name, local);
    settings.put(Settings.IS_SUPERUSER, rights(entries).administrator() ? "on" : "off", local);
  }

  void setSessionUser(String name, boolean local, Entries entries) {
    Item role = find(name, entries);
    if (role.id() != authenticated.id()
        && !new Rights(entries, authenticated.id()).administrator()) {
      throw Rights.denied("permission denied to set session authorization");
    }
    assumed.put(name, role);
    settings.put(Settings.SESSION_AUTHORIZATION, name, local);
    setRole(Settings.NO_ROLE, local, entries);
  }

  /** Checks a role that the start-up settings name. */
  void assumeInitialRole(Entries entries) {
    String role = settings.values().get(Settings.ROLE);
    if (!role.equals(Settings.NO_ROLE)) {
      setRole(role, false, entries);
      settings.endTransaction(true);
    }
  }

  private static Item find(String name, Entries entries) {
    Item role = entries.role(name);
    if (role == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "role \"" + name + "\" does not exist");
    }
    return role;
  }
}
