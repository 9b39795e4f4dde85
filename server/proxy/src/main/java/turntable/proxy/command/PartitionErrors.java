package turntable.proxy.command;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.engineapi.Offender;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.session.Session;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;

/** Makes a violation name the row's partition and that one's key, as PostgreSQL's does. */
final class PartitionErrors {
  private PartitionErrors() {}

  static SqlException reworded(SqlException violation, Session session) {
    List<@Nullable Object> values = Offender.of(violation);
    if (values == null) {
      return violation;
    }
    SqlException error = Offender.remove(violation);
    Entries entries = session.transaction().entries();
    Item table = Errors.tableOf(error, session);
    if (table == null || table.kind() != Entry.Kind.TABLE) {
      return error;
    }
    PartitionTree tree = new PartitionTree(entries, table);
    String key = error.state() == SqlState.UNIQUE_VIOLATION ? error.fields().get('n') : null;
    List<Integer> given = columnsGiven(key, table.table());
    // The table may have changed since.
    Item leaf = given.size() == values.size() ? tree.leafFor(given, values) : table;
    Map<Character, String> fields = new HashMap<>(error.fields());
    fields.put('s', entries.schemaName(leaf));
    fields.put('t', leaf.name());
    if (key == null) {
      return new SqlException(
          error.state(),
          error
              .getMessage()
              .replace("relation \"" + table.name() + '"', "relation \"" + leaf.name() + '"'),
          fields);
    }
    String own =
        tree.indexes(table).stream()
            .filter(index -> index.name().equals(key))
            .findFirst()
            .flatMap(index -> tree.twin(index, leaf).or(() -> tree.alike(index, leaf).findFirst()))
            .map(Item::name)
            .orElse(key);
    fields.put('n', own);
    return new SqlException(
        error.state(), error.getMessage().replace('"' + key + '"', '"' + own + '"'), fields);
  }

  /** A unique key has all the columns that decide the partition. */
  private static List<Integer> columnsGiven(@Nullable String key, Definition.Table table) {
    return key == null
        ? table.columns().stream().map(Definition.TableColumn::id).toList()
        : Stream.concat(Stream.ofNullable(table.primaryKey()), table.uniqueKeys().stream())
            .filter(each -> each.name().equals(key))
            .flatMap(each -> each.index().parts().stream())
            .map(Definition.IndexPart::columnId)
            .toList();
  }
}
