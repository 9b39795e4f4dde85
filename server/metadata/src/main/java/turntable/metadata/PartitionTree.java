package turntable.metadata;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Partition;
import turntable.sql.schema.PartitionBounds;
import turntable.sql.schema.StoredObject;
import turntable.sql.show.Definitions;
import turntable.sql.syntax.Expression;

/** The partitions of one table, at all levels. */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
public record PartitionTree(Entries entries, Item table) {
  /** {@code member} is a partitioned table or a partition. */
  public static PartitionTree of(Item member, Entries entries) {
    return new PartitionTree(
        entries,
        requireNonNull(
            entries.byId(
                member.partition() == null
                    ? member.id()
                    : requireNonNull(member.view()).dependencies().getFirst().id())));
  }

  /** Each after its parent. */
  public List<Item> partitions() {
    return entries
        .dependents(table.id())
        .filter(item -> item.partition() != null)
        .sorted(Comparator.comparingLong(item -> ancestors(item).count()))
        .toList();
  }

  /** The table, and then its partitions. */
  public Stream<Item> members() {
    return Stream.concat(Stream.of(table), partitions().stream());
  }

  /** A member, and then all below it. */
  public Stream<Item> from(Item member) {
    return member.partitioning() == null
        ? Stream.of(member)
        : members().filter(each -> ancestors(each).anyMatch(above -> above.id() == member.id()));
  }

  /** The members that have a column in their partition keys. */
  public Stream<Item> dividedBy(int columnId) {
    return members()
        .filter(member ->
            member.partitioning() instanceof Partition.Key key
                && key.columnIds().contains(columnId));
  }

  public PartitionBounds allBounds() {
    return new PartitionBounds(
        members()
            .map(each ->
                new PartitionBounds.Member(each.id(), each.partition(), each.partitioning()))
            .toList());
  }

  public List<Item> children(Item parent) {
    return entries
        .dependents(table.id())
        .filter(
            item -> item.partition() instanceof Partition bound && bound.parentId() == parent.id())
        .toList();
  }

  /** As PostgreSQL goes through them: by their least values, then NULL's, then the default. */
  public List<Item> childrenByBound(Item parent) {
    List<Definition.TableColumn> key = key(parent);
    Function<Item, List<Partition.Datum>> least =
        child -> {
          Partition bound = requireNonNull(child.partition());
          return bound.to().isEmpty()
              ? bound.from().stream()
                  .min((one, other) -> one.compare(other, key.getFirst().type()))
                  .stream()
                  .toList()
              : bound.from();
        };
    return children(parent).stream()
        .sorted(
            Comparator.comparing(
                least,
                (one, other) ->
                    one.isEmpty() || other.isEmpty()
                        ? Boolean.compare(one.isEmpty(), other.isEmpty())
                        : Partition.compare(one, other, key)))
        .toList();
  }

  /**
   * The first undivided member at or under this one that has a row of some kind. {@code anyRow} is
   * asked whether one meets a condition.
   */
  public Item leafWith(Item member, Predicate<String> anyRow) {
    List<Item> rest = member.partitioning() == null ? List.of() : childrenByBound(member);
    while (rest.size() > 1) {
      List<Item> first = rest.subList(0, rest.size() / 2);
      rest =
          anyRow.test(sql(Partition.any(first.stream().map(this::condition))))
              ? first
              : rest.subList(first.size(), rest.size());
    }
    return rest.isEmpty() ? member : leafWith(rest.getFirst(), anyRow);
  }

  /** The undivided member for a row that has these values in all its partitioning columns. */
  public Item leafFor(List<Integer> columnIds, List<@Nullable Object> values) {
    return requireNonNull(entries.byId(router(columnIds).applyAsLong(values)));
  }

  /** As {@link #leafFor}, for the ids of many rows' members. For one thread. */
  public ToLongFunction<List<@Nullable Object>> router(List<Integer> columnIds) {
    ToLongFunction<@Nullable Object[]> router = allBounds().router(table.table());
    List<Integer> places =
        table.table().columns().stream().map(column -> columnIds.indexOf(column.id())).toList();
    return values ->
        router.applyAsLong(
            places.stream()
                .<@Nullable Object>map(place -> place < 0 ? null : values.get(place))
                .toArray());
  }

