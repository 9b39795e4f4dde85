package turntable.control.subscription;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The changes of columns and labels on the source that are known to leave the rows here right. None
 * of them is sent.
 */
record ColumnChanges(Progress.Copy copy, Published published, Table theirs, Table ours) {
  static ColumnChanges of(Sql source, Sql target, Progress progress, Published published)
      throws SQLException {
    Table theirs = Table.find(source, published.id());
    if (theirs == null) {
      throw new StartOver("a table was dropped on the source");
    }
    return new ColumnChanges(
        requireNonNull(progress.copyOf(published.id())),
        published,
        theirs,
        Table.read(target, published.name()));
  }

  /**
   * Whether the rows here have in each new column what the source gave to its old rows. It must be
   * asked before any change with such a column is applied.
   */
  boolean newColumnsAgree(Sql source, Sql target, long horizon) throws SQLException {
    FirstValues first = new FirstValues(source, theirs, copy);
    boolean agree = true;
    for (Table.Column column : theirs.columns().values()) {
      if (column.number() > copy.outline().columns()
          && column.number() <= published.outline().columns()
          && !column.generated()) {
        ours.requireLike(column);
        for (String value : first.candidates(column.name(), horizon)) {
          agree = agree && hasOnly(target, column, value);
        }
      }
    }
    return agree;
  }

  private boolean hasOnly(Sql target, Table.Column column, @Nullable String value)
      throws SQLException {
    String others =
        "SELECT 1 FROM %s WHERE %s::text".formatted(ours.name(), Sql.quote(column.name()));
    return (value == null
            ? target.texts(others + " IS NOT NULL LIMIT 1")
            : target.texts(
                others + " IS DISTINCT FROM ?::text::" + column.type() + "::text LIMIT 1", value))
        .isEmpty();
  }

  /** A new name is harmless if nothing had it before, and the old one has gone from both sides. */
  boolean renamesAreHarmless() {
    return columnsKeepTheirMeaning() && labelsKeepTheirMeaning();
  }

  private boolean columnsKeepTheirMeaning() {
    Set<String> inUse = digests(ours.columns().keySet().stream());
    for (Table.Column column : theirs.columns().values()) {
      String former = Published.digestIn(copy.stamp(), column.number());
      if (former != null
          && !former.equals(Published.digest(column.name()))
          && (inUse.contains(former) || Published.numberIn(copy.stamp(), column.name()) != 0)) {
        return false;
      }
    }
    return true;
  }

  private boolean labelsKeepTheirMeaning() {
    Map<String, String> before = copy.outline().labels();
    Map<String, String> now = published.outline().labels();
    Set<String> onlyHere =
        digests(theirs.columns().values().stream().flatMap(this::labelsOnlyHere));
    for (String key : copy.outline().relabelledBy(published.outline())) {
      String former = requireNonNull(before.get(key));
      if (onlyHere.contains(former)
          || ofSameType(key, now).contains(former)
          || ofSameType(key, before).contains(now.get(key))) {
        return false;
      }
    }
    return true;
  }

  private Stream<String> labelsOnlyHere(Table.Column theirColumn) {
    Table.Column own = ours.columns().get(theirColumn.name());
    List<String> labels = own == null ? List.of() : own.values().labels();
    return labels.stream().filter(label -> !theirColumn.values().labels().contains(label));
  }

  private static Collection<String> ofSameType(String key, Map<String, String> labels) {
    String type = key.substring(0, key.indexOf('.') + 1);
    return labels.keySet().stream().filter(each -> each.startsWith(type)).map(labels::get).toList();
  }

  private static Set<String> digests(Stream<String> names) {
    return names.map(Published::digest).collect(toSet());
  }
}
