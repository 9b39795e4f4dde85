package turntable.sql.pack;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import turntable.sql.plan.Expr;
import turntable.sql.plan.SortKey;

/** The directions of sort keys as text: for each, a or d, then f or l for the place of NULL. */
public final class Directions {
  private Directions() {}

  public static String of(List<SortKey> keys) {
    return keys.stream()
        .map(key -> (key.descending() ? "d" : "a") + (key.nullsFirst() ? "f" : "l"))
        .collect(Collectors.joining());
  }

  public static int count(String directions) {
    return directions.length() / 2;
  }

  public static List<SortKey> apply(String directions, List<Expr> values) {
    return IntStream.range(0, values.size())
        .mapToObj(i ->
            new SortKey(
                values.get(i),
                directions.charAt(2 * i) == 'd',
                directions.charAt(2 * i + 1) == 'f'))
        .toList();
  }
}
