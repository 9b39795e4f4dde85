package turntable.system.cases;

import static turntable.system.cases.Choices.TYPES;

import java.util.List;
import java.util.function.Supplier;

/** Makes up schema changes, and writes between them. */
final class RandomSchema {
  /** What half of the statements are about. */
  enum Theme {
    ANYTHING,
    PARTITIONS_KEYS,
    MEANINGS,
    ROUTINES,
    TRIGGERS
  }

  private final Choices pick;
  private final RandomWrites writes;
  private final RandomMeanings meanings;
  private final RandomRoutines routines;
  private final RandomTriggers triggers;
  private final Theme theme;
  private int names;

  RandomSchema(Choices pick, Theme theme) {
    this.theme = theme;
    this.meanings = new RandomMeanings(pick);
    this.routines = new RandomRoutines(pick);
    this.triggers = new RandomTriggers(pick);
    this.pick = pick;
    this.writes = new RandomWrites(pick);
  }

  /** Until it may {@code destroy}, it only builds. */
  String next(boolean destroy) {
    if (theme != Theme.ANYTHING && pick.below(2) == 0) {
      return pick.statement(
          switch (theme) {
            case MEANINGS -> meanings.kinds();
            case ROUTINES -> routines.kinds(destroy);
            case TRIGGERS -> triggers.kinds(destroy);
            default -> partitionsKeys();
          });
    }
    return pick.statement(destroy && pick.below(2) == 0 ? changes() : additions());
  }

  private List<Supplier<String>> partitionsKeys() {
    Supplier<String> member =
        () -> pick.one("", "ONLY ") + pick.relation("rp", "(relispartition OR relkind = 'p')");
    Supplier<String> key =
        () ->
            "ALTER TABLE %s ADD CONSTRAINT i%d %s (id)"
                .formatted(member.get(), ++names, pick.one("UNIQUE", "PRIMARY KEY", "PRIMARY KEY"));
    Supplier<String> attach =
        () ->
            pick.any(
                "SELECT 'ALTER INDEX ' || whole.indexrelid::regclass || ' ATTACH PARTITION ' || part.indexrelid::regclass"
                    + " FROM pg_inherits, pg_index whole, pg_index part WHERE whole.indrelid = inhparent AND part.indrelid = inhrelid"
                    + " AND NOT whole.indisvalid AND part.indexrelid NOT IN (SELECT inhrelid FROM pg_inherits)");
    return List.of(
        () ->
            pick.below(3) > 0 && names > 3
                ? partition()
                : "CREATE TABLE %s (id int NOT NULL, %s) PARTITION BY LIST (id)"
                    .formatted(fresh("t"), column()),
        this::partition,
        key,
        key,
        key,
        attach,
        attach,
        () -> "CREATE UNIQUE INDEX i%d ON %s (id)".formatted(++names, member.get()),
        () -> {
          String partition = pick.relation("rp", "relispartition");
          return "CREATE %s INDEX i%d ON %s (id) WHERE %s = '2'"
              .formatted(
                  pick.one("", "UNIQUE"),
                  ++names,
                  partition,
                  pick.columnOf(partition, Choices.COMPARABLE));
        },
        () ->
            pick.any(
                "SELECT 'ALTER TABLE ' || conrelid::regclass || ' DROP CONSTRAINT ' || conname FROM pg_constraint WHERE conname ~ '^i[0-9]'"),
        () ->
            "INSERT INTO %s (id) VALUES (%s)%s"
                .formatted(
                    pick.relation("rp", "(relispartition OR relkind = 'p')"),
                    pick.literal(),
                    pick.one("", " ON CONFLICT (id) DO NOTHING", " ON CONFLICT DO NOTHING")),
        writes::next);
  }

