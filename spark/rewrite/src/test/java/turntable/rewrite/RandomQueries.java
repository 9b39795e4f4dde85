package turntable.rewrite;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Seeded, well-typed queries over the table {@code payments}, aimed at Spark's own syntax. */
public final class RandomQueries {
  private static final int DEPTH = 3;

  /** For each type, its leaves, then its compound forms. {@code <t>} stands for an operand. */
  private static final Map<Character, List<String>> LEAVES =
      Map.of(
          'i',
              List.of(
                  "qty",
                  "retries",
                  "cents",
                  "id",
                  "merchant_id",
                  "0",
                  "3",
                  "(-7)",
                  "2147483647",
                  "5000000000",
                  "NULL::int"),
          'n',
              List.of(
                  "amount",
                  "fee",
                  "wide",
                  "loose",
                  "0.5",
                  "100.00",
                  "(-0.005)",
                  "1e20",
                  "NULL::numeric"),
          's', List.of("status", "text 'paid'", "text ''", "text 'a\\b'", "text 'é😀'"),
          'b', List.of("captured", "true", "NULL::bool"),
          'z', List.of("paid_at", "paid_at", "timestamptz '2024-11-03 05:30+00'"),
          't', List.of("local_at", "local_at", "timestamp '2024-03-10 02:30'"),
          'd', List.of("booked_on", "booked_on", "date '2024-11-03'"));

  private static final Map<Character, List<String>> FORMS =
      Map.of(
          'i',
              List.of(
                  "(<i> + <i>)",
                  "(<i> - <i>)",
                  "(<i> * <i>)",
                  "(<i> / nullif(<i>, 0))",
                  "(<i> % nullif(<i>, 0))",
                  "(- <i>)",
                  "abs(<i>)",
                  "<i>::bigint",
                  "<n>::bigint",
                  "length(<s>)"),
          'n',
              List.of(
                  "(<n> + <n>)",
                  "(<n> - <i>)",
                  "(<n> * <n>)",
                  "(<n> * <i>)",
                  "(<n> / nullif(<n>, 0))",
                  "round(<n>)",
                  "round(<n>, 1)",
                  "round(<n>, 6)",
                  "abs(<n>)",
                  "(- <n>)",
                  "<i>::numeric",
                  "<n>::numeric(30,3)",
                  "extract(hour FROM <z>)",
                  "extract(dow FROM <d>)",
                  "extract(isodow FROM <z>)",
                  "extract(week FROM <t>)",
                  "extract(year FROM <z>)",
                  "extract(doy FROM <z>)"),
          's',
              List.of(
                  "(<s>::text || <s>)",
                  "replace(<s>, 'a', <s>)",
                  "<i>::text",
                  "<n>::text",
                  "<z>::text",
                  "upper(<s>)"),
          'b',
              List.of(
                  "(<i> < <i>)",
                  "(<n> = <n>)",
                  "(<n> >= <i>)",
                  "(<s> <= <s>)",
                  "(<z> > <t>)",
                  "(<d> < <z>)",
                  "(<s> LIKE '%a_d')",
                  "(NOT <b>)",
                  "(<n> IS NULL)",
                  "(<n> IS DISTINCT FROM <n>)",
                  "(<i> IN (<i>, <i>))",
                  "(<n> NOT IN (<n>, 0.5))"),
          'z',
              List.of(
                  "<t>::timestamptz",
                  "<d>::timestamptz",
                  "(<t> AT TIME ZONE 'Europe/London')",
                  "date_trunc('day', <z>)",
                  "date_trunc('hour', <z>)",
                  "date_trunc('month', <z>)",
                  "date_trunc('week', <z>, 'America/Havana')",
                  "(<z> + interval '1 day')",
                  "(<z> + interval '1 month 90 minutes')",
                  "(<z> - interval '1 day')"),
          't',
              List.of(
                  "<z>::timestamp",
                  "<d>::timestamp",
                  "(<z> AT TIME ZONE 'Asia/Kathmandu')",
                  "(<z> AT TIME ZONE 'UTC+3')",
                  "date_trunc('quarter', <t>)",
                  "date_trunc('minute', <t>)"),
          'd', List.of("<z>::date", "<t>::date", "(<d> + 1)"));
  private static final List<String> OF_ANY_TYPE =
      List.of(
          "coalesce(<?>, <?>)",
          "CASE WHEN <b> THEN <?> ELSE <?> END",
          "CASE WHEN <b> THEN <?> END",
          "greatest(<?>, <?>)");
  private static final List<String> QUERIES =
      List.of(
          "SELECT id, <?> FROM payments",
          "SELECT id FROM payments WHERE <b>",
          "SELECT id, <?> v FROM payments ORDER BY v DESC, id LIMIT 9",
          "SELECT merchant_id, sum(<n>), sum(<i>), avg(<n>), max(<z>), count(<?>) FILTER (WHERE <b>) FROM payments GROUP BY 1",
          "SELECT <z>, count(*) FROM payments GROUP BY 1",
          "SELECT id, rank() OVER (ORDER BY <?>), lag(<?>) OVER (ORDER BY id), sum(<n>) OVER (PARTITION BY <b> ORDER BY id) FROM payments",
          "SELECT <?> FROM payments UNION ALL SELECT <?> FROM payments");

  private final Random random;

  public RandomQueries(long seed) {
    random = new Random(seed);
  }

  public String next() {
    return expand(pick(QUERIES), "insbztd".charAt(random.nextInt(7)), DEPTH);
  }

  private String expand(String form, char anyType, int depth) {
    return Pattern.compile("<([a-z?])>")
        .matcher(form)
        .replaceAll(hole ->
            Matcher.quoteReplacement(
                operand(hole.group(1).equals("?") ? anyType : hole.group(1).charAt(0), depth)));
  }

  private String operand(char type, int depth) {
    if (random.nextInt(depth + 1) == 0) {
      return pick(LEAVES.get(type));
    }
    return expand(pick(random.nextInt(5) == 0 ? OF_ANY_TYPE : FORMS.get(type)), type, depth - 1);
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
