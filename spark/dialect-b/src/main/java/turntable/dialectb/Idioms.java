package turntable.dialectb;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.pack.SparkType.Simple;

/**
 * Reads some of Spark's roundabout forms as what they amount to. Run as they are written, they take
 * time in the square of the number of rows, or read rows that engine A would not.
 */
final class Idioms {
  private static final String NEW_ROWS = "fresh";
  private static final Term TRUE = new Term.Literal(true, Simple.BOOLEAN);
  private static final Term FALSE = new Term.Literal(false, Simple.BOOLEAN);
  private static final Term NULL = new Term.Literal(null, Simple.VOID);
  private static final List<Query.Item> NULLS_AMONG_ROWS =
      ((Query.Select)
              Parser.parse(
                  "SELECT CASE WHEN count(*) = 0 THEN 0 WHEN count(*) = count(r.c0) THEN 1 ELSE 2 END"))
          .items();

  private Idioms() {}

  /**
   * Whether it is {@code CASE WHEN (a, b) IN (q) THEN TRUE WHEN NOT EXISTS (a row of q that might
   * match) THEN FALSE END}, which is that IN with all three outcomes.
   */
  static boolean isRowIn(Term.Apply call) {
    if (!call.name().equals("case")
        || !(call.arguments().getFirst() instanceof Term.InQuery in)
        || in.values().size() < 2) {
      return false;
    }
    List<Term> mightMatch =
        IntStream.range(0, in.values().size())
            .<Term>mapToObj(i ->
                Term.Apply.of(
                    "coalesce",
                    Term.Apply.of("=", in.values().get(i), new Term.Name("r", "c" + i)),
                    TRUE))
            .toList();
    Query doubts =
        new Query.Select(
            List.of(new Query.Item(new Term.Literal(1L, Simple.INT), "")),
            new Query.Derived(in.query(), new Query.Alias("r", List.of())),
            Term.Apply.of("and", mightMatch),
            List.of(),
            List.of());
    return call.arguments()
        .equals(List.of(in, TRUE, Term.Apply.of("not", new Term.Exists(doubts)), FALSE, NULL));
  }

  /** {@code value comparison ANY (rows)}. */
  record Any(String comparison, Term value, Query rows) {}

  /**
   * The ANY behind {@code CASE WHEN (a row matches) THEN TRUE WHEN (no NULL leaves a doubt) THEN
   * FALSE END}, if it is that.
   */
  static @Nullable Any asAny(Term.Apply call) {
    Any any = call.name().equals("case") ? match(call.arguments().getFirst()) : null;
    if (any == null) {
      return null;
    }
    Term noDoubt =
        Term.Apply.of(
            "<",
            new Term.Subquery(over(any.rows(), NULLS_AMONG_ROWS)),
            Term.Apply.of(
                "if",
                Term.Apply.of("isnull", any.value()),
                new Term.Literal(1L, Simple.INT),
                new Term.Literal(2L, Simple.INT)));
    return call.arguments().equals(List.of(call.arguments().getFirst(), TRUE, noDoubt, FALSE, NULL))
        ? any
        : null;
  }

  /** What an IN, or a comparison with a query's least or greatest, is true for. */
  private static @Nullable Any match(Term condition) {
    if (condition instanceof Term.InQuery in && in.values().size() == 1) {
      return new Any("=", in.values().getFirst(), in.query());
    }
    if (!(condition instanceof Term.Apply call) || call.arguments().size() != 2) {
      return null;
    }
    return switch (call.name()) {
      case "<", "<=" -> againstExtreme(call, "max");
      case ">", ">=" -> againstExtreme(call, "min");
      case "or" -> {
        Any any = againstExtreme(call.arguments().getFirst(), "min");
        yield any != null
                && any.comparison().equals("<>")
                && any.equals(againstExtreme(call.arguments().getLast(), "max"))
            ? any
            : null;
      }
      default -> null;
    };
  }

  private static @Nullable Any againstExtreme(Term comparison, String extreme) {
    if (!(comparison instanceof Term.Apply call)
        || call.arguments().size() != 2
        || !(call.arguments().getLast() instanceof Term.Subquery(Query.Select query))
        || !(query.from() instanceof Query.Derived(Query rows, _))) {
      return null;
    }
    Query expected =
        over(rows, List.of(new Query.Item(Term.Apply.of(extreme, new Term.Name("r", "c0")), "")));
    return query.equals(expected) ? new Any(call.name(), call.arguments().getFirst(), rows) : null;
  }

  private static Query over(Query rows, List<Query.Item> items) {
    return new Query.Select(
        items,
        new Query.Derived(rows, new Query.Alias("r", List.of())),
        null,
        List.of(),
        List.of());
  }

  /**
   * A recursion whose rounds each hold the rows seen so far and the new ones, as a recursive UNION.
   * Any other query is returned as it is.
   */
  static Query.With plainRecursion(Query.With query) {
    if (!query.recursive()
        || !(query.definition() instanceof Query.Combined(var kind, _, var halves))
        || halves.size() != 2) {
      return query;
    }
    Query seed = gathered(halves.getFirst(), "array_distinct");
    Query step = gathered(halves.getLast(), "array_except");
    if (seed == null || step == null) {
      return query;
    }
    Query.From all = new Query.Table(query.name(), new Query.Alias(query.name(), List.of()));
    return new Query.With(
        query.name(),
        true,
        new Query.Combined(kind, false, List.of(seed, step)),
        new Query.Select(List.of(), all, null, List.of(), List.of()));
  }

  /** The q of {@code SELECT ... FROM (SELECT ..., function((SELECT ... FROM (q))) fresh ...)}. */
  private static @Nullable Query gathered(Query half, String function) {
    return source(half) instanceof Query.Select round
            && !round.items().isEmpty()
            && round.items().getLast() instanceof Query.Item(Term.Apply call, String name)
            && name.equals(NEW_ROWS)
            && call.name().equals(function)
            && call.arguments().getFirst() instanceof Term.Subquery(Query list)
        ? source(list)
        : null;
  }

  private static @Nullable Query source(Query query) {
    return query instanceof Query.Select select && select.from() instanceof Query.Derived derived
        ? derived.query()
        : null;
  }

  /** The name of the recursion whose last round {@code inline(name.fresh)} reads. */
  static String lastRound(Term rows) {
    if (rows instanceof Term.Name(String recursion, String name)
        && recursion != null
        && name.equals(NEW_ROWS)) {
      return recursion;
    }
    throw SqlException.unsupported("an array of structs on engine B");
  }
}