  private List<Supplier<String>> additions() {
    return List.of(
        () -> "CREATE TYPE %s AS ENUM ('1', '2', '3')".formatted(fresh("e")),
        () -> "CREATE DOMAIN %s AS %s".formatted(fresh("d"), type()),
        () -> "CREATE SEQUENCE " + fresh("q"),
        this::table,
        this::table,
        () -> table() + " PARTITION BY LIST (" + pick.one("id", "id", "c" + names) + ")",
        this::partition,
        this::partition,
        () -> "CREATE TABLE %s (LIKE %s INCLUDING ALL)".formatted(fresh("t"), pick.table("rp")),
        () -> "CREATE VIEW %s AS %s".formatted(fresh("v"), query()),
        () -> "CREATE VIEW %s AS %s".formatted(fresh("v"), query()),
        () -> "CREATE MATERIALIZED VIEW %s AS %s".formatted(fresh("m"), query()),
        () ->
            onColumn("CREATE " + pick.one("", "UNIQUE") + " INDEX i" + ++names + " ON %s (id, %s)"),
        () -> onColumn("CREATE INDEX i" + ++names + " ON %s (id) WHERE %s IS NULL"),
        () -> onColumn("ALTER TABLE %s ADD CONSTRAINT k" + ++names + " CHECK (%s::text <> '0')"),
        () ->
            onColumn(
                "ALTER TABLE %s ADD CONSTRAINT k"
                    + ++names
                    + " FOREIGN KEY (%s) REFERENCES "
                    + pick.table("rp")
                    + keyRules()),
        () -> onColumn("ALTER TABLE %s ALTER %s SET DEFAULT " + value()),
        this::addColumn,
        this::index,
        this::index,
        () ->
            onColumn(
                "ALTER TABLE %s ADD CONSTRAINT k"
                    + ++names
                    + " "
                    + pick.one(
                        "UNIQUE (id, %s)",
                        "UNIQUE (%s)", "UNIQUE NULLS NOT DISTINCT (%s)", "PRIMARY KEY (%s)")),
        () ->
            "CREATE %s INDEX i%d ON %s%s (id)"
                .formatted(
                    pick.one("", "UNIQUE", "UNIQUE"),
                    ++names,
                    pick.one("", "ONLY "),
                    pick.relation("rp", "(relispartition OR relkind = 'p')")),
        () ->
            "ALTER INDEX %s ATTACH PARTITION %s"
                .formatted(pick.relation("I"), pick.relation("iI", "relname LIKE 'i%'")),
        () -> table() + " PARTITION BY RANGE (id)",
        () ->
            "ALTER TABLE %s ADD CONSTRAINT k%d FOREIGN KEY (id) REFERENCES %s%s"
                .formatted(
                    pick.relation("r", "relispartition"), ++names, pick.table("r"), keyRules()),
        () ->
            "CREATE TABLE %s PARTITION OF %s FOR VALUES FROM %s"
                .formatted(fresh("p"), pick.relation("p"), range()),
        () -> "CREATE TABLE %s AS TABLE %s".formatted(fresh("t"), pick.relation("rpv")),
        () ->
            "CREATE VIEW %s AS SELECT * FROM %s%s"
                .formatted(fresh("v"), pick.relation("rpv"), pick.one("", " WHERE id <> 2")),
        writes::next,
        writes::next,
        writes::next,
        writes::next,
        writes::next,
        writes::next);
  }

