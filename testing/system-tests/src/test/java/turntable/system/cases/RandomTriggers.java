package turntable.system.cases;

import java.util.List;
import java.util.function.Supplier;

/** Makes up triggers, and changes to them. Each logs its calls, outside the random schemas. */
final class RandomTriggers {
  static final String SET_UP =
      """
      CREATE SCHEMA audit;
      CREATE TABLE audit.log (what text);
      CREATE FUNCTION audit.note() RETURNS trigger LANGUAGE plpgsql AS $$
        DECLARE id int := to_jsonb(coalesce(new, old)) ->> 'id';
        BEGIN
          IF id > 5 THEN RETURN coalesce(new, old); END IF;
          INSERT INTO audit.log VALUES (concat_ws(' ', tg_name, tg_when, tg_op, tg_table_name, old, new));
          IF id::text = tg_argv[0] THEN RETURN NULL; END IF;
          RETURN coalesce(new, old);
        END $$
      """;

  static final String TAKE_LOG = "DELETE FROM audit.log RETURNING what";

  private static final String WITH_ID =
      "c.oid IN (SELECT attrelid FROM pg_attribute WHERE attname = 'id')";

  private final Choices pick;
  private final RandomWrites writes;
  private int names;

  RandomTriggers(Choices pick) {
    this.pick = pick;
    this.writes = new RandomWrites(pick);
  }

  List<Supplier<String>> kinds(boolean destroy) {
    return destroy && pick.below(3) == 0
        ? List.of(this::change, this::change, this::change, this::table)
        : List.of(
            this::table,
            this::ofRows,
            this::ofColumn,
            this::ofStatements,
            this::other,
            writes::next,
            writes::next,
            writes::next,
            writes::next);
  }

  private String table() {
    return "CREATE TABLE g%d (id int PRIMARY KEY, n int)".formatted(++names);
  }

  private String ofRows() {
    return create(timing() + events(), pick.relation("rp"), "FOR EACH ROW", "");
  }

  private String ofColumn() {
    String table = pick.relation("rp");
    return create(
        timing() + "UPDATE OF " + pick.columnOf(table),
        table,
        "FOR EACH ROW " + pick.one("", "WHEN (new.%s IS NOT NULL)".formatted(pick.columnOf(table))),
        "");
  }

  private String ofStatements() {
    return create(
        timing() + pick.one(events(), "TRUNCATE OR DELETE"), pick.relation("rpv"), "", "");
  }

  /** One that skipped the action of a foreign key would leave a table that no dump can restore. */
  private String other() {
    return switch (pick.below(3)) {
      case 0 -> create("BEFORE INSERT", pick.relation("rp"), "FOR EACH ROW", pick.literal());
      case 1 ->
          create(
              "INSTEAD OF " + events(),
              pick.relation("v", WITH_ID),
              "FOR EACH ROW",
              pick.literal());
      default ->
          "CREATE CONSTRAINT TRIGGER g%d AFTER %s ON %s %s FOR EACH ROW EXECUTE FUNCTION audit.note()"
              .formatted(
                  ++names, events(), pick.relation("rp"), pick.one("", "INITIALLY DEFERRED"));
    };
  }

  private String create(String when, String relation, String clauses, String argument) {
    return "CREATE %s %s ON %s %s EXECUTE FUNCTION audit.note(%s)"
        .formatted(
            pick.below(5) == 0 ? "OR REPLACE TRIGGER again" : "TRIGGER g" + ++names,
            when,
            relation,
            clauses,
            argument);
  }

  private String timing() {
    return pick.one("BEFORE ", "AFTER ");
  }

  private String events() {
    return pick.one(
        "INSERT", "UPDATE", "DELETE", "INSERT OR UPDATE OR DELETE", "INSERT OR UPDATE OR DELETE");
  }

  private String change() {
    String[] trigger =
        pick.any("SELECT tgname || '|' || tgrelid::regclass FROM pg_trigger WHERE NOT tgisinternal")
            .split("\\|", -1);
    return pick.one(
            "DROP TRIGGER %s ON %s",
            "ALTER TRIGGER %s ON %s RENAME TO g" + ++names,
            "ALTER TABLE %2$s DISABLE TRIGGER %1$s",
            "ALTER TABLE ONLY %2$s ENABLE REPLICA TRIGGER %1$s",
            "ALTER TABLE %2$s ENABLE ALWAYS TRIGGER %1$s")
        .formatted((Object[]) trigger);
  }
}
