package turntable.dialectb;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.pack.SparkType;
import turntable.sql.plan.WindowCall;

/** An expression as written. Operators are applications of their symbol or keyword. */
sealed interface Term {
  record Literal(@Nullable Object value, SparkType type) implements Term {}

  record Name(@Nullable String qualifier, String name) implements Term {}

  record Parameter(String name) implements Term {}

  record Apply(
      String name,
      List<Term> arguments,
      boolean distinct,
      @Nullable Term filter,
      @Nullable Over over)
      implements Term {
    static Apply of(String name, Term... arguments) {
      return of(name, List.of(arguments));
    }

    static Apply of(String name, List<Term> arguments) {
      return new Apply(name, arguments, false, null, null);
    }
  }

  record Cast(Term operand, SparkType type) implements Term {}

  record Subquery(Query query) implements Term {}

  record Exists(Query query) implements Term {}

  record InQuery(List<Term> values, Query query) implements Term {}

  record Over(List<Term> partition, List<Ordering> order, WindowCall.@Nullable Frame frame) {}

  record Ordering(Term value, boolean descending, boolean nullsFirst) {}
}