  public Item parent(Item partition) {
    return requireNonNull(entries.byId(requireNonNull(partition.partition()).parentId()));
  }

  /** From the member itself up. */
  public Stream<Item> ancestors(Item member) {
    return member.partition() == null
        ? Stream.of(member)
        : Stream.concat(Stream.of(member), ancestors(parent(member)));
  }

  public List<Definition.TableColumn> key(Item divided) {
    return requireNonNull(divided.partitioning()).columnIds().stream()
        .map(table.table()::column)
        .toList();
  }

  /** What the table's rows have that belong to a member. */
  public Expression condition(Item member) {
    return member.partition() == null
        ? Partition.truth(true)
        : condition(parent(member), member.partition());
  }

  /** A condition on the table's rows, for a generated statement. */
  public String sql(Expression condition) {
    return Definitions.sql(
        condition, entries.asRelation(table), Namespace.ofTypes(table.table().columns()));
  }

  public Expression condition(Item parent, Partition bound) {
    Expression own = bound.condition(key(parent), bound.isDefault() ? bounds(parent) : List.of());
    return parent.partition() == null ? own : Partition.all(Stream.of(condition(parent), own));
  }

  private List<Partition> bounds(Item parent) {
    return children(parent).stream().map(child -> requireNonNull(child.partition())).toList();
  }

  /** What the rows of a member have that some undivided partition takes. */
  public Expression taken(Item member) {
    if (member.partitioning() == null) {
      return Partition.truth(true);
    }
    List<Item> children = children(member);
    if (children.stream().allMatch(child -> child.partitioning() == null)
        && bounds(member).stream().anyMatch(Partition::isDefault)) {
      return Partition.truth(true);
    }
    List<Partition> bounds = bounds(member);
    return Partition.any(
        children.stream()
            .map(child ->
                Partition.all(
                    Stream.of(
                        requireNonNull(child.partition()).condition(key(member), bounds),
                        taken(child)))));
  }

  public List<Item> indexes(Item member) {
    return entries.dependents(member.id()).filter(item -> item.kind() == Entry.Kind.INDEX).toList();
  }

  public List<Item> statedIndexes(Item member) {
    return indexes(member).stream().filter(index -> !index.isStandIn()).toList();
  }

  /** The index of a member that this one is attached under, or that is attached under this one. */
  public Optional<Item> twin(Item index, Item member) {
    return lineage(index)
        .filter(each -> stored(each).tableId() == member.id())
        .findFirst()
        .or(() ->
            indexes(member).stream()
                .filter(each -> lineage(each).anyMatch(above -> above.id() == index.id()))
                .findFirst());
  }

  /** From an index up. */
  public Stream<Item> lineage(Item index) {
    return Stream.concat(Stream.of(index), attachedTo(index).stream().flatMap(this::lineage));
  }

  /** Older indexes have no record of it, and those of one definition pair off in order of age. */
  public Optional<Item> attachedTo(Item index) {
    if (stored(index).standing() instanceof StoredObject.Standing standing) {
      return Optional.ofNullable(entries.byId(standing.parentId()));
    }
    Item own = requireNonNull(entries.byId(stored(index).tableId()));
    return own.partition() == null
        ? Optional.empty()
        : ofSameKind(index, parent(own))
            // One that was made later with ONLY has attached nothing by itself.
            .filter(above -> above.id() < index.id() || stored(above).standing() == null)
            .skip(ofSameKind(index, own).filter(each -> each.id() < index.id()).count())
            .findFirst();
  }

  private Stream<Item> ofSameKind(Item index, Item member) {
    return alike(index, member).filter(each -> stored(each).kind() == stored(index).kind());
  }

  private static StoredObject.Index stored(Item index) {
    return (StoredObject.Index) index.object();
  }

  /** The indexes of a member that have the same definition as this one. */
  public Stream<Item> alike(Item index, Item member) {
    StoredObject.Index wanted = (StoredObject.Index) index.object();
    return indexes(member).stream()
        .filter(item -> item.object() instanceof StoredObject.Index each && each.isLike(wanted));
  }
}
