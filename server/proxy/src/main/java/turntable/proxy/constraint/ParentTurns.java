package turntable.proxy.constraint;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.metadata.Link;
import turntable.metadata.PartitionTree;
import turntable.proxy.transaction.KeyChange;
import turntable.proxy.transaction.TriggerEvent;

/**
 * Tells which of a write's parent rows has set off a trigger of a child, by its place among them.
 */
final class ParentTurns {
  /** The children of one foreign key, and the turn of each of its values. */
  private record Children(List<Integer> places, Map<ByteBuffer, Integer> turns) {}

  /** By the object id of each table or partition that holds them. */
  private final Map<Long, List<Children>> children = new HashMap<>();

  private int last;

  ParentTurns(Entries entries, List<KeyChange> changes) {
    for (KeyChange change : changes) {
      Link.End child = Link.of(requireNonNull(entries.byId(change.keyId())), entries).child();
      List<Integer> places =
          child.columns().stream().map(child.table().table().columns()::indexOf).toList();
      Children own = new Children(places, new HashMap<>());
      for (List<@Nullable Object> row : change.rows()) {
        own.turns()
            .putIfAbsent(KeysByRow.bytesOf(row.subList(0, places.size())), own.turns().size());
      }
      last = Math.max(last, own.turns().size() - 1);
      Stream.concat(
              Stream.of(child.table()),
              new PartitionTree(entries, child.table()).partitions().stream())
          .forEach(each -> children.computeIfAbsent(each.oid(), _ -> new ArrayList<>()).add(own));
    }
  }

  /** A trigger for the whole statement goes with the last parent. */
  int of(TriggerEvent event) {
    @Nullable Object[] row = event.oldRow();
    if (row == null) {
      return last;
    }
    int turn = last;
    for (Children each : children.getOrDefault(event.relationOid(), List.of())) {
      List<@Nullable Object> key = new ArrayList<>();
      each.places().forEach(place -> key.add(row[place]));
      turn = Math.min(turn, each.turns().getOrDefault(KeysByRow.bytesOf(key), last));
    }
    return turn;
  }
}
