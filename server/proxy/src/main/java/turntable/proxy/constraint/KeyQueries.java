package turntable.proxy.constraint;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Link;
import turntable.proxy.constraint.KeyList.Sql;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.type.SqlType;

/**
 * The statements that enforce one foreign key for some of its values. They call the child table
 * {@code c} and the parent {@code p}.
 */
record KeyQueries(Link link, KeyList keys) {

  /** One row for each parent that exists. Only a single one is waited for. */
  Sql lockParents() {
    return keys.sql(
        "SELECT 1 FROM "
            + link.parent().sqlName()
            + " p WHERE "
            + matches(link.parent(), "p.")
            + " FOR KEY SHARE"
            + (keys.keys().size() > 1 ? " NOWAIT" : ""));
  }

  /**
   * A row if any child has one of the keys. With {@code orphans}, its parent must also be missing.
   * With {@code lock}, it waits for whoever is deleting that child.
   */
  Sql findChild(boolean orphans, boolean lock) {
    String parent =
        "SELECT 1 FROM "
            + link.parent().sqlName()
            + " p WHERE "
            + matches(link.parent(), "p.")
            + " AND "
            + link.join();
    return keys.sql(
        "SELECT 1 FROM "
            + link.child().sqlName()
            + " c WHERE "
            + matches(link.child(), "c.")
            + (orphans ? " AND NOT EXISTS (" + parent + ")" : "")
            + " LIMIT 1"
            + (lock ? " FOR KEY SHARE OF c" : ""));
  }

  /** A row if any child that meets a condition has one of the keys. A lone key may have NULLs. */
  Sql findChildWhere(String condition) {
    return keys.sql(
        "SELECT 1 FROM "
            + link.child().sqlName()
            + " c WHERE "
            + condition
            + " AND "
            + (keys.keys().getFirst().stream().anyMatch(Objects::isNull)
                ? KeyList.each(link.child().quoted("c."), " IS NOT DISTINCT FROM $", 1, "", " AND ")
                : matches(link.child(), "c."))
            + " LIMIT 1");
  }

  /**
   * A row if any child has one of these keys and one of {@code other}'s, which has a lower number.
   * Each list of numbers has one for each key.
   */
  Sql findOvertaken(
      List<@Nullable Object> numbers, KeyQueries other, List<@Nullable Object> otherNumbers) {
    List<SqlType> types = new ArrayList<>();
    List<@Nullable Object> values = new ArrayList<>();
    String own = joinNumbered("a", numbers, types, values);
    String others = other.joinNumbered("b", otherNumbers, types, values);
    // With inner joins and the comparison in WHERE, the two lists would be joined first.
    return new Sql(
        "SELECT 1 FROM "
            + link.child().sqlName()
            + " c"
            + own
            + " LEFT"
            + others
            + " HAVING pg_catalog.bool_or(b.n < a.n)",
        types,
        values);
  }

  /** Joins the children to their keys' numbers, and adds the parameters for that. */
  private String joinNumbered(
      String alias,
      List<@Nullable Object> numbers,
      List<SqlType> types,
      List<@Nullable Object> values) {
    int first = types.size() + 1;
    Sql arrays = keys.withArrays("");
    types.addAll(arrays.types());
    types.add(SqlType.INT8.asArray());
    values.addAll(arrays.values());
    values.add(numbers);
    List<String> columns = link.child().quoted("c.");
    return " JOIN pg_catalog.unnest(%s) %s (%s, n) ON %s AND %s"
        .formatted(
            KeyList.each(Collections.nCopies(columns.size() + 1, ""), "$", first, "", ", "),
            alias,
            KeyList.each(Collections.nCopies(columns.size(), ""), "k", 1, "", ", "),
            KeyList.each(columns, " = " + alias + ".k", 1, "", " AND "),
            KeyList.each(columns, " = ANY ($", first, ")", " AND "));
  }

  Sql deleteChildren() {
    return keys.sql(
        "DELETE FROM " + link.child().sqlName() + " c WHERE " + matches(link.child(), "c."));
  }

  /** {@code value} is NULL or DEFAULT. */
  Sql resetChildren(List<TableColumn> columns, String value) {
    return keys.sql(
        update(
            columns.stream()
                .map(column -> Identifiers.quote(column.name()) + " = " + value)
                .distinct()
                .collect(Collectors.joining(", "))));
  }

  /** Gives the children of the one key another. */
  Sql moveChildren(List<@Nullable Object> to) {
    List<SqlType> types = keys.types();
    List<@Nullable Object> values = new ArrayList<>(keys.keys().getFirst());
    values.addAll(to);
    return new Sql(
        update(KeyList.each(link.child().quoted(""), " = $", types.size() + 1, "", ", ")),
        Collections.nCopies(2, types).stream().flatMap(List::stream).toList(),
        values);
  }

  private String update(String assignments) {
    return "UPDATE "
        + link.child().sqlName()
        + " c SET "
        + assignments
        + " WHERE "
        + matches(link.child(), "c.");
  }

  private String matches(Link.End end, String alias) {
    return keys.matches(end.quoted(alias));
  }
}
