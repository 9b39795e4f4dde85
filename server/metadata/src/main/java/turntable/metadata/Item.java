package turntable.metadata;

import static java.util.Objects.requireNonNull;

import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.catalog.api.Room;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.ObjectIds;
import turntable.sql.schema.Partition;
import turntable.sql.schema.Routine;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredObject.Rel;
import turntable.sql.schema.StoredTree;
import turntable.sql.schema.Trigger;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * An entry with its bytes decoded. Each definition of an entry is one instance, so identity tells
 * whether it has changed.
 */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
public final class Item {
  /** Starts a stand-in's name, which is so longer than any that a statement can give. */
  public static final String STAND_IN =
      "the index that stands for those which only partitions of the table have, ";

  private final Entry entry;
  private final UnaryOperator<List<Definition.TableColumn>> share;
  private final @Nullable StoredObject kept;
  private volatile @Nullable SoftReference<StoredObject> cached;

  /**
   * {@code share} may swap a table's columns for an equal list that other tables use. Decoded, an
   * entry is several times its size, so without {@code keep} the collector may take that form.
   */
  Item(Entry entry, UnaryOperator<List<Definition.TableColumn>> share, boolean keep) {
    this.entry = entry;
    this.share = share;
    kept = keep && entry.kind() != Entry.Kind.RECORD ? decode() : null;
  }

  public static Item of(Entry entry) {
    return new Item(entry, UnaryOperator.identity(), true);
  }

  private @Nullable StoredObject decoded() {
    if (kept != null || entry.kind() == Entry.Kind.RECORD) {
      return kept;
    }
    SoftReference<StoredObject> last = cached;
    StoredObject object = last == null ? null : last.get();
    if (object == null) {
      object = decode();
      cached = new SoftReference<>(object);
    }
    return object;
  }

  private StoredObject decode() {
    StoredObject decoded = StoredObject.fromBytes(entry.definition());
    return decoded instanceof Rel rel && rel.definition() instanceof Definition.Table table
        ? rel.with(
            new Definition.Table(
                share.apply(table.columns()),
                table.primaryKey(),
                table.uniqueKeys(),
                table.checks(),
                table.nextColumnId(),
                table.indexes()))
        : decoded;
  }

  /** About how much of the heap it keeps from the collector. */
  long bytes() {
    return Room.bytesOf(entry) * (kept == null ? 1 : 3);
  }

  public Entry entry() {
    return entry;
  }

  public long id() {
    return entry.id();
  }

  /** The id that clients know it by, which outlasts the new entry of an ATTACH or a DETACH. */
  public long oid() {
    return decoded() instanceof Rel rel && rel.formerId() != 0 ? rel.formerId() : id();
  }

  /** Stands for a former id. It is no entry's id. */
  static long idOfFormer(long oid) {
    return Long.MIN_VALUE / 4 + oid;
  }

  public String name() {
    if (kind() == Entry.Kind.ROUTINE) {
      return Routine.nameIn(entry.name().name());
    }
    return decoded() instanceof StoredObject.ForeignKey key ? key.name() : entry.name().name();
  }

  public Entry.Kind kind() {
    return entry.kind();
  }

  /** The kind as messages name it. */
  public String noun() {
    if (kind() == Entry.Kind.ROUTINE) {
      return routine().procedure() ? "procedure" : "function";
    }
    return isMaterialized()
        ? "materialized view"
        : partition() != null ? "table" : kind().name().toLowerCase(Locale.ROOT);
  }

  /** A relation's schema. */
  public long parent() {
    return entry.name().parent();
  }

  /** Not for the kind RECORD, whose bytes are its writer's own. */
  public StoredObject object() {
    return requireNonNull(decoded());
  }

  /** For a table, view or sequence. */
  public Rel rel() {
    return (Rel) object();
  }

  public Definition.Table table() {
    return (Definition.Table) rel().definition();
  }

  /** The query of a view, materialized or not; else null. */
  public Definition.@Nullable View view() {
    return decoded() instanceof Rel rel ? rel.view() : null;
  }

  public @Nullable Partition partition() {
    return view() instanceof Definition.View view ? view.partition() : null;
  }

  public Partition.@Nullable Key partitioning() {
    return decoded() instanceof Rel rel ? rel.partitioning() : null;
  }

  /** Whether it is an index that a table has only to enforce those of its partitions. */
  public boolean isStandIn() {
    return kind() == Entry.Kind.INDEX && name().startsWith(STAND_IN);
  }

  public boolean isUnlogged() {
    return decoded() instanceof Rel rel && rel.options().contains(Rel.UNLOGGED);
  }

