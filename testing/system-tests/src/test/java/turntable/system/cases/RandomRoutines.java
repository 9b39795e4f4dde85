package turntable.system.cases;

import java.util.List;
import java.util.function.Supplier;

/** Makes up functions, the definitions and writes that call them, and changes to them. */
final class RandomRoutines {
  private static final String OWN =
      " FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace WHERE " + Choices.OWN;
  private static final String OF_NUMBERS =
      "pronargs > 0 AND proargtypes[0] = 23 AND prorettype = 23";
  private static final String NUMBER = "attname <> 'id' AND atttypid = 23";

  private final Choices pick;
  private int names;

  RandomRoutines(Choices pick) {
    this.pick = pick;
  }

  List<Supplier<String>> kinds(boolean destroy) {
    return destroy && pick.below(2) == 0
        ? List.of(this::change)
        : List.of(
            this::ofNumbers,
            this::ofOwnTypes,
            this::table,
            this::use,
            this::use,
            this::write,
            this::write);
  }

  private String ofNumbers() {
    return "CREATE "
        + definition(fresh(), pick.one("x int", "x int, y int DEFAULT " + pick.below(3)));
  }

  private String definition(String name, String parameters) {
    return "FUNCTION %s(%s) RETURNS int %s LANGUAGE %s"
        .formatted(
            name,
            parameters,
            pick.one(
                "",
                "STABLE",
                "IMMUTABLE",
                "STRICT COST 5",
                "SECURITY DEFINER SET search_path = s1"),
            pick.one("sql AS 'SELECT %s'", "plpgsql AS 'BEGIN RETURN %s; END'")
                .formatted("(x + %d) %% 3 + 1".formatted(pick.below(3))));
  }

  private String ofOwnTypes() {
    String type = pick.below(2) == 0 ? pick.relation("rpv") : pick.any(Choices.TYPES);
    return pick.one(
            "CREATE FUNCTION %s(x %s) RETURNS text LANGUAGE sql AS 'SELECT x::text'",
            "CREATE FUNCTION %s() RETURNS SETOF %s LANGUAGE plpgsql AS 'BEGIN END'",
            "CREATE PROCEDURE %s(n text, INOUT x %s[]) LANGUAGE plpgsql AS 'BEGIN END'")
        .formatted(fresh(), type);
  }

  private String table() {
    return "CREATE TABLE %s (id int PRIMARY KEY, n int DEFAULT %s(%d))"
        .formatted(fresh(), function(), pick.below(3));
  }

  private String use() {
    String table = pick.table("rp");
    return switch (pick.below(5)) {
      case 0 ->
          "ALTER TABLE %s ALTER %s SET DEFAULT %s(2)"
              .formatted(table, pick.columnOf(table, NUMBER), function());
      case 1 ->
          "ALTER TABLE %s ADD CONSTRAINT r%d CHECK (%s(id) < 9)"
              .formatted(table, ++names, function());
      case 2 -> "ALTER TABLE %s ADD r%d int DEFAULT %s(1)".formatted(table, ++names, function());
      default ->
          "CREATE %s VIEW %s AS %s"
              .formatted(
                  pick.one("", "", "MATERIALIZED"),
                  fresh(),
                  pick.one(
                          "SELECT id, %s(id) AS n FROM %s",
                          "SELECT id FROM %2$s WHERE %1$s(x => id) > 1",
                          "SELECT r.id, f.n FROM %2$s r, %1$s(r.id) AS f (n)")
                      .formatted(function(), pick.relation("rpv")));
    };
  }

  private String write() {
    String table = pick.table("rp");
    String write =
        pick.one(
                "UPDATE %s SET %s = %s(id)",
                "INSERT INTO %s (id, %s) VALUES (%s(%d), %3$s(1))",
                "INSERT INTO %1$s (id) VALUES (%4$d)",
                "DELETE FROM %1$s WHERE %3$s(id) = %4$d")
            .formatted(table, pick.columnOf(table, NUMBER), function(), pick.below(6));
    return pick.one(write, "DO 'BEGIN " + write + "; END'");
  }

  private String change() {
    String routine = pick.any("SELECT nspname || '.' || proname" + OWN);
    return switch (pick.below(5)) {
      case 0 -> "ALTER ROUTINE %s RENAME TO r%d".formatted(routine, ++names);
      case 1 -> "ALTER ROUTINE %s SET SCHEMA %s".formatted(routine, pick.one("public", "s1", "s2"));
      case 2 ->
          "ALTER FUNCTION %s %s".formatted(routine, pick.one("VOLATILE", "STABLE", "RESET ALL"));
      case 3 -> {
        String name = function();
        String count = pick.any("SELECT pronargs FROM pg_proc WHERE oid = '" + name + "'::regproc");
        yield "CREATE OR REPLACE "
            + definition(name, count.equals("1") ? "x int" : "x int, y int = 7");
      }
      default -> "DROP ROUTINE " + routine + pick.one("", " CASCADE");
    };
  }

  private String function() {
    return pick.any("SELECT nspname || '.' || proname" + OWN + " AND " + OF_NUMBERS);
  }

  private String fresh() {
    return pick.one("public", "s1") + ".r" + ++names;
  }
}