  private List<Supplier<String>> changes() {
    String how = pick.one("", " CASCADE");
    return List.of(
        () -> "DROP TYPE " + pick.any(TYPES) + how,
        () -> "DROP TABLE " + pick.relation("rp") + pick.one("", ", " + pick.relation("rp")) + how,
        () -> "DROP VIEW " + pick.relation("v") + how,
        () -> "DROP MATERIALIZED VIEW " + pick.relation("m") + how,
        () -> "DROP SEQUENCE " + pick.relation("S") + how,
        () -> "DROP INDEX " + pick.relation("iI", "relname LIKE 'i%'") + how,
        () -> "DROP SCHEMA " + pick.one("s1", "s2", "s3") + how,
        () -> onColumn("ALTER TABLE %s DROP %s" + how),
        () -> onColumn("ALTER TABLE %s DROP %s" + how),
        () -> onColumn("ALTER TABLE %s ALTER %s DROP " + pick.one("DEFAULT", "IDENTITY")),
        () -> onColumn("ALTER TABLE %s RENAME %s TO c" + ++names),
        () -> onColumn("ALTER TABLE %s ALTER %s TYPE bigint"),
        () -> {
          String type = type();
          return onColumn("ALTER TABLE %s ALTER %s TYPE " + type + " USING %2$s::text::" + type);
        },
        () ->
            onColumn(
                "ALTER TABLE %s ALTER %s "
                    + pick.one("SET NOT NULL", "DROP NOT NULL", "DROP EXPRESSION")),
        () ->
            "ALTER TYPE %s ADD VALUE '%d' %s '2'"
                .formatted(pick.any(TYPES), 4 + pick.below(3), pick.one("BEFORE", "AFTER")),
        () ->
            "ALTER TYPE %s RENAME VALUE '%d' TO '%d'"
                .formatted(pick.any(TYPES), 1 + pick.below(4), 1 + pick.below(5)),
        () -> "ALTER TYPE %s SET SCHEMA %s".formatted(pick.any(TYPES), schema()),
        () ->
            "ALTER DOMAIN %s %s"
                .formatted(
                    pick.any(TYPES),
                    pick.one(
                        "ADD CHECK (VALUE::text <> '3')",
                        "SET NOT NULL",
                        "DROP NOT NULL",
                        "SET DEFAULT " + pick.literal(),
                        "DROP DEFAULT")),
        () ->
            "ALTER TABLE %s ATTACH PARTITION %s %s"
                .formatted(
                    pick.relation("p"),
                    pick.table("r"),
                    pick.one(
                        "DEFAULT",
                        "DEFAULT",
                        "FOR VALUES IN (" + pick.literal() + ")",
                        "FOR VALUES FROM " + range())),
        () -> "TRUNCATE " + pick.relation("rp") + pick.one("", " RESTART IDENTITY") + how,
        () -> onColumn("ALTER SEQUENCE " + pick.relation("S") + " OWNED BY %s.%s"),
        () -> {
          String table = pick.table("rp");
          return "ALTER TABLE %s DROP CONSTRAINT %s%s"
              .formatted(
                  table,
                  pick.any(
                      "SELECT conname FROM pg_constraint WHERE conparentid = 0 AND conrelid = '"
                          + table
                          + "'::regclass"),
                  how);
        },
        () -> {
          String partition = pick.relation("rp", "relispartition");
          return "ALTER TABLE %s DETACH PARTITION %s"
              .formatted(
                  pick.any(
                      "SELECT inhparent::regclass::text FROM pg_inherits WHERE inhrelid = '"
                          + partition
                          + "'::regclass"),
                  partition);
        },
        () -> "CREATE OR REPLACE VIEW %s AS %s".formatted(pick.relation("v"), query()),
        () -> "REFRESH MATERIALIZED VIEW " + pick.relation("m"),
        () -> "ALTER TABLE %s RENAME TO r%d".formatted(pick.relation("rpvmS"), ++names),
        () -> "ALTER TABLE %s SET SCHEMA %s".formatted(pick.relation("rpvmS"), schema()),
        () -> "ALTER TYPE %s RENAME TO e%d".formatted(pick.any(TYPES), ++names),
        () ->
            "ALTER SCHEMA %s RENAME TO %s"
                .formatted(pick.one("s1", "s2", "s3"), pick.one("s1", "s2", "s3")));
  }

  private String table() {
    return "CREATE TABLE %s (id int%s, %s, %s)"
        .formatted(fresh("t"), pick.one("", " PRIMARY KEY"), column(), column());
  }

  private String partition() {
    return "CREATE TABLE %s PARTITION OF %s %s%s"
        .formatted(
            fresh("p"),
            pick.relation("p"),
            pick.one("DEFAULT", "FOR VALUES IN (" + pick.literal() + ")"),
            pick.one("", "", "", " PARTITION BY LIST (id)"));
  }