  public boolean isFollowed() {
    return decoded() instanceof Rel rel && rel.options().contains(Rel.FOLLOWED);
  }

  /** Call it before anything changes a table's rows, or how they are kept. */
  public void requireNotFollowed() {
    if (isFollowed()) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "cannot change table \"" + name() + "\" while it follows its source")
          .with('H', "Run turntable adopt --take-over first.");
    }
  }

  public boolean isMaterialized() {
    return decoded() instanceof Rel rel && rel.source() != null;
  }

  public SqlType type() {
    return rel().definition() instanceof Definition.Type(SqlType type)
        ? type
        : SqlType.of(TypeKind.RECORD).as(new NamedType.Row(id(), name()));
  }

  public boolean isComposite() {
    return kind() == Entry.Kind.TYPE && rel().definition() instanceof Definition.Composite;
  }

  public Routine routine() {
    return ((Definition.Callable) rel().definition()).routine();
  }

  public StoredObject.ForeignKey foreignKey() {
    return (StoredObject.ForeignKey) object();
  }

  public StoredObject.Role role() {
    return (StoredObject.Role) object();
  }

  /** This role's name and id, with none of its rights. */
  public Item asDroppedRole() {
    StoredObject bare = new StoredObject.Role(false, false, null, -1, List.of(), Map.of());
    return of(new Entry(entry.name(), id(), kind(), entry.definedAt(), bare.toBytes()));
  }

  /** For a schema, table, view or sequence. */
  public Access access() {
    return decoded() instanceof StoredObject.Schema schema ? schema.access() : rel().access();
  }

  /** Stands for a relation as defaults and checks name it. It is no entry's id. */
  static long idOfNamed(long oid) {
    return Long.MIN_VALUE / 2 + oid;
  }

  /**
   * The oids of the relations and routines that its defaults, checks and triggers name, and of the
   * entries that define a routine's types.
   */
  public Stream<Long> namedRelations() {
    if (!(decoded() instanceof Rel rel)) {
      return Stream.empty();
    }
    Stream<Long> types =
        rel.definition() instanceof Definition.Callable(Routine routine)
            ? routine
                .types()
                .filter(oid -> oid >= ObjectIds.FIRST_STORED)
                .map(ObjectIds::relationOf)
            : Stream.empty();
    return Stream.of(
            Stream.concat(rel.expressions(), rel.triggerConditions())
                .flatMap(StoredTree::namedEntries),
            rel.triggers().stream().flatMap(Trigger::namedEntries),
            types)
        .flatMap(ids -> ids)
        .distinct();
  }

  /** Stands for a trigger, or its constraint. It is no entry's id. */
  static long idOfTrigger(long oid) {
    return Long.MIN_VALUE / 8 + oid;
  }

  public List<Trigger> triggers() {
    return decoded() instanceof Rel rel ? rel.triggers() : List.of();
  }

  /** Stands for the foreign keys from or to a table. It is no entry's id. */
  static long idOfForeignKeys(long tableId) {
    return -tableId;
  }

  /** The ids of what this entry relies on. */
  public List<Long> supports() {
    List<Long> ids = new ArrayList<>();
    if (kind() != Entry.Kind.RECORD) {
      ids.add(parent());
    }
    if (decoded() instanceof StoredObject.Index index) {
      ids.add(index.tableId());
    } else if (decoded() instanceof StoredObject.ForeignKey key) {
      ids.add(idOfForeignKeys(key.child().tableId()));
      ids.add(idOfForeignKeys(key.parent().tableId()));
    } else if (view() instanceof Definition.View view) {
      view.dependencies().forEach(read -> ids.add(read.id()));
    } else if (decoded() instanceof Rel rel
        && rel.definition() instanceof Definition.Sequence sequence) {
      ids.add(sequence.ownerTableId());
    }
    if (decoded() instanceof Rel rel) {
      ids.addAll(rel.typeIds());
      rel.trees()
          .flatMap(tree -> Stream.concat(tree.named(TypeKind.REGTYPE), tree.rowTypes()))
          .filter(oid -> !rel.typeIds().contains(oid))
          .forEach(oid -> ids.add(idOfNamed(oid)));
      for (Trigger trigger : rel.triggers()) {
        ids.add(idOfTrigger(trigger.id()));
        ids.add(trigger.constraint() == null ? 0 : idOfTrigger(trigger.constraint().id()));
      }
      ids.add(rel.formerId() == 0 ? 0 : idOfFormer(rel.formerId()));
    }
    namedRelations().forEach(oid -> ids.add(idOfNamed(oid)));
    ids.removeIf(id -> id == 0);
    return ids;
  }
}
