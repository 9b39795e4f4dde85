package turntable.control.subscription;

import java.sql.SQLException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;

/** Compares every row of both servers, each at a snapshot of the same position. */
final class Comparison {
  /** The sum of the rows' hashes, which needs no order. */
  record Contents(long rows, long hashes) {}

  record Verdict(long sourceRows, long rows, boolean same) {}

  private Comparison() {}

  /**
   * The published tables, and those whose rows can differ while all of these agree: tables that
   * were once copied, and parents whose partitions differ.
   */
  static Set<String> tablesFor(Source source, Sql target, List<Published> published)
      throws SQLException {
    Set<String> names = new LinkedHashSet<>(published.stream().map(Published::name).toList());
    for (String copied : new Progress(target, source.subscription()).names()) {
      if (!names.contains(copied) && Table.find(target, copied) != null) {
        names.add(copied);
      }
    }
    for (String parent :
        Partitions.read(source.sql()).parentsUnlike(Partitions.read(target), names)) {
      if (Table.find(target, parent) != null && Table.find(source.sql(), parent) != null) {
        names.add(parent);
      }
    }
    return names;
  }

  /** By name. A table that the source has rewritten since the snapshot gets no verdict. */
  static Map<String, Verdict> of(Servers servers, Collection<String> tables, Snapshot snapshot)
      throws SQLException {
    Map<String, Verdict> verdicts = new TreeMap<>();
    try (Sql target = servers.target()) {
      target.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
      Progress progress = new Progress(target, servers.subscription);
      if (progress.position() != snapshot.position()) {
        throw Progress.overtaken();
      }
      servers.forEach(
          tables,
          snapshot,
          (source, name) -> {
            Table table = Table.atSnapshot(source, name);
            if (table == null ? existed(source, name) : isCopiedLater(table, progress)) {
              return;
            }
            Collection<String> columns = table == null ? List.of() : table.columns().keySet();
            Contents theirs = read(source, table, columns);
            synchronized (verdicts) {
              if (table != null) {
                new Source(source, servers.subscription).requireFit(table, target);
              }
              Contents ours = read(target, Table.read(target, name), columns);
              verdicts.put(name, new Verdict(theirs.rows(), ours.rows(), theirs.equals(ours)));
            }
          });
    }
    return verdicts;
  }

  private static boolean existed(Sql snapshot, String table) throws SQLException {
    return !snapshot
        .texts(
            """
            SELECT 1 FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
            WHERE relkind IN ('r', 'p') AND ARRAY[nspname::text, relname::text] = parse_ident(?)
            """,
            table)
        .isEmpty();
  }

  private static boolean isCopiedLater(Table table, Progress progress) {
    Progress.Copy copy = progress.copyOf(table.id());
    return copy != null && copy.position() > progress.position();
  }

  static Contents read(Sql server, @Nullable Table table, Collection<String> columns)
      throws SQLException {
    long rows = 0;
    long hashes = 0;
    if (table != null) {
      CopyOut copy = table.copyOut(server, columns);
      for (byte[] row; (row = copy.readFromCopy()) != null; rows++) {
        hashes += UUID.nameUUIDFromBytes(row).getLeastSignificantBits();
      }
    }
    return new Contents(rows, hashes);
  }
}
