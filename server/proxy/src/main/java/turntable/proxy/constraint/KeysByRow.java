package turntable.proxy.constraint;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Values;
import turntable.metadata.Link;
import turntable.proxy.transaction.KeyChange;
import turntable.proxy.trigger.WriteTriggers;
import turntable.sql.schema.Definition;

/** Shares out the keys that one write gave its children, each to the first row that has it. */
final class KeysByRow {
  private record Left(
      KeyChange change, List<Integer> places, Map<ByteBuffer, List<@Nullable Object>> keys) {}

  private final List<Left> left = new ArrayList<>();

  void add(KeyChange change, Link.End child) {
    Map<ByteBuffer, List<@Nullable Object>> keys = new LinkedHashMap<>();
    for (List<Object> row : change.rows()) {
      List<@Nullable Object> key = new ArrayList<>(row);
      keys.put(bytesOf(key), key);
    }
    List<Definition.TableColumn> columns = child.table().table().columns();
    left.add(new Left(change, child.columns().stream().map(columns::indexOf).toList(), keys));
  }

  /** Takes the keys of a row that no earlier one had. */
  List<KeyChange> takeOf(WriteTriggers.Change written) {
    List<KeyChange> own = new ArrayList<>();
    for (Left each : written.newRow() == null ? List.<Left>of() : left) {
      List<@Nullable Object> key = new ArrayList<>();
      each.places().forEach(place -> key.add(written.row()[place]));
      if (each.keys().remove(bytesOf(key)) != null) {
        own.add(each.change().with(List.of(key)));
      }
    }
    return own;
  }

  /** Those of rows without triggers, as in another partition. */
  List<KeyChange> rest() {
    return left.stream()
        .filter(each -> !each.keys().isEmpty())
        .map(each -> each.change().with(List.copyOf(each.keys().values())))
        .toList();
  }

  static ByteBuffer bytesOf(List<@Nullable Object> key) {
    return ByteBuffer.wrap(Values.encode(key));
  }
}
