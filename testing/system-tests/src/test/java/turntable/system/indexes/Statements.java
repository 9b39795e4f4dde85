package turntable.system.indexes;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/**
 * Draws statements over one table, whose name is written as {@code @}, that its indexes may serve.
 */
record Statements(Random random) {
  static final String COLUMNS =
      "id bigint NOT NULL, part text NOT NULL, customer int, code text NOT NULL, status varchar(10) NOT NULL, at timestamptz, amount numeric, rate float8, settled boolean, tag char(6), token uuid, span interval, raw bytea, note text, doc jsonb";

  static final List<String> INDEXES =
      List.of(
          "(customer, at) INCLUDE (amount, rate, tag, span, doc)",
          "(at DESC) INCLUDE (customer, note, raw, token)",
          "(status, at DESC NULLS LAST, amount)",
          "(amount DESC, customer)",
          "(rate NULLS FIRST)",
          "(settled, customer) INCLUDE (note)",
          "(tag)",
          "(token)",
          "(span DESC, rate)",
          "(raw)",
          "(note, customer)",
          "(doc)",
          "(at) INCLUDE (id, amount) WHERE status = 'pending'",
          "(customer) WHERE status <> 'paid' AND amount > 10",
          "(at) WHERE NOT settled",
          "(amount) WHERE customer IS NULL",
          "(lower(code)) INCLUDE (note)",
          "((customer % 100), at)",
          "((doc ->> 'k'))",
          "USING hash (part)");

