package turntable.control.subscription;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlState;

/**
 * Where the fields of the source's changes go here. A change may be older than the source's present
 * definition, and it is that one which the table here must agree with.
 *
 * @param root the table here that it is a partition of, at the top, or else its own name
 * @param columns by the field's number, without those that both sides have dropped
 * @param later what an inserted row gets in the columns that the source has added since
 * @param key the fields that find a row. Empty if it takes all of them, and rows may repeat.
 * @param wholeRows whether an old row comes with all its fields
 * @param keyIsPartial whether the source's key has a generated column, which it does not send
 * @param misnamed whether the source has since given a field's name to another of its columns
 */
record Layout(
    Table table,
    String root,
    Map<Integer, Table.Column> columns,
    Map<String, @Nullable String> later,
    List<Integer> key,
    boolean wholeRows,
    boolean keyIsPartial,
    boolean misnamed) {
  static Layout of(Source source, Output.Relation relation, Sql target, Progress.Copy copy)
      throws SQLException {
    String name = copy.name();
    Table ours = Table.read(target, name);
    Table theirs = Table.find(source.sql(), relation.id());
    Map<Integer, Table.Column> columns = new TreeMap<>();
    List<String> sent = relation.fields().stream().map(Output.Field::name).toList();
    List<@Nullable String> names =
        theirs != null && isOlder(sent, theirs, ours)
            ? new FormerColumns(copy.stamp(), theirs).presentNames(sent)
            : new ArrayList<>(sent);
    for (int i = 0; i < relation.fields().size(); i++) {
      Output.Field field = relation.fields().get(i);
      String present = names.get(i);
      if (present != null) {
        columns.put(i, ours.column(present));
        requireFit(field, theirs == null ? null : theirs.columns().get(present), ours, present);
      }
    }
    List<String> primary = relation.wholeRows() ? ours.primaryKey(target) : List.of();
    List<Integer> key =
        columns.entrySet().stream()
            .filter(each ->
                relation.wholeRows()
                    ? primary.contains(each.getValue().name())
                    : relation.fields().get(each.getKey()).identifies())
            .map(Map.Entry::getKey)
            .toList();
    return new Layout(
        ours,
        ours.partition() ? Partitions.read(target).rootOf(name) : name,
        columns,
        theirs == null
            ? Map.of()
            : new FirstValues(source.sql(), theirs, copy).of(lacking(names, theirs, ours)),
        key.size() < primary.size() ? List.of() : key,
        relation.wholeRows(),
        !relation.wholeRows()
            && (key.size() < relation.fields().stream().filter(Output.Field::identifies).count()
                || source.hasGeneratedKey(relation.id())),
        theirs != null && !areInOrder(columns.values(), theirs));
  }

  private static List<String> lacking(List<@Nullable String> names, Table theirs, Table ours) {
    List<String> own = ours.storedColumns();
    return theirs.storedColumns().stream()
        .filter(name -> !names.contains(name) && own.contains(name))
        .toList();
  }

  private static boolean areInOrder(Collection<Table.Column> columns, Table theirs) {
    List<String> names = columns.stream().map(Table.Column::name).toList();
    return names.stream()
        .filter(theirs.columns()::containsKey)
        .toList()
        .equals(theirs.columns().keySet().stream().filter(names::contains).toList());
  }

  /** Whether a column was renamed or dropped after the change, there and here. */
  private static boolean isOlder(List<String> sent, Table theirs, Table ours) {
    return Collections.indexOfSubList(theirs.storedColumns(), sent) != 0
        && (theirs.storedColumns().equals(ours.storedColumns())
            || !ours.columns().keySet().containsAll(sent));
  }

  private static void requireFit(
      Output.Field field, Table.@Nullable Column present, Table ours, String name)
      throws SQLException {
    Table.Column own = ours.column(name);
    if (field.typeId() < Source.FIRST_USER_ID
        && field.typeId() == own.typeId()
        && field.modifier() == own.modifier()) {
      return;
    }
    if (present != null) {
      ours.requireLike(present);
    } else if (Math.min(field.typeId(), own.typeId()) < Source.FIRST_USER_ID) {
      throw Sql.refusal(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" of %s has another type on the source than %s",
          name,
          ours.name(),
          own.type());
    }
  }

  boolean isPartition() {
    return !root.equals(table.name());
  }

  /** Whether a row here has values that the source knows nothing of. */
  boolean hasOwnColumns() {
    return !columns.values().stream()
        .map(Table.Column::name)
        .toList()
        .containsAll(table.storedColumns());
  }
}
