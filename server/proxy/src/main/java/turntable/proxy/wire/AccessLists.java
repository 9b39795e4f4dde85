package turntable.proxy.wire;

import java.util.Map;

/**
 * The catalogs' columns of type {@code aclitem[]}. Statements read them as {@code text[]}, but a
 * client is told their real type, which has no binary form.
 */
final class AccessLists {
  static final int TYPE_OID = 1034;

  /** By a catalog's object id, the number of that column. */
  private static final Map<Integer, Integer> COLUMNS =
      Map.ofEntries(
          Map.entry(826, 5), // pg_default_acl
          Map.entry(1213, 4), // pg_tablespace
          Map.entry(1247, 32), // pg_type
          Map.entry(1249, 23), // pg_attribute
          Map.entry(1255, 30), // pg_proc
          Map.entry(1259, 31), // pg_class
          Map.entry(1262, 16), // pg_database
          Map.entry(1417, 7), // pg_foreign_server
          Map.entry(2328, 6), // pg_foreign_data_wrapper
          Map.entry(2612, 9), // pg_language
          Map.entry(2615, 4), // pg_namespace
          Map.entry(2995, 3), // pg_largeobject_metadata
          Map.entry(3394, 5), // pg_init_privs
          Map.entry(6243, 3)); // pg_parameter_acl

  private AccessLists() {}

  static boolean include(int tableOid, int columnNumber) {
    return COLUMNS.getOrDefault(tableOid, -1) == columnNumber;
  }
}
