package turntable.metadata;

import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Access;
import turntable.sql.schema.Access.Privilege;
import turntable.sql.schema.StoredObject;

/**
 * Rights on the database itself. Everyone may connect and make temporary tables until that is
 * revoked from PUBLIC, which is stored as a grant to no role.
 */
public final class DatabaseRights {
  /**
   * The entry that holds those on the first database. It is made by the first grant or revocation.
   */
  public static final Entry.Name ENTRY = Entry.FIRST_DATABASE;

  /** The database of which a new one is a copy, unless it names another. */
  public static final String TEMPLATE = "template1";

  private DatabaseRights() {}

  public static boolean isPublicAtFirst(Privilege privilege) {
    return privilege == Privilege.CONNECT || privilege == Privilege.TEMPORARY;
  }

  public static Access.Grant revokedFromPublic(Privilege privilege) {
    return new Access.Grant(Access.NO_ROLE, privilege);
  }

  /** The same rights, with those that PUBLIC has from the start written out as grants. */
  public static Access inFull(Access stored) {
    return new Access(
        stored.owner(),
        Stream.concat(
                Stream.of(Privilege.values())
                    .filter(each ->
                        isPublicAtFirst(each) && !stored.grants().contains(revokedFromPublic(each)))
                    .map(each -> new Access.Grant(Access.PUBLIC, each)),
                stored.grants().stream().filter(grant -> grant.grantee() != Access.NO_ROLE))
            .toList());
  }

  public static @Nullable Item holder(Entries entries) {
    return entries.database() == Entries.FIRST_DATABASE
        ? entries.byName(ENTRY)
        : entries.byId(entries.database());
  }

  /** What ALTER DATABASE has set for the sessions of these entries' database. */
  public static Map<String, String> settings(Entries entries) {
    Item holder = holder(entries);
    return holder == null ? Map.of() : ((StoredObject.Schema) holder.object()).allSettings();
  }

  /** A holder for a read of the past. Only its name and its rights are today's. */
  static Item asItWas(Item today, @Nullable Item then) {
    if (then != null && then.entry().definedAt() == today.entry().definedAt()) {
      return today;
    }
    StoredObject.Schema shown =
        then == null
            ? new StoredObject.Schema(today.access(), null)
            : ((StoredObject.Schema) then.object()).with(today.access());
    return Item.of(
        new Entry(
            today.entry().name(),
            today.id(),
            today.kind(),
            then == null ? 0 : then.entry().definedAt(),
            shown.toBytes()));
  }

  /** The id of a database, given the name of the cluster's first. */
  public static long idOf(String name, String first, Entries entries) {
    if (name.equals(first)) {
      return Entries.FIRST_DATABASE;
    }
    Item database = entries.database(name);
    if (database == null) {
      throw new SqlException(
          SqlState.INVALID_CATALOG_NAME, "database \"" + name + "\" does not exist");
    }
    return database.id();
  }

  public static boolean allow(Rights rights, Privilege privilege) {
    return allow(rights, holder(rights.entries()), privilege);
  }

  public static boolean allow(Rights rights, @Nullable Item database, Privilege privilege) {
    return rights.administrator()
        || (database != null && rights.allows(database, privilege))
        || (isPublicAtFirst(privilege)
            && (database == null
                || !database.access().grants().contains(revokedFromPublic(privilege))));
  }

  /** For a role that has proved its password, at whichever port. */
  public static void requireEntry(Item role, Entries entries, String database) {
    if (!role.role().login()) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "role \"" + role.name() + "\" is not permitted to log in");
    }
    requireRoom(role, 0);
    require(new Rights(entries, role.id()), Privilege.CONNECT, database);
  }

  /** Whether a role that has so many connections may have another. */
  public static void requireRoom(Item role, int open) {
    int limit = role.role().connectionLimit();
    if (!role.role().administrator() && limit >= 0 && open >= limit) {
      throw new SqlException(
          SqlState.TOO_MANY_CONNECTIONS, "too many connections for role \"" + role.name() + "\"");
    }
  }

  public static void require(Rights rights, Privilege privilege, String database) {
    if (!allow(rights, privilege)) {
      throw Rights.denied("permission denied for database " + database)
          .with('D', "User does not have " + privilege + " privilege.");
    }
  }
}
