package turntable.proxy.ddl.table;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Link;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.edit.GeneratedNames;
import turntable.sql.schema.Definition;

/**
 * The copies of a foreign key that PostgreSQL has for the partitions of its two tables. One key
 * holds for all rows here, so they are only names, and follow from the partitions.
 */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
public record KeyCopies(Entries entries) {
  /** It is the copy for {@code partition}, which is either its child or its parent. */
  public record Copy(Item key, Item partition, String name, Item child, Item parent) {
    public boolean ofParent() {
      return partition.id() == parent.id();
    }
  }

  /** Those that a table or a partition has among its constraints. */
  public List<Copy> of(Item member) {
    if (member.partition() == null) {
      return toPartitions(member);
    }
    return entries
        .foreignKeysFrom(PartitionTree.of(member, entries).table().id())
        .filter(key -> key.foreignKey().partitionId() == null)
        .map(key ->
            new Copy(key, member, key.name(), member, Link.of(key, entries).parent().table()))
        .toList();
  }

  /** Named in the order in which PostgreSQL would have made them. */
  private List<Copy> toPartitions(Item table) {
    List<Item> keys = entries.foreignKeysFrom(table.id()).toList();
    List<Copy> unnamed = new ArrayList<>();
    for (Item key : keys) {
      Item parent = Link.of(key, entries).parent().table();
      below(parent).forEach(each -> unnamed.add(new Copy(key, each, "", table, each)));
    }
    unnamed.sort(Comparator.comparingLong(KeyCopies::madeAt));
    Set<String> names = new HashSet<>();
    List<Copy> copies = new ArrayList<>();
    for (Copy copy : unnamed) {
      String name =
          GeneratedNames.choose(
              table.name(),
              Link.of(copy.key(), entries).child().columns().stream()
                  .map(Definition.TableColumn::name)
                  .toList(),
              "fkey",
              taken ->
                  names.contains(taken) || keys.stream().anyMatch(key -> key.name().equals(taken)));
      names.add(name);
      copies.add(new Copy(copy.key(), copy.partition(), name, table, copy.parent()));
    }
    return copies;
  }

  private static long madeAt(Copy copy) {
    return Math.max(copy.key().id(), copy.partition().id());
  }

  /** The partitions under a member, at all levels. */
  public Stream<Item> below(Item member) {
    return member.partitioning() == null
        ? Stream.empty()
        : PartitionTree.of(member, entries).childrenByBound(member).stream()
            .flatMap(child -> Stream.concat(Stream.of(child), below(child)));
  }

  /** The name under which a key refers to its parent table, or to a partition of that. */
  public String nameTowards(Item parent, Link link) {
    return toPartitions(link.child().table()).stream()
        .filter(copy -> copy.key().id() == link.item().id() && copy.parent().id() == parent.id())
        .map(Copy::name)
        .findFirst()
        .orElse(link.item().name());
  }
}
