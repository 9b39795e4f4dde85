package turntable.proxy.ddl.option;

import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.Editor;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredObject.IndexKind;
import turntable.sql.schema.StoredObject.Rel;
import turntable.sql.syntax.SchemaChange.SetReplicaIdentity;

/** REPLICA IDENTITY changes nothing here, but it goes into dumps. It is a mark on its table. */
public final class ReplicaIdentities {
  private static final String MARK = "replica identity ";

  private ReplicaIdentities() {}

  /** As in {@code pg_class.relreplident}. */
  public static char kindOf(Rel table) {
    return table.options().stream()
        .filter(option -> option.startsWith(MARK))
        .map(option -> option.charAt(MARK.length()))
        .findFirst()
        .orElse('d');
  }

  public static boolean usesIndex(Rel table, long indexId) {
    return table.options().contains(MARK + 'i' + indexId);
  }

  public static void set(Item table, SetReplicaIdentity set, Editor editor) {
    String mark =
        MARK + set.kind() + (set.kind() == 'i' ? fitIndex(table, set.index(), editor).id() : "");
    Stream<String> others = table.rel().options().stream().filter(each -> !each.startsWith(MARK));
    editor.replace(table, table.rel().withOptions(Stream.concat(others, Stream.of(mark)).toList()));
  }

  private static Item fitIndex(Item table, String name, Editor editor) {
    Item item =
        editor
            .entries()
            .byName(new Entry.Name(Entry.Space.RELATION, table.entry().name().parent(), name));
    if (item == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "index \"%s\" for table \"%s\" does not exist".formatted(name, table.name()));
    }
    if (!(item.object() instanceof StoredObject.Index index) || index.tableId() != table.id()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s\" is not an index for table \"%s\"".formatted(name, table.name()));
    }
    if (index.kind() == IndexKind.PLAIN) {
      throw unfit(SqlState.WRONG_OBJECT_TYPE, name, "it is not unique");
    }
    if (index.shape().computes()) {
      throw unfit(SqlState.FEATURE_NOT_SUPPORTED, name, "it is partial or has an expression");
    }
    if (Editor.columns(table).stream()
        .anyMatch(column -> index.columnIds().contains(column.id()) && !column.notNull())) {
      throw unfit(SqlState.WRONG_OBJECT_TYPE, name, "one of its columns is nullable");
    }
    return item;
  }

  private static SqlException unfit(SqlState state, String index, String why) {
    return new SqlException(
        state, "index \"" + index + "\" cannot be used as replica identity because " + why);
  }
}
