package turntable.proxy.session;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.proxy.settings.Settings;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Who a session is. Its roles are held by id, so a new role of the same name inherits nothing. */
public final class SessionRoles {

  private final Item authenticated;
  private final Settings settings;

  /**
   * Each role that the settings have named, as it was when the session was allowed to assume it.
   */
  private final Map<String, Item> assumed = new HashMap<>();

  /** The owner on whose behalf a generated statement is running. */
  private @Nullable Item owner;

  private boolean confined;

  SessionRoles(Item authenticated, Settings settings) {
    this.authenticated = authenticated;
    this.settings = settings;
    assumed.put(authenticated.name(), authenticated);
  }

  public Item authenticated() {
    return authenticated;
  }

  Item sessionUser() {
    return requireNonNull(assumed.get(settings.values().sessionUser()));
  }

  public Item currentUser() {
    return owner != null ? owner : requireNonNull(assumed.get(currentName()));
  }

  /**
   * Runs what an object's owner wrote as that role, whoever set it off. It can neither change role
   * nor leave a setting behind for the session.
   */
  public <T> T asOwnerOf(Item object, Entries entries, Supplier<T> work) {
    Settings.State before = settings.save();
    try {
      return asDefinerOf(object, entries, work);
    } finally {
      settings.restore(before);
    }
  }

  /**
   * As {@link #asOwnerOf}. Nor may it leave in the session what would then run as the caller, such
   * as a deferred trigger.
   */
  public <T> T confinedToOwnerOf(Item object, Entries entries, Supplier<T> work) {
    boolean outer = confined;
    confined = true;
    try {
      return asOwnerOf(object, entries, work);
    } finally {
      confined = outer;
    }
  }

  public void requireFreeToDefer() {
    requireUnconfined("fire deferred trigger");
  }

  public void requireUnconfined(String action) {
    if (confined) {
      throw Rights.denied("cannot " + action + " within security-restricted operation");
    }
  }

  /** As {@link #asOwnerOf}, but its settings last. */
  public <T extends @Nullable Object> T asDefinerOf(
      Item object, Entries entries, Supplier<T> work) {
    Item role = entries.byId(object.access().owner());
    if (role == null) {
      throw Rights.denied("the owner of " + object.noun() + " " + object.name() + " was dropped");
    }
    Item outer = owner;
    owner = role;
    try {
      return work.get();
    } finally {
      owner = outer;
    }
  }

  /** What the code that is running has made of the session's role. */
  record Standing(@Nullable Item owner, boolean confined) {}

  Standing standing() {
    return new Standing(owner, confined);
  }

  void as(Standing earlier, Runnable work) {
    Standing present = standing();
    take(earlier);
    try {
      work.run();
    } finally {
      take(present);
    }
  }

  private void take(Standing standing) {
    owner = standing.owner();
    confined = standing.confined();
  }

  private void requireFreeToChange() {
    if (owner != null) {
      throw Rights.denied("cannot change role within security-restricted operation");
    }
  }

  public Rights rights(Entries entries) {
    return new Rights(entries, currentUser().id());
  }

  String currentName() {
    return settings.values().currentUser();
  }

  public void setRole(String name, boolean local, Entries entries) {
    requireFreeToChange();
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

  public void setSessionUser(String name, boolean local, Entries entries) {
    requireFreeToChange();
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
  public void assumeInitialRole(Entries entries) {
    String role = settings.values().get(Settings.ROLE);
    if (!role.equals(Settings.NO_ROLE)) {
      setRole(role, false, entries);
      settings.endTransaction(true);
    }
  }

  public static Item find(String name, Entries entries) {
    Item role = entries.role(name);
    if (role == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "role \"" + name + "\" does not exist");
    }
    return role;
  }

  List<Entry> carry() {
    return assumed.values().stream().map(Item::entry).toList();
  }

  void resume(List<Entry> roles) {
    roles.stream().map(Item::of).forEach(role -> assumed.put(role.name(), role));
  }
}
