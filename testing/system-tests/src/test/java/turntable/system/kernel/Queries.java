package turntable.system.kernel;

import java.util.Random;

/**
 * Random queries with one right answer. Every relation has the tables' five columns, so any can
 * stand where another does. Numerics are rounded where SQL leaves open which of two equal values is
 * shown.
 */
final class Queries {
  private static final String ALL = "id, k, j, n, s";

  private final Random random;
  private int aliases;

  Queries(long seed) {
    this.random = new Random(seed);
  }

  String next() {
    String order =
        pick(ALL, "id DESC, k DESC, j, n, s", "s DESC NULLS LAST, n NULLS FIRST, id, k, j");
    return "SELECT * FROM "
        + relation(1 + random.nextInt(3))
        + " q ORDER BY "
        + order
        + pick("", "", " LIMIT 7", " LIMIT 400 OFFSET 5");
  }

  private String relation(int depth) {
    if (depth == 0) {
      return pick("small", "medium", "medium", "large");
    }
    String a = alias();
    String from = " FROM " + relation(depth - 1) + " " + a;
    String body =
        switch (random.nextInt(14)) {
          case 0, 1 -> "SELECT *" + from + " WHERE " + condition(a, 2);
          case 2 -> "SELECT " + columns(a, a) + from + " WHERE " + condition(a, 1);
          case 3, 4, 5 -> join(a, from, depth);
          case 6 -> aggregate(a, from);
          case 7 ->
              "SELECT id, %s AS k, j, %s AS n, s%s"
                  .formatted(
                      integerWindow(),
                      "round(" + pick("sum", "avg", "min", "max") + "(n) " + frame() + ", 2)",
                      from);
          case 8 ->
              "SELECT %s%s %s SELECT %s FROM %s z"
                  .formatted(
                      pick(ALL, "j AS id, j AS k, j, n, 'x' AS s"),
                      from,
                      pick(
                          "UNION",
                          "UNION ALL",
                          "INTERSECT",
                          "INTERSECT ALL",
                          "EXCEPT",
                          "EXCEPT ALL"),
                      pick(ALL, "j, j, j, n, 'x'"),
                      relation(depth - 1));
          case 9 ->
              pick(
                      "SELECT DISTINCT ON (j) *%s ORDER BY j, id DESC, k, n, s",
                      "SELECT *%s ORDER BY j DESC FETCH FIRST 20 ROWS WITH TIES",
                      "SELECT *%s ORDER BY n, s, id, k, j LIMIT 60")
                  .formatted(from);
          case 10, 11 ->
              "SELECT *"
                  + from
                  + " WHERE "
                  + subqueryCondition(a, depth)
                  + pick("", " AND " + condition(a, 1), " OR " + condition(a, 0));
          case 12 -> "SELECT id, k, " + scalarSubquery(a, depth) + " AS j, n, s" + from;
          default ->
              "WITH w AS (SELECT *%s) SELECT %s FROM w x JOIN w y ON x.id = y.k AND x.j = y.j"
                  .formatted(from, columns("x", "y"));
        };
    return "(" + body + ")";
  }

  private String join(String a, String from, int depth) {
    String b = alias();
    String c = alias();
    String right = relation(random.nextInt(depth));
    String joined =
        switch (random.nextInt(6)) {
          case 0 ->
              " %s LATERAL (SELECT * FROM %s %s WHERE %s ORDER BY %s LIMIT 2) %s ON %s"
                  .formatted(
                      pick("JOIN", "LEFT JOIN"),
                      right,
                      c,
                      link(a, c),
                      ALL,
                      b,
                      pick("true", condition(b, 0)));
          case 1 ->
              " JOIN %s %s ON %s %s medium %s ON %s"
                  .formatted(right, b, link(a, b), pick("JOIN", "LEFT JOIN"), c, link(b, c));
          case 2 ->
              " %s small %s ON %s"
                  .formatted(
                      pick("JOIN", "LEFT JOIN"),
                      b,
                      pick(
                              "%s.j > %s.id",
                              "%s.k IS NOT DISTINCT FROM %s.k",
                              "(%1$s.k = %2$s.id AND %1$s.j = 1) OR (%1$s.k = %2$s.id AND %2$s.j > 2)")
                          .formatted(a, b));
          default ->
              " %s JOIN %s %s ON %s%s"
                  .formatted(
                      pick("", "LEFT", "RIGHT", "FULL"),
                      right,
                      b,
                      link(a, b),
                      pick("", " AND " + condition(pick(a, b), 0)));
        };
    return "SELECT "
        + columns(a, b)
        + from
        + joined
        + pick("", "", " WHERE " + condition(pick(a, b), 1));
  }

  private String link(String a, String b) {
    return pick(
            "%s.id = %s.id",
            "%s.k = %s.id",
            "%s.id = %s.k",
            "%1$s.id = %2$s.id AND %1$s.k = %2$s.k",
            "%1$s.s = %2$s.s AND %1$s.j <> %2$s.j",
            "%s.id + 1 = %s.id",
            "%1$s.n = %2$s.n AND %1$s.j = %2$s.j")
        .formatted(a, b);
  }

  private String aggregate(String a, String from) {
    String count =
        pick(
            "count(*)",
            "count(n)",
            "count(DISTINCT s)",
            "sum(j)",
            "sum(DISTINCT j)",
            "max(k)",
            "count(*) FILTER (WHERE " + condition(a, 0) + ")");
    String total = pick("sum", "avg", "min", "max") + "(" + numeric(a) + ")";
    String text = pick("min(s)", "max(s)", "left(string_agg(s, '' ORDER BY s DESC), 30)");
    String results = "(%s)::int AS j, round(%s, 2) AS n, %s AS s".formatted(count, total, text);
    return switch (random.nextInt(4)) {
      case 0 -> "SELECT 1 AS id, 2 AS k, " + results + from;
      case 1 ->
          "SELECT id, grouping(id, k) AS k, "
              + results
              + from
              + " GROUP BY "
              + pick("ROLLUP", "CUBE")
              + " (id, "
              + a
              + ".k)";
      default ->
          "SELECT "
              + pick("id", "k", "j")
              + " AS id, "
              + pick("k", "id % 3")
              + " AS k, "
              + results
              + from
              + " GROUP BY 1, 2"
              + pick("", " HAVING count(*) > 1");
    };
  }

