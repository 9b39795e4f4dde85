package turntable.system.cases;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import turntable.system.transactions.Client;

/** Makes up schema changes over whatever the oracle has by now. */
final class RandomSchema {
  private static final String OWN = "nspname IN ('public', 's1', 's2', 's3')";
  static final String RELATIONS =
      " FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE " + OWN;
  static final String NAME = "nspname || '.' || relname";
  static final String TYPES =
      "SELECT nspname || '.' || typname FROM pg_type JOIN pg_namespace n ON n.oid = typnamespace WHERE typtype IN ('e', 'd') AND "
          + OWN;

  /** The schema has nothing of the kind that a statement needs. */
  private static final class Lacking extends RuntimeException {}

  private final Random random;
  private final Client oracle;
  private int names;

  RandomSchema(long seed, Client oracle) {
    this.random = new Random(seed);
    this.oracle = oracle;
  }

  /** Until it may {@code destroy}, it only builds. */
  String next(boolean destroy) {
    while (true) {
      try {
        return pick(destroy && random.nextBoolean() ? changes() : additions()).get();
      } catch (Lacking _) {
        // Another kind of statement may have what it needs.
      }
    }
  }

  private List<Supplier<String>> additions() {
    return List.of(
        () -> "CREATE TYPE %s AS ENUM ('1', '2', '3')".formatted(fresh("e")),
        () -> "CREATE DOMAIN %s AS %s".formatted(fresh("d"), type()),
        () -> "CREATE SEQUENCE " + fresh("q"),
        this::table,
        this::table,
        () -> table() + " PARTITION BY LIST (" + one("id", "id", "c" + names) + ")",
        this::partition,
        this::partition,
        () -> "CREATE TABLE %s (LIKE %s INCLUDING ALL)".formatted(fresh("t"), table("rp")),
        () -> "CREATE VIEW %s AS %s".formatted(fresh("v"), query()),
        () -> "CREATE VIEW %s AS %s".formatted(fresh("v"), query()),
        () -> "CREATE MATERIALIZED VIEW %s AS %s".formatted(fresh("m"), query()),
        () -> onColumn("CREATE " + one("", "UNIQUE") + " INDEX i" + ++names + " ON %s (id, %s)"),
        () -> onColumn("CREATE INDEX i" + ++names + " ON %s (id) WHERE %s IS NULL"),
        () -> onColumn("ALTER TABLE %s ADD CONSTRAINT k" + ++names + " CHECK (%s::text <> '0')"),
        () ->
            onColumn(
                "ALTER TABLE %s ADD CONSTRAINT k"
                    + ++names
                    + " FOREIGN KEY (%s) REFERENCES "
                    + table("rp")),
        () -> onColumn("ALTER TABLE %s ALTER %s SET DEFAULT " + value()),
        this::addColumn,
        this::insert,
        this::insert,
        this::insert);
  }

  private List<Supplier<String>> changes() {
    String how = one("", " CASCADE");
    return List.of(
        () -> "DROP TYPE " + any(TYPES) + how,
        () -> "DROP TABLE " + relation("rp") + one("", ", " + relation("rp")) + how,
        () -> "DROP VIEW " + relation("v") + how,
        () -> "DROP MATERIALIZED VIEW " + relation("m") + how,
        () -> "DROP SEQUENCE " + relation("S") + how,
        () -> "DROP INDEX " + relation("iI", "relname LIKE 'i%'") + how,
        () -> "DROP SCHEMA " + one("s1", "s2", "s3") + how,
        () -> onColumn("ALTER TABLE %s DROP %s" + how),
        () -> onColumn("ALTER TABLE %s DROP %s" + how),
        () -> onColumn("ALTER TABLE %s ALTER %s DROP " + one("DEFAULT", "IDENTITY")),
        () -> onColumn("ALTER TABLE %s RENAME %s TO c" + ++names),
        () -> onColumn("ALTER TABLE %s ALTER %s TYPE bigint"),
        () -> onColumn("ALTER SEQUENCE " + relation("S") + " OWNED BY %s.%s"),
        () -> {
          String table = table("rp");
          return "ALTER TABLE %s DROP CONSTRAINT %s%s"
              .formatted(
                  table,
                  any(
                      "SELECT conname FROM pg_constraint WHERE conparentid = 0 AND conrelid = '"
                          + table
                          + "'::regclass"),
                  how);
        },
        () -> {
          String partition = relation("rp", "relispartition");
          return "ALTER TABLE %s DETACH PARTITION %s"
              .formatted(
                  any(
                      "SELECT inhparent::regclass::text FROM pg_inherits WHERE inhrelid = '"
                          + partition
                          + "'::regclass"),
                  partition);
        },
        () -> "CREATE OR REPLACE VIEW %s AS %s".formatted(relation("v"), query()),
        () -> "REFRESH MATERIALIZED VIEW " + relation("m"),
        () -> "ALTER TABLE %s RENAME TO r%d".formatted(relation("rpvmS"), ++names),
        () -> "ALTER TABLE %s SET SCHEMA %s".formatted(relation("rpvmS"), schema()),
        () -> "ALTER TYPE %s RENAME TO e%d".formatted(any(TYPES), ++names),
        () ->
            "ALTER SCHEMA %s RENAME TO %s".formatted(one("s1", "s2", "s3"), one("s1", "s2", "s3")));
  }

