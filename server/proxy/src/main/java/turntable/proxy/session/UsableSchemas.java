package turntable.proxy.session;

import java.util.ArrayList;
import java.util.List;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.proxy.spi.SystemCatalog;
import turntable.sql.schema.Access;
import turntable.sql.syntax.NamedSchemas;

/** Looking a name up in a schema takes USAGE on that schema. */
public final class UsableSchemas {
  private UsableSchemas() {}

  /** A search path passes over those that the role may not use. */
  static List<String> among(List<String> path, Item role, Entries entries) {
    List<String> usable = new ArrayList<>(path.size());
    for (String written : path) {
      String name = written.equals("$user") ? role.name() : written;
      Item schema = entries.schema(name);
      if (schema == null || new Rights(entries, role.id()).allows(schema, Access.Privilege.USAGE)) {
        usable.add(name);
      }
    }
    return usable;
  }

  /**
   * Checks the types, functions and queried relations of a statement that has no plan to list them.
   */
  public static void requireNamedBy(Object tree, Session session) {
    List<String> named =
        NamedSchemas.in(tree).filter(schema -> !SystemCatalog.SCHEMAS.contains(schema)).toList();
    if (named.isEmpty()) {
      return;
    }
    Entries entries = session.transaction().view().confirmedEntries();
    named.forEach(session.roles().rights(entries)::requireUsable);
  }
}
