package turntable.adoption;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.lake.LakeColumn;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.schema.ObjectIds;
import turntable.table.format.ForeignTable;

/**
 * A source's columns as a table's. A column keeps its id and its place for life, as in PostgreSQL,
 * and a new one comes last.
 *
 * @param ids the definition's, in the order of the source's columns
 */
record SourceColumns(Definition.Table definition, List<Integer> ids) {
  /** PostgreSQL's limit, which counts the dropped columns too. */
  private static final int MAX_COLUMN_ID = 1_600;

  /** {@code earlier} is null for a new table. */
  static SourceColumns of(List<LakeColumn> source, @Nullable ForeignTable earlier) {
    Map<Integer, Integer> known = new HashMap<>();
    int next = 1;
    if (earlier != null) {
      earlier.columns().forEach(column -> known.put(column.sourceId(), column.id()));
      next = earlier.nextColumnId();
    }
    List<Integer> ids = new ArrayList<>();
    List<Definition.TableColumn> columns = new ArrayList<>();
    for (LakeColumn column : source) {
      if (Definition.SYSTEM_COLUMNS.contains(column.name())) {
        throw SqlException.unsupported(
            "the column \"" + column.name() + "\", which has the name of a system column,");
      }
      Integer id = known.get(column.id());
      ids.add(id == null ? next++ : id);
      columns.add(
          new Definition.TableColumn(
              ids.getLast(),
              column.name(),
              column.type(),
              column.required(),
              null,
              Definition.Identity.NONE,
              null));
    }
    if (next - 1 > MAX_COLUMN_ID) {
      throw SqlException.unsupported("a table that has had over " + MAX_COLUMN_ID + " columns");
    }
    columns.sort(Comparator.comparingInt(Definition.TableColumn::id));
    return new SourceColumns(new Definition.Table(columns, null, List.of(), List.of(), next), ids);
  }

  /** Refuses to drop or retype a column that a view or a function here may rest on. */
  void requireNoneNeeded(Item table, Entries entries) {
    for (Definition.TableColumn old : table.table().columns()) {
      if (definition.columns().stream()
          .noneMatch(now -> now.id() == old.id() && now.type().equals(old.type()))) {
        Stream.concat(entries.dependents(table.id()), entries.naming(ObjectIds.rowType(table.id())))
            .filter(user -> needs(user, table, old))
            .findFirst()
            .ifPresent(user -> {
              throw new SqlException(
                  SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                  "the source has dropped or retyped the column \"%s\", which the %s %s needs; drop that to go on"
                      .formatted(old.name(), user.noun(), user.name()));
            });
      }
    }
  }

  private static boolean needs(Item user, Item table, Definition.TableColumn column) {
    Definition.View view = user.view();
    return view == null
        || view.dependencies().stream()
            .filter(read -> read.id() == table.id())
            .flatMap(read -> Stream.ofNullable(read.needs()))
            .findFirst()
            .map(needs -> needs.columnIds().contains(column.id()))
            .orElse(true);
  }
}