  private String table() {
    return "CREATE TABLE %s (id int%s, %s, %s)"
        .formatted(fresh("t"), one("", " PRIMARY KEY"), column(), column());
  }

  private String partition() {
    return "CREATE TABLE %s PARTITION OF %s %s%s"
        .formatted(
            fresh("p"),
            relation("p"),
            one("DEFAULT", "FOR VALUES IN (" + literal() + ")"),
            one("", "", "", " PARTITION BY LIST (id)"));
  }

  /** Nothing fixes the order in which several rows would draw from a sequence. */
  private String addColumn() {
    String table = table("rp");
    boolean few = oracle.must("SELECT count(*) < 2 FROM " + table).equals("t");
    String column = column();
    while (!few && column.matches(".*(serial|IDENTITY|nextval).*")) {
      column = column();
    }
    return "ALTER TABLE %s ADD %s".formatted(table, column);
  }

  private String column() {
    String kind =
        switch (random.nextInt(7)) {
          case 0 -> "serial";
          case 1 -> "int GENERATED BY DEFAULT AS IDENTITY";
          case 2 -> "int GENERATED ALWAYS AS (id + 1) STORED";
          case 3 -> "int DEFAULT " + value();
          default -> type() + one("", " DEFAULT " + literal());
        };
    return "c" + ++names + " " + kind;
  }

  private String type() {
    return random.nextInt(3) == 0 ? "int" : any(TYPES);
  }

  private String value() {
    return switch (random.nextInt(3)) {
      case 0 -> literal();
      case 1 -> "%s::%s::text::int".formatted(literal(), any(TYPES));
      default -> "nextval('" + relation("S") + "')";
    };
  }

  private String literal() {
    return one("'1'", "'2'", "'3'");
  }

  private String insert() {
    return "INSERT INTO %s (id) VALUES (%s)".formatted(relation("rp"), literal());
  }

  /** Each has one column of text, so that any can replace another. */
  private String query() {
    String from = relation("rpvm");
    String column = columnOf(from);
    return switch (random.nextInt(8)) {
      case 0 -> "SELECT count(*)::text AS x FROM " + from;
      case 1 -> "SELECT (r IS NULL)::text AS x FROM " + from + " r";
      case 2 -> "WITH unread AS (SELECT %s FROM %s) SELECT 'w'::text AS x".formatted(column, from);
      case 3 -> "SELECT %s::text AS x FROM (TABLE %s) r".formatted(column, from);
      case 4 ->
          "SELECT r.%s::text AS x FROM %s r JOIN %s o USING (id)"
              .formatted(column, from, relation("rp"));
      case 5 -> "SELECT %s::text AS x FROM %s GROUP BY id".formatted(column, table("rp"));
      case 6 -> "SELECT %s::%s::text AS x".formatted(literal(), any(TYPES));
      default -> "SELECT %s::text AS x FROM %s".formatted(column, from);
    };
  }

  private String onColumn(String statement) {
    String table = table("rp");
    return statement.formatted(table, columnOf(table));
  }

  private String columnOf(String relation) {
    return any(
        "SELECT attname FROM pg_attribute WHERE attnum > 0 AND NOT attisdropped AND attrelid = '"
            + relation
            + "'::regclass");
  }

  private String table(String kinds) {
    return relation(kinds, "NOT relispartition");
  }

  private String relation(String kinds) {
    return relation(kinds, "true");
  }

  private String relation(String kinds, String condition) {
    return any(
        "SELECT %s%s AND strpos('%s', relkind::text) > 0 AND %s"
            .formatted(NAME, RELATIONS, kinds, condition));
  }

  private String fresh(String prefix) {
    return schema() + "." + prefix + ++names;
  }

  private String schema() {
    return any("SELECT nspname FROM pg_namespace WHERE " + OWN);
  }

  private String any(String query) {
    String rows = oracle.must(query + " ORDER BY 1");
    if (rows.isEmpty()) {
      throw new Lacking();
    }
    return one(rows.split(", ", -1));
  }

  private String one(String... choices) {
    return pick(List.of(choices));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
