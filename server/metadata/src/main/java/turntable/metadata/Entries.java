package turntable.metadata;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSet;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.EntryUpdates;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.SequenceCalls;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.Definition;
import turntable.sql.schema.EventTrigger;
import turntable.sql.schema.ObjectIds;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Routine;
import turntable.sql.schema.StoredObject;
import turntable.sql.type.NamedType;
import turntable.sql.type.RowShape;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.Types;

/** The entries at one moment. Immutable; a change costs time logarithmic in their number. */
public final class Entries {
  /** The database that a cluster starts with, which has no entry. */
  public static final long FIRST_DATABASE = 0;

  public static final String ADVISORY_SCHEMA = Relation.ADVISORY_SCHEMA;

  public static final Entries EMPTY =
      new Entries(
          0,
          FIRST_DATABASE,
          HashTreePMap.empty(),
          TreePMap.empty(
              Comparator.comparing(Entry.Name::space)
                  .thenComparingLong(Entry.Name::parent)
                  .thenComparing(Entry.Name::name, Texts::compare)),
          HashTreePMap.empty(),
          HashTreePMap.empty());

  private final long definitionsAt;
  private final long database;
  private final Map<Long, Entries> otherDatabases = new ConcurrentHashMap<>(0);
  private final PMap<Long, Item> byId;
  private final TreePMap<Entry.Name, Item> byName;
  private final PMap<Long, PSet<Long>> dependents;
  private final PMap<Entry.Kind, PSet<Long>> byKind;
  private final Object stamp = new Object();

  /** The names that have been found. A search of the tree misses the caches at each level. */
  private Map<Entry.Name, Item> named = new ConcurrentHashMap<>(0);

  private final long madeAtNanos = System.nanoTime();

  /** Every read asks. Threads that race work out the same. */
  private volatile @Nullable Boolean hasMarks;

  /** Set only in a copy that one thread has to itself. */
  private @Nullable Premises premises;

  private Entries(
      long definitionsAt,
      long database,
      PMap<Long, Item> byId,
      TreePMap<Entry.Name, Item> byName,
      PMap<Long, PSet<Long>> dependents,
      PMap<Entry.Kind, PSet<Long>> byKind) {
    this.definitionsAt = definitionsAt;
    this.database = database;
    this.byId = byId;
    this.byName = byName;
    this.dependents = dependents;
    this.byKind = byKind;
  }

  /** The position of the newest committed change held. Staged changes do not move it. */
  public long definitionsAt() {
    return definitionsAt;
  }

  /** For how long this node has had them. */
  long ageNanos() {
    return System.nanoTime() - madeAtNanos;
  }

  /** Stands for these entries without keeping them alive. */
  public Object stamp() {
    return stamp;
  }

  public @Nullable Item byId(long id) {
    Item found = byId.get(id);
    if (premises != null) {
      premises.note(id, found);
    }
    return found;
  }

  /** By its id, or by its {@link Item#oid}. */
  public @Nullable Item byOid(long oid) {
    Item item = byId(oid);
    return item != null ? item : dependents(Item.idOfFormer(oid)).findFirst().orElse(null);
  }

  /** The relation that has the trigger, or the constraint of one, with this id. */
  public @Nullable Item withTrigger(long oid) {
    return dependents(Item.idOfTrigger(oid)).findFirst().orElse(null);
  }

  /** The {@link Item#oid} of an entry. Any other number stays as it is. */
  public long oidOf(long id) {
    Item item = byId(id);
    return item == null ? id : item.oid();
  }

  public @Nullable Item byName(Entry.Name name) {
    Item found = named.get(name);
    if (found == null && (found = byName.get(name)) != null) {
      named.put(name, found);
    }
    if (premises != null) {
      premises.note(name, found);
    }
    return found;
  }

  Entries notingIn(Premises noted) {
    Entries copy = new Entries(definitionsAt, database, byId, byName, dependents, byKind);
    copy.premises = noted;
    copy.named = named;
    return copy;
  }

  public @Nullable Item schema(String name) {
    return byName(schemaEntry(name));
  }

  /** The schema that Turntable makes for advisory locks belongs to no one database. */
  public Entry.Name schemaEntry(String name) {
    return new Entry.Name(Entry.Space.SCHEMA, name.equals(ADVISORY_SCHEMA) ? 0 : database, name);
  }

