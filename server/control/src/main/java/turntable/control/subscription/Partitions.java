package turntable.control.subscription;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The parent of each partition on one of the servers, by name. */
record Partitions(Map<String, String> parents) {
  static Partitions read(Sql server) throws SQLException {
    Map<String, String> parents = new HashMap<>();
    server
        .query(
            row ->
                Map.entry(
                    Table.nameOf(row.getString(1), row.getString(2)),
                    Table.nameOf(row.getString(3), row.getString(4))),
            """
            SELECT cn.nspname, c.relname, pn.nspname, p.relname FROM pg_inherits
              JOIN pg_class c ON c.oid = inhrelid JOIN pg_namespace cn ON cn.oid = c.relnamespace
              JOIN pg_class p ON p.oid = inhparent JOIN pg_namespace pn ON pn.oid = p.relnamespace
            WHERE p.relkind = 'p'
            """)
        .forEach(each -> parents.put(each.getKey(), each.getValue()));
    return new Partitions(parents);
  }

  String rootOf(String table) {
    String parent = parents.get(table);
    return parent == null ? table : rootOf(parent);
  }

  /** The relatives of these tables that have a partition on only one of the servers. */
  Set<String> parentsUnlike(Partitions other, Set<String> tables) {
    Set<String> unlike = new TreeSet<>();
    Stream.of(this, other)
        .forEach(side -> {
          Set<String> roots = new TreeSet<>(tables.stream().map(side::rootOf).toList());
          side.parents.forEach((partition, parent) -> {
            if (roots.contains(side.rootOf(parent))
                && !Objects.equals(parents.get(partition), other.parents.get(partition))) {
              unlike.add(parent);
            }
          });
        });
    return unlike;
  }
}
