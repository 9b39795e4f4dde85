package turntable.sql.bind;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.StatementLimits;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Query;

/** Spells out a GROUP BY clause as sets of the numbers that {@code key} gives its expressions. */
record GroupingSets(Function<Expression, Integer> key) {
  private static final int MAX_CUBE_UNITS = 12;

  static boolean areIn(Query.Select select) {
    return !select.groupBy().stream().allMatch(Query.GroupKeys.class::isInstance);
  }

  List<Set<Integer>> of(Query.Select select) {
    List<Set<Integer>> product = List.of(Set.of());
    for (Query.Grouping grouping : select.groupBy()) {
      product = cross(product, expand(grouping));
    }
    return new ArrayList<>(select.distinctGroups() ? new LinkedHashSet<>(product) : product);
  }

  private List<Set<Integer>> expand(Query.Grouping grouping) {
    return switch (grouping) {
      case Query.GroupKeys unit ->
          List.of(unit.keys().stream().map(key).collect(Collectors.toSet()));
      case Query.GroupingSets(var members) ->
          limited(
              members.stream()
                  .flatMap(member -> expand(member).stream())
                  .limit(StatementLimits.MAX_GROUPING_SETS + 1)
                  .toList());
      case Query.Rollup(var units) -> {
        List<Set<Integer>> prefixes = new ArrayList<>(List.of(Set.of()));
        units.forEach(unit ->
            limited(prefixes).add(cross(List.of(prefixes.getLast()), expand(unit)).getFirst()));
        yield prefixes.reversed();
      }
      case Query.Cube(var units) -> {
        if (units.size() > MAX_CUBE_UNITS) {
          throw new SqlException(
              SqlState.TOO_MANY_COLUMNS, "CUBE is limited to " + MAX_CUBE_UNITS + " elements");
        }
        List<Set<Integer>> subsets = List.of(Set.of());
        for (Query.GroupKeys unit : units) {
          subsets = cross(subsets, List.of(expand(unit).getFirst(), Set.of()));
        }
        yield subsets;
      }
    };
  }

  private static List<Set<Integer>> cross(List<Set<Integer>> left, List<Set<Integer>> right) {
    List<Set<Integer>> product = new ArrayList<>();
    for (Set<Integer> one : left) {
      for (Set<Integer> other : right) {
        Set<Integer> both = new TreeSet<>(one);
        both.addAll(other);
        product.add(both);
        limited(product);
      }
    }
    return product;
  }

  private static List<Set<Integer>> limited(List<Set<Integer>> sets) {
    if (sets.size() > StatementLimits.MAX_GROUPING_SETS) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "too many grouping sets present (maximum " + StatementLimits.MAX_GROUPING_SETS + ")");
    }
    return sets;
  }
}