  /** Nothing fixes the order in which several rows would draw from a sequence. */
  private String addColumn() {
    String table = pick.table("rp");
    boolean few = pick.hasFewRows(table);
    String column = column();
    while (!few && column.matches(".*(serial|IDENTITY|nextval).*")) {
      column = column();
    }
    return "ALTER TABLE %s ADD %s".formatted(table, column);
  }

  private String column() {
    String kind =
        switch (pick.below(7)) {
          case 0 -> "serial";
          case 1 -> "int GENERATED BY DEFAULT AS IDENTITY";
          case 2 -> "int GENERATED ALWAYS AS (id + 1) STORED";
          case 3 -> "int DEFAULT " + value();
          default -> type() + pick.one("", " DEFAULT " + pick.literal());
        };
    return "c" + ++names + " " + kind;
  }

  private String type() {
    return pick.below(2) == 0
        ? pick.one("int", "int", "text", "numeric(5,1)", "smallint", "varchar(3)")
        : pick.any(TYPES);
  }

  private String value() {
    return switch (pick.below(3)) {
      case 0 -> pick.literal();
      case 1 -> "%s::%s::text::int".formatted(pick.literal(), pick.any(TYPES));
      default -> "nextval('" + pick.relation("S") + "')";
    };
  }

  /** Each has one column of text, so that any can replace another. */
  private String query() {
    String from = pick.relation("rpvm");
    String column = pick.columnOf(from);
    return switch (pick.below(8)) {
      case 0 -> "SELECT count(*)::text AS x FROM " + from;
      case 1 -> "SELECT (r IS NULL)::text AS x FROM " + from + " r";
      case 2 -> "WITH unread AS (SELECT %s FROM %s) SELECT 'w'::text AS x".formatted(column, from);
      case 3 -> "SELECT %s::text AS x FROM (TABLE %s) r".formatted(column, from);
      case 4 ->
          "SELECT r.%s::text AS x FROM %s r JOIN %s o USING (id)"
              .formatted(column, from, pick.relation("rp"));
      case 5 -> "SELECT %s::text AS x FROM %s GROUP BY id".formatted(column, pick.table("rp"));
      case 6 -> "SELECT %s::%s::text AS x".formatted(pick.literal(), pick.any(TYPES));
      default -> "SELECT %s::text AS x FROM %s".formatted(column, from);
    };
  }

  private String onColumn(String statement) {
    String table = pick.table("rp");
    return statement.formatted(table, pick.columnOf(table));
  }

  private String index() {
    String table = pick.relation("rpm");
    String column = pick.columnOf(table, Choices.COMPARABLE);
    return "CREATE %s INDEX i%d ON %s %s"
        .formatted(
            pick.one("", "", "", "UNIQUE"),
            ++names,
            table,
            pick.one(
                    "(%s)",
                    "(%s)",
                    "(%s DESC, id)",
                    "(%s) INCLUDE (id)",
                    "((%s::text))",
                    "((%s IS NULL), id)",
                    "(id) WHERE %s = '2'",
                    "USING hash (%s)")
                .formatted(column));
  }

  private String keyRules() {
    String[] actions = {"NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "SET NULL"};
    return " ON DELETE %s ON UPDATE %s%s%s"
        .formatted(
            pick.one(actions),
            pick.one(actions),
            pick.one("", " INITIALLY DEFERRED"),
            pick.one("", " NOT VALID"));
  }

  private String range() {
    return pick.one("(MINVALUE) TO (3)", "(3) TO (60)", "(60) TO (MAXVALUE)", "(1) TO (999)");
  }

  private String fresh(String prefix) {
    return schema() + "." + prefix + ++names;
  }

  private String schema() {
    return pick.any("SELECT nspname FROM pg_namespace WHERE " + Choices.OWN);
  }
}