  /** For each column but the first two, its value as an expression of the integer {@code #}. */
  private static final Map<String, String> VALUES =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("customer", "nullif(# * 7919 % 1500 - 200, 3)::int"),
              Map.entry(
                  "status",
                  "CASE WHEN # % 97 = 0 THEN 'pending' WHEN # % 41 = 0 THEN 'failed' ELSE 'paid' END"),
              Map.entry(
                  "at",
                  "CASE WHEN # % 311 <> 0 THEN to_timestamp(1700000000 + # * 31 % 5003 * 60) END"),
              Map.entry(
                  "amount",
                  "CASE # % 401 WHEN 0 THEN 'NaN' WHEN 1 THEN NULL WHEN 2 THEN '-Infinity' ELSE round((# * 13 % 2001 - 900) * 0.25, 2 + (# % 3)::int) END"),
              Map.entry(
                  "rate",
                  "CASE # % 307 WHEN 0 THEN 'NaN' WHEN 1 THEN '-0' WHEN 2 THEN NULL ELSE (# * 17 % 1001 - 500)::float8 / 8 END"),
              Map.entry("settled", "CASE WHEN # % 203 <> 0 THEN # % 59 <> 0 END"),
              Map.entry("tag", "('t' || # % 700)::char(6)"),
              Map.entry("token", "md5((# % 4001)::text)::uuid"),
              Map.entry(
                  "span",
                  "CASE WHEN # % 2 = 0 THEN (# % 800 - 300) * interval '1 day' ELSE (# % 800 - 300) * interval '24 hours' END"),
              Map.entry(
                  "raw",
                  "decode(substr('0001ff0100', 1, 2 * (# % 6)::int) || lpad((# % 300)::text, 4, '0'), 'hex')"),
              Map.entry(
                  "note",
                  "CASE WHEN # % 251 = 0 THEN repeat('é', 256 + 400 * (# % 2)::int) ELSE substr('aé𝄞｡', 1 + (# % 4)::int) END || # % 900"),
              Map.entry("doc", "('{\"k\": \"v' || # % 600 || '\"}')::jsonb")));

  private static final List<String> NAMES = List.copyOf(VALUES.keySet());
  private static final List<String> ORDERED =
      NAMES.stream().filter(name -> !name.equals("doc")).toList();

  <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  static String insert(long first, int count) {
    return "INSERT INTO @ (id, part, code, %s) SELECT g, 'p' || g %% 1100, 'Code' || g, %s FROM generate_series(%d::bigint, %d) g"
        .formatted(
            String.join(", ", NAMES),
            String.join(", ", VALUES.values()).replace("#", "g"),
            first,
            first + count - 1);
  }

  /** An update or a delete, of a few rows or of many. */
  String change() {
    String target = random.nextInt(4) == 0 ? "id % " + (2 + random.nextInt(20)) + " = 1" : narrow();
    if (random.nextInt(4) == 0) {
      return "DELETE FROM @ WHERE id % 3 = 0 AND " + target;
    }
    String column = any(NAMES);
    return "UPDATE @ SET "
        + column
        + " = "
        + requireNonNull(VALUES.get(column)).replace("#", "(id + " + number() + ")")
        + " WHERE "
        + target;
  }

  /** A query whose rows, in the order given, are the same however it is run. */
  String query() {
    String where = random.nextInt(3) == 0 ? narrow() + " AND " + term() : narrow();
    String loose =
        any(
            List.of(
                "true",
                "true",
                where,
                term(),
                "status = 'pending'",
                "NOT settled",
                "customer = " + value("customer")));
    String limit =
        " LIMIT " + any(List.of(1, 5, 50, 300)) + (random.nextInt(4) == 0 ? " OFFSET 7" : "");
    String key =
        any(
            ORDERED.stream()
                .filter(name -> !List.of("amount", "rate", "span").contains(name))
                .toList());
    return switch (random.nextInt(16)) {
      case 12 ->
          "SELECT concat_ws('|', customer, at, amount, rate, tag, span, doc) FROM @ WHERE customer BETWEEN %1$d AND %1$d + %2$d ORDER BY 1"
              .formatted(random.nextInt(1300) - 200, random.nextInt(4));
      case 13 ->
          "SELECT at, customer, note, raw, token FROM @ WHERE %s ORDER BY at%s, customer, note, raw, token%s"
              .formatted(any(List.of("true", range("at"), range("customer"))), direction(), limit);
      case 14 -> "SELECT id, amount FROM @ WHERE status = 'pending' ORDER BY at, id" + limit;
      case 15 -> "SELECT code, note, status FROM @ WHERE code = 'Code" + number() + "'";
      case 0, 1 -> "SELECT * FROM @ WHERE " + where + " ORDER BY id";
      case 2 -> "SELECT count(*), sum(id) FROM @ WHERE " + term() + " AND " + term();
      case 3, 4 -> "SELECT * FROM @ WHERE " + loose + " ORDER BY " + order() + ", id" + limit;
      case 5 ->
          "SELECT " + key + " FROM @ WHERE " + loose + " ORDER BY " + key + direction() + limit;
      case 6 ->
          "SELECT min(%1$s), max(%1$s) FROM @ WHERE %2$s"
              .formatted(any(List.of("at", "customer", "note", "lower(code)")), loose);
      case 7 ->
          "SELECT a.id, b.id FROM @ a "
              + any(List.of("", "LEFT "))
              + "JOIN @ b ON b.customer = a.customer WHERE a.code = 'Code"
              + number()
              + "' ORDER BY 1, 2";
      case 8 ->
          "SELECT g, (SELECT id FROM @ WHERE customer = g ORDER BY at DESC, id LIMIT 1) FROM generate_series(%1$d, %1$d + 5) g ORDER BY 1"
              .formatted(random.nextInt(1000));
      case 9 ->
          "SELECT a.id, b.code FROM @ a JOIN @ b ON b.id = a.customer WHERE b.id % 3 <> 0 ORDER BY a.at"
              + direction()
              + ", a.id"
              + limit;
      case 10 ->
          "SELECT id FROM @ WHERE (at, id) < ("
              + value("at")
              + ", "
              + number()
              + ") ORDER BY at DESC, id DESC"
              + limit;
      default -> "SELECT id FROM @ WHERE " + where + " ORDER BY id FOR UPDATE";
    };
  }

  private String order() {
    return any(
        List.of(
            any(ORDERED) + direction(),
            "at" + direction(),
            "status, at DESC NULLS LAST",
            "amount DESC, customer",
            "amount, customer DESC",
            "customer" + direction() + ", at" + direction(),
            "span DESC, rate",
            "lower(code)" + direction()));
  }

  private String direction() {
    return any(List.of("", " DESC")) + any(List.of("", "", " NULLS FIRST", " NULLS LAST"));
  }

  /** A condition that few rows meet. */
  private String narrow() {
    String column =
        any(NAMES.stream().filter(name -> !List.of("status", "settled").contains(name)).toList());
    return switch (random.nextInt(16)) {
      case 10, 11 -> {
        String text = any(List.of(value(column) + "::text", "'t5 '", "'zz'"));
        yield column
            + "::text "
            + (random.nextBoolean() ? "= " + text : "BETWEEN " + text + " AND " + text + " || '1'");
      }
      case 0 -> "code = 'Code" + number() + "'";
      case 1 -> "lower(code) IN ('code" + number() + "', 'code" + number() + "')";
      case 2 ->
          "customer % "
              + any(List.of(100, 100, 99))
              + " = "
              + random.nextInt(99)
              + " AND "
              + range("at");
      case 3 -> "doc ->> '" + any(List.of("k", "k", "j")) + "' = 'v" + random.nextInt(600) + "'";
      case 4 ->
          "status "
              + any(List.of("= 'pending'", "= 'failed'", "IN ('pending', 'failed')"))
              + " AND "
              + range("at");
      case 5 ->
          "status "
              + any(List.of("<> 'paid'", "= 'failed'", "<> 'failed'"))
              + " AND amount > "
              + any(List.of(5, 10, 20))
              + " AND customer < "
              + random.nextInt(100);
      case 6 ->
          any(
                  List.of(
                      "NOT settled",
                      "settled IS NULL",
                      "customer IS NULL",
                      "at IS NULL",
                      "rate IS NULL"))
              + " AND "
              + term();
      case 7 ->
          any(
              List.of(
                  "code LIKE 'Code" + (100 + random.nextInt(900)) + "%'",
                  "part = 'p" + random.nextInt(1100) + "'"));
      case 8 -> column + " IN (" + value(column) + ", " + value(column) + ", NULL)";
      case 9 ->
          any(
              List.of(
                  "amount > 270",
                  "amount <= -220",
                  "rate >= 62",
                  "rate < -62",
                  "note > repeat('é', 256) || '5' AND note < '｡'",
                  "span > interval '490 days'",
                  "customer <= -195",
                  "tag >= 't98'"));
      default -> column + " = " + value(column);
    };
  }

  private String term() {
    return random.nextInt(5) == 0 ? "id > " + number() : range(any(ORDERED));
  }

  private String range(String column) {
    return random.nextBoolean()
        ? column + " BETWEEN " + value(column) + " AND " + value(column)
        : column + any(List.of(" < ", " <= ", " > ", " >= ")) + value(column);
  }

  private String value(String column) {
    return "(" + requireNonNull(VALUES.get(column)).replace("#", number() + "::bigint") + ")";
  }

  private int number() {
    return random.nextInt(8) == 0
        ? any(List.of(251, 307, 401, 97, 59)) * random.nextInt(20) + random.nextInt(3)
        : random.nextInt(6000);
  }
}