  /** The same entries, with the names of schemas looked up in this database. */
  public Entries in(long other) {
    return other == database
        ? this
        : otherDatabases.computeIfAbsent(
            other, _ -> new Entries(definitionsAt, other, byId, byName, dependents, byKind));
  }

  public long database() {
    return database;
  }

  public @Nullable Item database(String name) {
    return byName(new Entry.Name(Entry.Space.DATABASE, 0, name));
  }

  public boolean databaseIsDropped() {
    return database != FIRST_DATABASE && byId(database) == null;
  }

  /** Whether a schema, or what lies in one, can be named from this database. */
  public boolean isHere(Item item) {
    Item schema = item.kind() == Entry.Kind.SCHEMA ? item : byId(item.parent());
    return schema != null && schema.entry().name().equals(schemaEntry(schema.name()));
  }

  /** Whether its keys are the locks of all that is no table. No user counts it as a table. */
  public boolean keepsLocks(Item table) {
    return schemaName(table).equals(ADVISORY_SCHEMA);
  }

  public @Nullable Item role(String name) {
    return byName(new Entry.Name(Entry.Space.ROLE, 0, name));
  }

  public @Nullable Item setting(String name) {
    return byName(new Entry.Name(Entry.Space.SETTING, 0, name));
  }

  /** A table, view, sequence or index. */
  public @Nullable Item relation(String schema, String name) {
    Item parent = schema(schema);
    return parent == null ? null : byName(new Entry.Name(Entry.Space.RELATION, parent.id(), name));
  }

  /** A schema's relations in order of name, from {@code lowestName} on. */
  public Stream<Item> relationsFrom(long schemaId, String lowestName) {
    return byName
        .subMap(
            new Entry.Name(Entry.Space.RELATION, schemaId, lowestName),
            new Entry.Name(Entry.Space.RELATION, schemaId + 1, ""))
        .values()
        .stream();
  }

  public Stream<Item> recordsUnder(long parent) {
    return byName
        .subMap(
            new Entry.Name(Entry.Space.RECORD, parent, ""),
            new Entry.Name(Entry.Space.RECORD, parent + 1, ""))
        .values()
        .stream();
  }

