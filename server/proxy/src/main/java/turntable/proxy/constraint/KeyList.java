package turntable.proxy.constraint;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.SqlType;

/** Some values of a key, as the parameters of a statement that finds their rows. */
record KeyList(List<SqlType> types, List<List<@Nullable Object>> keys) {
  private static final int KEYS_PER_QUERY = 8_192;

  record Sql(String text, List<SqlType> types, List<@Nullable Object> values) {}

  /** Several keys travel as one array for each column, and there are no arrays of arrays. */
  Stream<KeyList> batches() {
    return keys.stream()
        .gather(
            Gatherers.windowFixed(types.stream().noneMatch(SqlType::array) ? KEYS_PER_QUERY : 1))
        .map(batch -> new KeyList(types, batch));
  }

  /** Whether it is one batch, which can travel as arrays. */
  boolean fitsArrays() {
    return keys.size() <= KEYS_PER_QUERY && types.stream().noneMatch(SqlType::array);
  }

  /** The condition that these columns hold one of the keys of this batch. */
  String matches(List<String> columns) {
    if (keys.size() == 1) {
      return each(columns, " = $", 1, "", " AND ");
    }
    // Only the lists can narrow a scan, but they also admit mixtures of different keys.
    String lists = each(columns, " = ANY ($", 1, ")", " AND ");
    return columns.size() == 1
        ? lists
        : lists
            + " AND ("
            + String.join(", ", columns)
            + ") IN (SELECT * FROM pg_catalog.unnest("
            + each(Collections.nCopies(columns.size(), ""), "$", 1, "", ", ")
            + "))";
  }

  /** Each column, followed by the number of its parameter. */
  static String each(
      List<String> columns, String before, int first, String after, String separator) {
    return IntStream.range(0, columns.size())
        .mapToObj(i -> columns.get(i) + before + (first + i) + after)
        .collect(Collectors.joining(separator));
  }

  Sql sql(String text) {
    if (keys.size() == 1) {
      return new Sql(text, types, keys.getFirst());
    }
    return withArrays(text);
  }

  Sql withArrays(String text) {
    List<@Nullable Object> arrays = new ArrayList<>();
    for (int i = 0; i < types.size(); i++) {
      int column = i;
      arrays.add(keys.stream().map(key -> key.get(column)).toList());
    }
    return new Sql(text, types.stream().map(SqlType::asArray).toList(), arrays);
  }
}
