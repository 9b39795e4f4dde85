package turntable.system.cases;

import java.util.List;
import java.util.function.Supplier;

/** Makes up writes, to tables, partitions and views, whose outcome no order of rows decides. */
record RandomWrites(Choices pick) {
  String next() {
    List<Supplier<String>> kinds = kinds();
    return kinds.get(pick.below(kinds.size())).get();
  }

  private List<Supplier<String>> kinds() {
    return List.of(
        () -> "INSERT INTO %s (id) VALUES (%s)".formatted(target(), pick.literal()),
        () ->
            on(
                "INSERT INTO %s (id, %s) VALUES ("
                    + pick.literal()
                    + ", %s)"
                    + pick.one("", " ON CONFLICT DO NOTHING")),
        () ->
            on(
                "INSERT INTO %s (id) VALUES ("
                    + pick.literal()
                    + ") ON CONFLICT (id) DO UPDATE SET %s = %s"),
        this::load,
        this::load,
        () -> on("UPDATE %s SET %s = %s WHERE " + condition()),
        () -> on("UPDATE %s SET %s = %s WHERE " + condition()),
        () ->
            "UPDATE %s SET id = %s WHERE id = %s"
                .formatted(target(), pick.one("id + 1", "id + 60", "1"), pick.literal()),
        () -> "DELETE FROM %s WHERE %s".formatted(target(), condition()),
        () -> on("DELETE FROM %s WHERE %s = %s"),
        () ->
            on(
                "MERGE INTO %s USING (VALUES ("
                    + pick.below(4)
                    + "), (70)) s (n) ON id = n WHEN MATCHED AND n = 1 THEN DELETE"
                    + " WHEN MATCHED THEN UPDATE SET %s = %s WHEN NOT MATCHED AND n = 70 THEN INSERT (id) VALUES (n)"));
  }

  /** Enough rows for an index to be worth reading. */
  private String load() {
    int first = pick.one("1", "4", "4").equals("1") ? 1 : 4 + 150 * pick.below(3);
    return "INSERT INTO %s (id) SELECT generate_series(%d, %d)"
        .formatted(target(), first, first + 149);
  }

  private String condition() {
    return pick.one("id = " + pick.literal(), "id < 4", "mod(id, 50) = " + pick.below(4));
  }

  private String target() {
    return pick.relation(
        "rpv", "c.oid IN (SELECT attrelid FROM pg_attribute WHERE attname = 'id')");
  }

  private String on(String statement) {
    String target = target();
    return statement.formatted(
        target,
        pick.columnOf(target, statement.startsWith("DELETE") ? Choices.COMPARABLE : "true"),
        pick.one(pick.literal(), pick.literal(), "NULL"));
  }
}