  private String integerWindow() {
    String total =
        "(PARTITION BY j ORDER BY "
            + ALL
            + pick("", " ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW")
            + ")";
    return "("
        + pick(
            "rank() OVER (ORDER BY j DESC)",
            "dense_rank() OVER (PARTITION BY s ORDER BY n)",
            "count(j) " + frame(),
            "100 * cume_dist() OVER (ORDER BY s) + percent_rank() OVER (ORDER BY s)",
            pick(
                    "row_number()",
                    "ntile(7)",
                    "lag(k)",
                    "lead(k, 2, -1)",
                    "first_value(k)",
                    "last_value(k)",
                    "nth_value(k, 2)")
                + " OVER "
                + total)
        + ")::int";
  }

  private String frame() {
    String extent =
        pick("UNBOUNDED PRECEDING", "2 PRECEDING", "CURRENT ROW")
            + " AND "
            + pick("CURRENT ROW", "1 FOLLOWING", "UNBOUNDED FOLLOWING");
    String between =
        " BETWEEN "
            + pick(extent, extent, "3 PRECEDING AND 1 PRECEDING", "1 FOLLOWING AND 3 FOLLOWING")
            + pick("", "", " EXCLUDE GROUP", " EXCLUDE TIES", " EXCLUDE CURRENT ROW");
    return "OVER ("
        + pick("PARTITION BY j ", "PARTITION BY s ")
        + "ORDER BY "
        + pick("k RANGE", "k DESC RANGE", "n NULLS FIRST RANGE", "k GROUPS", ALL + " ROWS")
        + between
        + ")";
  }

  private String subqueryCondition(String a, int depth) {
    String b = alias();
    String from = " FROM " + relation(random.nextInt(depth)) + " " + b + " WHERE ";
    String where = pick(condition(b, 1), link(a, b), link(a, b) + " AND " + condition(b, 0));
    return switch (random.nextInt(5)) {
      case 0, 1 -> pick("", "NOT ") + "EXISTS (SELECT 1" + from + where + ")";
      case 2 ->
          a
              + "."
              + pick("id", "k")
              + pick(" IN", " IN", " NOT IN", " > ALL", " <= ANY", " <> ANY", " = ALL")
              + " (SELECT "
              + b
              + "."
              + pick("id", "k")
              + from
              + where
              + ")";
      case 3 -> "(k, j) " + pick("IN", "NOT IN") + " (SELECT id, j" + from + where + ")";
      default -> "j < " + scalarSubquery(a, depth);
    };
  }

  private String scalarSubquery(String a, int depth) {
    String b = alias();
    String from = " FROM " + relation(random.nextInt(depth)) + " " + b + " WHERE " + link(a, b);
    return "(SELECT "
        + pick(
            "count(*)" + from,
            "max(j) + 1" + from,
            "coalesce(sum(n * 2), 7)" + from,
            "j" + from + " ORDER BY k, j LIMIT 1")
        + ")::int";
  }

  private String columns(String a, String b) {
    return "%s.id, %s AS k, %s AS j, round(%s, 2) AS n, %s AS s"
        .formatted(
            a,
            pick(b + ".id", b + ".k"),
            integer(pick(a, b)),
            numeric(pick(a, b)),
            pick(a + ".s", "coalesce(" + b + ".s, 'none')", "upper(" + b + ".s)"));
  }

  private String integer(String a) {
    return pick(
            "@.j",
            "@.j",
            "3",
            "@.k / 3 - @.j",
            "@.id % 7",
            "coalesce(@.j, @.k, 0)",
            "CASE WHEN @.j <> 0 THEN 12 / @.j WHEN @.k > 5 THEN -@.k END")
        .replace("@", a);
  }

  private String numeric(String a) {
    return pick(
            "@.n",
            "@.n",
            "@.n * 1.5 - @.j",
            "coalesce(@.n, 0) + 0.125",
            "CASE WHEN @.j > 2 THEN @.n ELSE 0 END",
            "@.n / 3",
            "(@.n * @.n)::numeric(20,1)",
            "@.n % 0.7")
        .replace("@", a);
  }

  private String condition(String a, int depth) {
    if (depth > 0 && random.nextBoolean()) {
      return pick("(%s AND %s)", "(%s OR %s)", "NOT (%s AND %s)")
          .formatted(condition(a, depth - 1), condition(a, depth - 1));
    }
    String operator = pick(" = ", " <> ", " < ", " <= ", " > ", " >= ", " IS DISTINCT FROM ");
    int value = random.nextInt(14);
    return pick(
            "@.id" + operator + value,
            value + operator + "@.k",
            "@.id BETWEEN " + value + " AND " + 3 * value,
            "@.id IN (1, 5, " + value + ", NULL)",
            "@.j NOT IN (1, @.k)",
            "@.k = ANY ('{2,3,40}')",
            "(@.id, @.k) > (" + value + ", 4)",
            integer(a) + operator + "2",
            numeric(a) + operator + "1.5",
            "@.s" + operator + "'s2'",
            "@.s LIKE 's1%'",
            "@.n IS NULL",
            "@.j IS NOT NULL")
        .replace("@", a);
  }

  private String alias() {
    return "t" + ++aliases;
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