  public RowShape shapeOf(NamedType.Row type) {
    Item item = byId(type.entryId());
    if (item == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "type \"" + type.name() + "\" does not exist");
    }
    return RowShape.of(item.rel().definition().columns());
  }

  /** The records of those who want a relation to themselves. See {@link Entry#marksOf}. */
  public Stream<Item> marks() {
    return byName
        .subMap(
            new Entry.Name(Entry.Space.RECORD, Long.MIN_VALUE, ""),
            new Entry.Name(Entry.Space.RECORD, 0, ""))
        .values()
        .stream();
  }

  public boolean hasMarks() {
    if (hasMarks == null) {
      hasMarks = firstRecordParentFrom(Long.MIN_VALUE) < 0;
    }
    return hasMarks;
  }

  public boolean isMarked(long relationId) {
    long parent = Entry.marksOf(relationId);
    return hasMarks() && firstRecordParentFrom(parent) == parent;
  }

  private long firstRecordParentFrom(long lowest) {
    Entry.Name next = byName.ceilingKey(new Entry.Name(Entry.Space.RECORD, lowest, ""));
    return next == null || next.space() != Entry.Space.RECORD ? 0 : next.parent();
  }

  /** The declared type, or the array of one, that has this id. */
  public @Nullable SqlType type(long oid) {
    Item item = byId(ObjectIds.relationOf(oid));
    if (item == null || item.kind() != Entry.Kind.TYPE || !isHere(item)) {
      return null;
    }
    return oid == Integer.toUnsignedLong(Types.oid(item.type()))
        ? item.type()
        : oid == ObjectIds.arrayType(item.id()) ? item.type().asArray() : null;
  }

  /** A type as it is now defined, if it is a declared one. */
  public SqlType current(SqlType type) {
    if (!(type.named() instanceof NamedType.Declared declared)) {
      return type;
    }
    Item item = byId(declared.entryId());
    if (item == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "type \"" + declared.name() + "\" does not exist");
    }
    return type.as(item.type().named());
  }

  public boolean hasAny(Entry.Kind kind) {
    return byKind.containsKey(kind);
  }

  public String schemaName(Item relation) {
    return requireNonNull(byId(relation.parent())).name();
  }

  /** A table, view or sequence as a binder sees it. */
  public Relation asRelation(Item item) {
    return new Relation(
        item.id(),
        schemaName(item),
        item.entry().name().name(),
        item.rel().definition(),
        item.oid());
  }

  /** Whether anything outside a schema rests on what is in it. */
  public boolean isNeededOutside(Item schema) {
    return dependents(schema.id())
            .flatMap(item ->
                Stream.of(dependents(item.id()), naming(item), indexesCalling(item))
                    .flatMap(users -> users))
            .anyMatch(user -> user.parent() != schema.id())
        || eventTriggers().stream()
            .map(trigger -> byId(trigger.functionId()))
            .anyMatch(function -> function != null && function.parent() == schema.id());
  }

  /** The indexes that hold a copy of a function. */
  public Stream<Item> indexesCalling(Item item) {
    return item.kind() != Entry.Kind.ROUTINE || item.routine().language() != Routine.Language.SQL
        ? Stream.empty()
        : ofKind(Entry.Kind.INDEX)
            .filter(index ->
                ((StoredObject.Index) index.object())
                    .tree()
                    .routines()
                    .anyMatch(id -> id == item.id()));
  }

  /** The tables, partitions and domains whose defaults or checks name a relation. */
  public Stream<Item> naming(Item relation) {
    return Stream.of(relation.oid(), relation.id()).distinct().flatMap(this::naming);
  }

  /** The same by one oid, which may also be a row type's. */
  public Stream<Item> naming(long oid) {
    return dependents(Item.idOfNamed(oid));
  }

  /**
   * The column that a sequence goes with. Where only the table was recorded, it is the identity or
   * else the first column that draws from it.
   */
  public Definition.@Nullable TableColumn owningColumn(Item item) {
    Definition.Sequence sequence = (Definition.Sequence) item.rel().definition();
    Item table = byId(sequence.ownerTableId());
    Integer recorded = sequence.ownerColumnId();
    return table == null
        ? null
        : table.table().columns().stream()
            .filter(column ->
                recorded != null
                    ? column.id() == recorded
                    : SequenceCalls.drawnBy(column.defaultExpression()) == item.id())
            .min(Comparator.comparing(column -> !column.isIdentity()))
            .orElse(null);
  }

  /** A relation's name with its schema, as a statement would write it. */
  public String sqlName(Item relation) {
    return Identifiers.quote(schemaName(relation), relation.name());
  }

  /** In order of id. */
  public Stream<Item> ofKind(Entry.Kind kind) {
    return items(byKind.get(kind));
  }

  /**
   * In order of id: a schema's relations, or a relation's indexes, sequences and the views that
   * read it.
   */
  public Stream<Item> dependents(long id) {
    return items(dependents.get(id));
  }

  /** In order of id: the foreign keys from or to a table. */
  public Stream<Item> foreignKeys(long tableId) {
    return dependents(Item.idOfForeignKeys(tableId));
  }

  public Stream<Item> foreignKeysFrom(long tableId) {
    return foreignKeys(tableId).filter(key -> key.foreignKey().child().tableId() == tableId);
  }

  /** Those that a table or a partition has for itself. */
  public Stream<Item> foreignKeysOf(Item member) {
    return foreignKeysFrom(
            member.partition() == null ? member.id() : PartitionTree.of(member, this).table().id())
        .filter(key -> key.foreignKey().holderId() == member.id());
  }

  /** Those of this database, by name. */
  public List<EventTrigger> eventTriggers() {
    Item holder = DatabaseRights.holder(this);
    return holder == null ? List.of() : ((StoredObject.Schema) holder.object()).eventTriggers();
  }

  public Stream<Item> foreignKeysTo(long tableId) {
    return foreignKeys(tableId).filter(key -> key.foreignKey().parent().tableId() == tableId);
  }

  public boolean hasForeignKeys(long tableId) {
    return dependents.containsKey(Item.idOfForeignKeys(tableId));
  }

  /**
   * The unique indexes on just the columns that a foreign key refers to: the valid ones first, by
   * age.
   */
  public List<Item> indexesOn(StoredObject.KeyEnd parent) {
    Definition.Table table = requireNonNull(byId(parent.tableId())).table();
    List<String> names =
        Stream.concat(Stream.ofNullable(table.primaryKey()), table.uniqueKeys().stream())
            .filter(key ->
                key.computed() == null
                    && key.columnIds().size() == parent.columnIds().size()
                    && key.columnIds().containsAll(parent.columnIds()))
            .map(Definition.Key::name)
            .toList();
    return dependents(parent.tableId())
        .filter(item -> item.kind() == Entry.Kind.INDEX && names.contains(item.name()))
        .sorted(
            Comparator.comparing(
                item -> (StoredObject.Index) item.object(),
                Comparator.comparing((StoredObject.Index index) -> !index.isValid())
                    .thenComparingInt(StoredObject.Index::rank)))
        .toList();
  }

  /** Whether a staged change is to an entry that has since changed, so that it can never commit. */
  public boolean overtakes(EntryChange staged) {
    return switch (staged) {
      case EntryChange.Replace(Entry entry, long expected) -> hasChanged(entry.id(), expected);
      case EntryChange.Drop(long id, long expected) ->
          expected != EntryChange.Drop.IF_PRESENT && hasChanged(id, expected);
      case EntryChange.Create _,
          EntryChange.Require _,
          EntryChange.RequireNoChildren _,
          EntryChange.RequireUnchanged _,
          EntryChange.RequireUnaltered _,
          EntryChange.RequireName _,
          EntryChange.RequireFree _,
          EntryChange.RequireTrusted _,
          EntryChange.RequireEpoch _,
          EntryChange.Draw _,
          EntryChange.RequireLineage _,
          EntryChange.RequireUnwritten _,
          EntryChange.Announce _,
          EntryChange.RequireUnchangedUnder _,
          EntryChange.BeyondRoom _,
          EntryChange.Quiet _,
          EntryChange.SameRows _,
          EntryChange.KeepSequence _ ->
          false;
    };
  }

  private boolean hasChanged(long id, long definedAt) {
    Item now = byId(id);
    return definedAt != 0 && (now == null || now.entry().definedAt() != definedAt);
  }

  /** These entries with a transaction's changes laid on top. */
  public Entries with(List<EntryChange> staged) {
    return with(staged, EMPTY);
  }

  /**
   * Keeps the items that {@code earlier} has of the same changes, and so the plans made on them.
   */
  public Entries with(List<EntryChange> staged, Entries earlier) {
    Entries result = this;
    for (EntryChange change : staged) {
      result =
          switch (change) {
            case EntryChange.Create create -> result.put(earlier.itemOf(create.entry()));
            case EntryChange.Replace replace -> result.put(earlier.itemOf(replace.entry()));
            case EntryChange.Drop drop -> result.remove(drop.id());
            case EntryChange.Require _,
                EntryChange.RequireNoChildren _,
                EntryChange.RequireUnchanged _,
                EntryChange.RequireUnaltered _,
                EntryChange.RequireName _,
                EntryChange.RequireFree _,
                EntryChange.RequireTrusted _,
                EntryChange.RequireEpoch _,
                EntryChange.Draw _,
                EntryChange.RequireLineage _,
                EntryChange.RequireUnwritten _,
                EntryChange.Announce _,
                EntryChange.RequireUnchangedUnder _,
                EntryChange.BeyondRoom _,
                EntryChange.Quiet _,
                EntryChange.SameRows _,
                EntryChange.KeepSequence _ ->
                result;
          };
    }
    return result;
  }

  /**
   * These entries with the definitions of an earlier position, given those that have since been
   * replaced.
   */
  Entries rewound(long position, List<Item> former) {
    Entries result = this;
    for (Item item : byId.values()) {
      if (item.kind().isDefinition() && item.entry().definedAt() > position) {
        result = result.remove(item.id());
      }
    }
    Map<Long, Item> databases = new HashMap<>();
    for (Item item : former) {
      if (item.entry().describesDatabase()) {
        databases.put(item.id(), item);
      } else {
        result = result.put(item);
      }
    }
    for (Item item : byId.values()) {
      if (item.entry().describesDatabase() && item.entry().definedAt() > position) {
        result = result.put(DatabaseRights.asItWas(item, databases.get(item.id())));
      }
    }
    return result;
  }

  /** Those that a read of the past may see otherwise than they are today. */
  public Stream<Item> withPast() {
    return byId.values().stream().filter(item -> item.entry().hasPast());
  }

  /** Those of {@link #withPast} that are not shared with the others. */
  public List<Item> apartFrom(Entries others) {
    return withPast().filter(item -> !item.equals(others.byId(item.id()))).toList();
  }

  /** For entries that lack some temporary objects. Empty if a lasting one rests on any. */
  Optional<Entries> withoutTemporary() {
    Entries result = this;
    for (Item item : byId.values()) {
      if (item.kind().isDefinition()
          && isTemporary(
              item.kind() == Entry.Kind.CONSTRAINT
                  ? byId(item.foreignKey().child().tableId())
                  : item)) {
        result = result.remove(item.id());
      }
    }
    return Optional.of(result).filter(Entries::hasAllThatIsNamed);
  }

  private boolean isTemporary(@Nullable Item item) {
    if (item != null && item.kind() == Entry.Kind.SCHEMA) {
      return false;
    }
    Item schema = item == null ? null : byId(item.parent());
    return schema == null || schema.entry().isTemporarySchema();
  }

  private boolean hasAllThatIsNamed() {
    return byId.values().stream()
        .filter(item -> item.kind().isDefinition() && item.object() instanceof StoredObject.Rel)
        .flatMap(item -> Stream.concat(item.rel().typeIds().stream(), item.namedRelations()))
        .allMatch(oid -> oid < ObjectIds.FIRST_STORED || byOid(oid) != null);
  }

  /** The same definitions, with the roles and all else of {@code today}. */
  public Entries withClusterOf(Entries today) {
    Entries result = this;
    for (Entry.Kind kind : Entry.Kind.values()) {
      if (!kind.isDefinition()) {
        for (Item item : Stream.concat(ofKind(kind), today.ofKind(kind)).toList()) {
          Item now = today.byId(item.id());
          if (now != null && now.entry().describesDatabase()) {
            now = DatabaseRights.asItWas(now, byId(now.id()));
          }
          result =
              now == null
                  ? result.remove(item.id())
                  : now.equals(result.byId(item.id())) ? result : result.put(now);
        }
      }
    }
    return result;
  }

  private Item itemOf(Entry entry) {
    Item known = byId(entry.id());
    return known != null && known.entry().equals(entry)
        ? known
        : new Item(entry, UnaryOperator.identity(), true);
  }

  /** What has not changed is shared with these, also if the update lists every entry. */
  Entries updated(EntryUpdates updates, Function<Entry, Item> items) {
    Entries result = this;
    for (long id : updates.idsGoneFrom(byId.keySet())) {
      result = result.remove(id);
    }
    for (Entry entry : updates.put()) {
      Item known = byId(entry.id());
      if (known == null || known.entry().definedAt() != entry.definedAt()) {
        result = result.put(items.apply(entry));
      }
    }
    return new Entries(
        updates.definitionsAt(),
        database,
        result.byId,
        result.byName,
        result.dependents,
        result.byKind);
  }

  private Stream<Item> items(@Nullable Set<Long> ids) {
    return ids == null ? Stream.empty() : ids.stream().map(id -> requireNonNull(byId.get(id)));
  }

  private Entries put(Item item) {
    Entries rest = remove(item.id());
    PMap<Long, PSet<Long>> links = rest.dependents;
    for (long support : item.supports()) {
      links = link(links, support, item.id());
    }
    return new Entries(
        definitionsAt,
        database,
        rest.byId.plus(item.id(), item),
        rest.byName.plus(item.entry().name(), item),
        links,
        link(rest.byKind, item.kind(), item.id()));
  }

  private Entries remove(long id) {
    Item old = byId(id);
    if (old == null) {
      return this;
    }
    PMap<Long, PSet<Long>> links = dependents;
    for (long support : old.supports()) {
      links = unlink(links, support, id);
    }
    // When two entries swap names in one update, the other may hold this name already.
    Entry.Name name = old.entry().name();
    return new Entries(
        definitionsAt,
        database,
        byId.minus(id),
        old.equals(byName(name)) ? byName.minus(name) : byName,
        links,
        unlink(byKind, old.kind(), id));
  }

  private static <K> PMap<K, PSet<Long>> link(PMap<K, PSet<Long>> sets, K key, long id) {
    return sets.plus(key, sets.getOrDefault(key, TreePSet.<Long>empty()).plus(id));
  }

  private static <K> PMap<K, PSet<Long>> unlink(PMap<K, PSet<Long>> sets, K key, long id) {
    PSet<Long> rest = sets.getOrDefault(key, TreePSet.<Long>empty()).minus(id);
    return rest.isEmpty() ? sets.minus(key) : sets.plus(key, rest);
  }
}
