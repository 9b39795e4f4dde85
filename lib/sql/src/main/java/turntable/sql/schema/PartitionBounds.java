package turntable.sql.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a table's rows are shared out among its partitions. The table itself is the first member. */
public record PartitionBounds(List<Member> members) {
  /** The table has no {@code bound}, and a partition that is not divided has no {@code key}. */
  public record Member(long id, @Nullable Partition bound, Partition.@Nullable Key key) {}

  /** Whether two rows of the table are in the same partition, at every level. */
  public boolean together(
      @Nullable Object[] one, @Nullable Object[] other, Definition.Table table) {
    return leafOf(members.getFirst(), one, table) == leafOf(members.getFirst(), other, table);
  }

  private long leafOf(Member member, @Nullable Object[] row, Definition.Table table) {
    if (member.key() == null) {
      return member.id();
    }
    List<Definition.TableColumn> key =
        member.key().columnIds().stream().map(table::column).toList();
    List<Partition.Datum> values =
        key.stream()
            .map(column -> Partition.Datum.of(row[table.columns().indexOf(column)], column.type()))
            .toList();
    Member found = null;
    for (Member child : members) {
      Partition bound = child.bound();
      if (bound != null
          && bound.parentId() == member.id()
          && (bound.isDefault() ? found == null : bound.has(values, key))) {
        found = child;
      }
    }
    return found == null ? member.id() : leafOf(found, row, table);
  }
}
