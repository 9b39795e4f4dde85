package turntable.system.load;

import java.util.List;
import java.util.SplittableRandom;

/** Makes short statements with large results, deep nesting and costly arguments. */
final class CostlyStatements {
  /** Each makes a text of the text {@code $}. {@code #} is a number of any size. */
  private static final List<String> STEPS =
      """
      repeat($, #)
      lpad($, #, 'ab')
      replace($, 'a', repeat('a', #))
      translate($, repeat('xy', #), repeat('z', #))
      format('%#s', $)
      quote_literal($ || '\\')
      encode(convert_to($, 'UTF8'), 'hex')
      ROW($, 1)::text
      ARRAY[$, '"']::text
      to_jsonb($)::text
      jsonb_pretty(jsonb_build_array(jsonb_build_object('k', $)))
      jsonb_pretty((repeat('[', #) || length($) || repeat(']', #))::jsonb)
      array_to_string(array_fill($, ARRAY[#]), ',')
      array_fill(left($, 1), ARRAY[#, #])::text
      array_to_string(string_to_array($, NULL), repeat(',', #))
      regexp_replace($, '', repeat('\\&x', #), 'g')
      regexp_split_to_array($, '')::text
      ($ ~ repeat('(a|b*)*', #))::text
      (repeat('a', #) ~ ('^(a+)+\\1' || left($, 3) || '!'))::text
      ($ LIKE repeat('%a', #))::text
      ($ SIMILAR TO repeat('(_%)*', #))::text
      strpos(repeat('a', #), repeat('a', #) || left($, 1))::text
      to_char(length($), repeat('9', #))
      to_char(now(), repeat('Month', #) || left($, 1))
      (length($)::numeric ^ #)::text
      round(sqrt(length($)::numeric(1000, 900)), #)::text
      exp(length($)::numeric / 7 + #)::text
      nullif($, 'x')
      CASE $ WHEN 'a' THEN 'b' WHEN 'c' THEN 'd' ELSE 'e' END
      ($ BETWEEN SYMMETRIC 'a' AND 'b')::text
      (SELECT $)
      (SELECT string_agg(v, ',') FROM generate_series(1, #), (SELECT $) s (v))
      (SELECT jsonb_agg(v)::text FROM unnest(array_fill($, ARRAY[#])) v)
      """
          .lines()
          .toList();

  private static final int MOST_STEPS = 5;

  private CostlyStatements() {}

  /** One that starts from a constant is worked out in the proxy. */
  static String next(SplittableRandom random, String table) {
    String text = random.nextBoolean() ? "t" : "'abc'::text";
    for (int steps = random.nextInt(1, MOST_STEPS + 1); steps > 0; steps--) {
      String step = STEPS.get(random.nextInt(STEPS.size()));
      for (int times = random.nextInt(4) == 0 ? upTo(2_000, random) : 1; times > 0; times--) {
        text = apply(step, text, random);
      }
    }
    return "SELECT length(%s) FROM %s WHERE id <= %d".formatted(text, table, upTo(3_000, random));
  }

  private static String apply(String step, String text, SplittableRandom random) {
    return step.replace("#", String.valueOf(upTo(100_000_000, random))).replace("$", text);
  }

  private static int upTo(int most, SplittableRandom random) {
    return (int) Math.pow(most, random.nextDouble());
  }
}
