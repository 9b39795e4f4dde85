package turntable.control.subscription;

import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table whose changes the source sends.
 *
 * @param memberships each way in which it is published, by the ids of the table and of the
 *     catalog's row that says so
 * @param kindsByMembership in the same order, each as {@link Outline#kinds}
 * @param sends the kinds of change that are published
 * @param logged false if one of its partitions is unlogged
 * @param stamp changes with each command that may have changed rows without sending them: one that
 *     rewrites or moves the table, changes its partitions, fills, renames or drops a column, or
 *     alters the publication. A new column without values only lengthens it.
 * @param relatives the ids under which the source could send the same rows, its own included
 */
record Published(
    long id,
    String name,
    List<String> memberships,
    List<Integer> kindsByMembership,
    Kinds sends,
    boolean logged,
    String stamp,
    Outline outline,
    List<Long> relatives) {
  /** {@code removals} stands for both deletes and truncations. */
  record Kinds(boolean inserts, boolean updates, boolean removals) {
    /** Whether leaving out the others could make the two sides differ in this way. */
    boolean explain(Comparison.Verdict verdict) {
      return verdict.rows() > verdict.sourceRows()
          ? !removals
          : !inserts || (verdict.rows() == verdict.sourceRows() && !updates);
    }
  }

  /** A stamp is one MD5, and then the start of one for each column's name. */
  private static final int COLUMNS_AT = 32;

  private static final int COLUMN_DIGITS = 6;

  private static final String BY_SCHEMA =
      "UNION SELECT n.oid FROM pg_publication_namespace n WHERE pnpubid = p.oid AND pnnspid = a.relnamespace";

  /** It reads only catalogs, so it waits for no table's lock. */
  @SuppressWarnings("InlineFormatString") // Too long to read inside the call.
  private static final String QUERY =
      """
      WITH RECURSIVE t (id) AS (SELECT oid FROM pg_class WHERE oid = ANY (?::oid[]) AND relpersistence = 'p'),
      up (id, rel) AS (SELECT id, id FROM t UNION ALL
        SELECT id, inhparent FROM up JOIN pg_inherits ON inhrelid = rel JOIN pg_class c ON c.oid = inhrelid AND relispartition),
      down (id, rel) AS (SELECT id, id FROM t UNION ALL
        SELECT id, inhrelid FROM down JOIN pg_inherits ON inhparent = rel JOIN pg_class c ON c.oid = inhrelid AND relispartition),
      family AS (TABLE up UNION TABLE down),
      ways AS (SELECT id, array_agg(id || '/' || way ORDER BY way) AS memberships, array_agg(DISTINCT p.xmin::text) AS versions,
          array_agg(bits ORDER BY way) AS kinds_by_way, bit_or(bits) AS kinds,
          bool_or(pubinsert) AS inserts, bool_or(pubupdate) AS updates, bool_or(pubdelete) AND bool_or(pubtruncate) AS removals
        FROM up JOIN pg_class a ON a.oid = rel, pg_publication p,
          LATERAL (SELECT pubinsert::int + 2 * pubupdate::int + 4 * pubdelete::int + 8 * pubtruncate::int) k (bits),
          LATERAL (SELECT p.oid WHERE puballtables
            UNION SELECT r.oid FROM pg_publication_rel r WHERE prpubid = p.oid AND prrelid = a.oid %s) m (way)
        WHERE pubname = ANY (?) GROUP BY id),
      parts AS (SELECT id, array_agg(rel::int8 ORDER BY rel) AS relatives, bool_and(relpersistence = 'p' OR relkind = 'p') AS logged,
          array_agg(concat(rel, '=', relfilenode, ',', reltoastrelid)) AS storage,
          array_agg(concat_ws(' ', rel, relfilenode,
            ARRAY(SELECT xmin::text FROM pg_inherits WHERE inhrelid = rel ORDER BY 1),
            ARRAY(SELECT xmin::text FROM pg_depend WHERE classid = c.tableoid AND objid = rel AND refclassid = 'pg_namespace'::regclass),
            ARRAY(SELECT (attnum, attisdropped)::text FROM pg_attribute WHERE attrelid = rel AND (attisdropped OR atthasmissing) ORDER BY 1))
            ORDER BY rel) AS facts
        FROM family JOIN pg_class c ON c.oid = rel GROUP BY id)
      SELECT id::int8, nspname, relname, memberships, logged,
        concat(md5(concat(versions, facts)),
          (SELECT string_agg(left(md5(convert_to(attname, 'UTF8')), 6), '' ORDER BY attnum) FROM pg_attribute WHERE attrelid = id AND attnum > 0)),
        relatives, inserts, updates, removals, kinds_by_way, %s
      FROM ways JOIN parts USING (id) JOIN pg_class c ON c.oid = id JOIN pg_namespace n ON n.oid = relnamespace
      """;

  /** Whether every change is sent. */
  boolean complete() {
    return logged && sends.inserts() && sends.updates() && sends.removals();
  }

  /** The kinds of change that are sent through those of these memberships that it still has. */
  int kindsThrough(List<String> earlier) {
    return IntStream.range(0, memberships.size())
        .filter(i -> earlier.contains(memberships.get(i)))
        .map(kindsByMembership::get)
        .reduce(0, (some, more) -> some | more);
  }

  /** The start of a name's MD5. */
  static String digest(String name) {
    long hash =
        UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).getMostSignificantBits();
    return HexFormat.of().toHexDigits(hash).substring(0, COLUMN_DIGITS);
  }

  /** That of a column's name when the stamp was made. Null if the column is newer. */
  static @Nullable String digestIn(String stamp, int number) {
    int end = COLUMNS_AT + number * COLUMN_DIGITS;
    return end > stamp.length() ? null : stamp.substring(end - COLUMN_DIGITS, end);
  }

  /** The number that a column had when the stamp was made, or 0 if none had that name. */
  static int numberIn(String stamp, String column) {
    String digits = digest(column);
    for (int number = 1, at = COLUMNS_AT; at < stamp.length(); number++, at += COLUMN_DIGITS) {
      if (stamp.startsWith(digits, at)) {
        return number;
      }
    }
    return 0;
  }

  /** Those of these tables that are published now. */
  static List<Published> among(Source source, Collection<Long> ids) throws SQLException {
    Sql sql = source.sql();
    return sql.query(
        row ->
            new Published(
                row.getLong(1),
                Table.nameOf(row.getString(2), row.getString(3)),
                List.of((String[]) row.getArray(4).getArray()),
                List.of((Integer[]) row.getArray(11).getArray()),
                new Kinds(row.getBoolean(8), row.getBoolean(9), row.getBoolean(10)),
                row.getBoolean(5),
                row.getString(6),
                Outline.read(List.of((String[]) row.getArray(12).getArray())),
                List.of((Long[]) row.getArray(7).getArray())),
        QUERY.formatted(
            sql.connection().getMetaData().getDatabaseMajorVersion() < 15 ? "" : BY_SCHEMA,
            Outline.WORDS),
        ids.toArray(Long[]::new),
        source.publications());
  }
}
