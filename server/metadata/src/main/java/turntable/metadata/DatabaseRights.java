package turntable.metadata;

import turntable.catalog.api.Entry;
import turntable.sql.schema.Access;
import turntable.sql.schema.Access.Privilege;

/**
 * Rights on the database itself. Everyone may connect and make temporary tables until that is
 * revoked from PUBLIC, which is stored as a grant to no role.
 */
public final class DatabaseRights {
  /** The entry that holds them. It is made by the first grant or revocation. */
  public static final Entry.Name ENTRY = new Entry.Name(Entry.Space.SETTING, 0, "database");

  private DatabaseRights() {}

  public static boolean isPublicAtFirst(Privilege privilege) {
    return privilege == Privilege.CONNECT || privilege == Privilege.TEMPORARY;
  }

  public static Access.Grant revokedFromPublic(Privilege privilege) {
    return new Access.Grant(Access.NO_ROLE, privilege);
  }

  public static boolean allow(Rights rights, Privilege privilege) {
    Item database = rights.entries().byName(ENTRY);
    return rights.administrator()
        || (database != null && rights.allows(database, privilege))
        || (isPublicAtFirst(privilege)
            && (database == null
                || !database.access().grants().contains(revokedFromPublic(privilege))));
  }

  public static void require(Rights rights, Privilege privilege, String database) {
    if (!allow(rights, privilege)) {
      throw Rights.denied("permission denied for database " + database)
          .with('D', "User does not have " + privilege + " privilege.");
    }
  }
}
