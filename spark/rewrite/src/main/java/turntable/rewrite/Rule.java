package turntable.rewrite;

import java.util.Locale;

/** The differences between the dialects, and how each is bridged. The manual is made from these. */
public enum Rule {
  NULL_ORDER(
      "PostgreSQL sorts NULL above every value and Spark below, so each key states its place.",
      "SELECT id FROM payments ORDER BY amount"),
  INTEGER_DIVISION(
      "Spark's `/` gives a fraction. Its `div` truncates but always gives a BIGINT, so narrower types are cast back.",
      "SELECT qty / 2 FROM payments"),
  TIME_ZONE(
      "Spark's session is always in UTC, so each use of a zone is spelled out. The infinities go around the conversion.",
      "SELECT date_trunc('day', paid_at) FROM payments"),
  REPEATED_HOUR(
      "When clocks go back, PostgreSQL reads a local time as the later instant and Spark as the earlier. The offset of the next day is tried first. Both read a skipped hour alike.",
      "SELECT local_at AT TIME ZONE 'Europe/London' FROM payments"),
  FIRST_DATE(
      "PostgreSQL fails on a time before 24 November 4714 BC, and Spark goes on. A step back and forward again overflows for just those times.",
      "SELECT date_trunc('year', local_at) FROM payments"),
  DATE_FIELD(
      "Spark has a function for each field, and counts weekdays from one.",
      "SELECT extract(dow FROM booked_on) FROM payments"),
  BOUNDED_NUMERIC(
      "A numeric stays a DECIMAL while its scale is the same in every row and it provably fits 38 digits, because Spark then never rounds.",
      "SELECT amount * qty FROM payments"),
  ROUNDING_CAST(
      "Spark truncates a decimal that is cast to an integer, and its `round` never adds zeros. A cast to DECIMAL rounds and pads as PostgreSQL does.",
      "SELECT amount::int, round(amount, 4) FROM payments"),
  WIDE_SUM(
      "PostgreSQL sums bigints as numerics, where Spark would overflow.",
      "SELECT sum(cents) FROM payments"),
  STRING_LITERAL(
      "Spark reads backslash escapes and substitutes `${name}` inside a literal.",
      "SELECT id FROM payments WHERE status = 'C:\\new ${x}'"),
  PACKED_VALUE(
      "A type that Spark lacks, such as an unbounded numeric, an interval, an array or jsonb, travels packed. So does a decimal that meets one, or whose scale would vary by row.",
      "SELECT coalesce(amount, 0), interval '1 day' FROM payments"),
  PACK_FUNCTION(
      "Any function, operator or cast without an exact form in Spark is called through the pack.",
      "SELECT amount / 3 FROM payments"),
  PACK_AGGREGATE(
      "Any aggregate without an exact form in Spark, or with its own order, is called through the pack.",
      "SELECT avg(amount), string_agg(status, ',' ORDER BY id) FROM payments"),
  PACK_ROWS(
      "A set-returning function becomes an array of rows from the pack.",
      "SELECT * FROM generate_series(1, 3)"),
  PACK_WINDOW(
      "Spark's windows have no GROUPS, EXCLUDE or FILTER, need constant offsets, and measure a RANGE differently.",
      "SELECT sum(qty) OVER (ORDER BY id GROUPS 1 PRECEDING) FROM payments"),
  PACK_LIMIT(
      "Spark's LIMIT and OFFSET take only an INT that is not NULL.",
      "SELECT id FROM payments LIMIT $1"),
  ARRAY_COMPARISON(
      "Spark has no ANY or ALL over an array.", "SELECT id FROM payments WHERE id = ANY ($1)"),
  QUANTIFIED_SUBQUERY(
      "Spark has no ANY or ALL over a subquery. Its least or greatest value and its NULLs decide the answer.",
      "SELECT id FROM payments WHERE qty > ALL (SELECT qty FROM payments WHERE id < 3)"),
  NULL_IN_SUBQUERY(
      "Spark's IN over a subquery gives false where PostgreSQL's gives NULL. Its NOT IN forgets NULLs within a join's condition. So outside WHERE, a second subquery looks for them.",
      "SELECT merchant_id IN (SELECT parent_id FROM merchants) FROM payments"),
  SUBQUERY_IN_JOIN(
      "Spark takes no correlated subquery in the ON of an outer join, and no outer column on its nullable side, so the condition moves into a LATERAL subquery. In a full join, a subquery that reads one side becomes a column of that side. Otherwise the right rows that found no match are added.",
      "SELECT m.id, p.id FROM merchants m LEFT JOIN payments p ON p.merchant_id = m.id AND p.qty > (SELECT min(l.mid) FROM limits l WHERE l.id = m.id)"),
  FAR_REFERENCE(
      "A subquery in Spark sees only the query just around it, so a column from further out is handed down a level at a time.",
      "SELECT (SELECT count(*) FROM payments p WHERE EXISTS (SELECT FROM limits l WHERE l.id = m.id AND l.mid > p.qty)) FROM merchants m"),
  DISTINCT_RECURSION(
      "Spark recurses only by UNION ALL. For UNION, each round is one row that holds the rows seen so far and the new ones.",
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION SELECT i % 3 + 1 FROM n) SELECT i FROM n"),
  DISTINCT_ON(
      "Spark has no DISTINCT ON, so the rows of each group are numbered.",
      "SELECT DISTINCT ON (status) id FROM payments ORDER BY status, id"),
  NUMBERED_LIMIT(
      "Spark has no WITH TIES, no LIMIT that depends on rows, and may forget the order under a correlated LIMIT, so the rows are numbered.",
      "SELECT id FROM payments ORDER BY qty FETCH FIRST 2 ROWS WITH TIES"),
  GRAND_TOTAL(
      "Over no rows, Spark's empty grouping set gives no row and PostgreSQL's gives one, so it is computed on its own.",
      "SELECT status, count(*) FROM payments GROUP BY ROLLUP (status)"),
  SHARED_INPUT(
      "Where another rule needs some rows twice, and they are a choice among ties or hold a sum of floats, they are computed once.",
      "SELECT status, count(*) FROM (SELECT status FROM payments LIMIT 3) p GROUP BY ROLLUP (status)"),
  DEEP_RECURSION(
      "Spark stops a recursive query at 100 levels unless the query allows more.",
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 500) SELECT i FROM n");

  private final String reason;
  private final String example;

  Rule(String reason, String example) {
    this.reason = reason;
    this.example = example;
  }

  /** The name that EXPLAIN shows. */
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public String reason() {
    return reason;
  }

  /** A statement that needs this rule. */
  public String example() {
    return example;
  }
}
