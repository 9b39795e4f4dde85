package turntable.dialectb;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Plan;

/** A query as written. */
sealed interface Query {
  /** No items means {@code *}. */
  record Select(
      List<Item> items,
      @Nullable From from,
      @Nullable Term where,
      List<Term> groupBy,
      List<List<Term>> sets)
      implements Query {}

  record Values(List<List<Term>> rows) implements Query {}

  /** Two or more queries under one operator. */
  record Combined(Plan.SetKind kind, boolean all, List<Query> operands) implements Query {}

  record Arranged(
      Query input, List<Term.Ordering> order, @Nullable Term limit, @Nullable Term offset)
      implements Query {}

  record With(String name, boolean recursive, Query definition, Query body) implements Query {}

  record Item(Term value, String name) {}

  /** What a FROM clause holds. */
  sealed interface From {}

  record Table(String name, Alias alias) implements From {}

  record Derived(Query query, Alias alias) implements From {}

  record Generated(Term rows, Alias alias) implements From {}

  record Join(Plan.JoinKind kind, From left, From right, Term condition, boolean lateral)
      implements From {}

  record Alias(String name, List<String> columns) {}
}
