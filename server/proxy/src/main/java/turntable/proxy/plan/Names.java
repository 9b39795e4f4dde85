package turntable.proxy.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.proxy.spi.SystemCatalog;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Routine;
import turntable.sql.schema.StoredObject;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;

/** The stored and system relations under one scope. It notes each stored name that is looked up. */
public final class Names implements Namespace {
  /** What a name meant; null for nothing. */
  public record Lookup(String schema, String name, @Nullable Item found) {}

  private final Entries entries;
  private final NameContext scope;
  private final SystemCatalog system;
  private final List<Relation> aliases;
  private final Set<Lookup> lookups = new LinkedHashSet<>();
  private @Nullable String database;
  private BooleanSupplier administrator = () -> false;
  private boolean hidesTriggers;

  /** {@code aliases} are relations that go by another name for one statement. */
  public Names(Entries entries, NameContext scope, SystemCatalog system, List<Relation> aliases) {
    this.entries = entries;
    this.scope = scope;
    this.system = system;
    this.aliases = aliases;
  }

  @Override
  public @Nullable Relation find(String schema, String name) {
    if (SystemCatalog.SCHEMAS.contains(schema)) {
      return system.find(schema, name);
    }
    for (Relation alias : aliases) {
      if (alias.schema().equals(schema) && alias.name().equals(name)) {
        return alias;
      }
    }
    Item item = scope.find(entries, schema, name);
    lookups.add(new Lookup(schema, name, item));
    if (item != null && item.kind() == Entry.Kind.INDEX) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is an index");
    }
    return item == null
        ? null
        : new Relation(
            item.id(),
            schema,
            name,
            item.partition() == null ? item.rel().definition() : withKeys(item, schema),
            item.oid(),
            hidesTriggers ? List.of() : scope.triggered(item));
  }

  /** Only for one who fires the triggers of what is bound in some other way. */
  public Names withoutTriggers() {
    hidesTriggers = true;
    return this;
  }

  private Definition withKeys(Item partition, String schema) {
    List<Definition.Key> keys = new ArrayList<>();
    for (Item item : PartitionTree.of(partition, entries).indexes(partition)) {
      if (item.object() instanceof StoredObject.Index index && index.isConstraint()) {
        lookups.add(new Lookup(schema, item.name(), item));
        keys.add(index.asKey(item.name(), index.columnIds(), null, null));
      }
    }
    return requireNonNull(partition.view()).withKeys(keys);
  }

  @Override
  public @Nullable Relation find(long id) {
    Item item = entries.byId(id);
    if (item == null || item.entry().name().space() != Entry.Space.RELATION) {
      return null;
    }
    Relation found = find(entries.schemaName(item), item.entry().name().name());
    // A definition may use a type of another session's temporary schema.
    return item.kind() == Entry.Kind.TYPE || item.kind() == Entry.Kind.ROUTINE
        ? entries.asRelation(item)
        : found != null && found.id() == id ? found : null;
  }

  @Override
  public boolean isDivided(Relation partition) {
    Item item = entries.byId(partition.id());
    return item != null && item.partitioning() != null;
  }

  @Override
  public List<Relation> partitionsOf(Relation table) {
    return new PartitionTree(entries, requireNonNull(entries.byId(table.id())))
        .partitions().stream()
            .map(partition -> requireNonNull(find(entries.schemaName(partition), partition.name())))
            .toList();
  }

  @Override
  public @Nullable Relation findType(String schema, String name) {
    if (SystemCatalog.SCHEMAS.contains(schema)) {
      return null;
    }
    Item item = scope.find(entries, schema, name);
    lookups.add(new Lookup(schema, name, item));
    return item == null || item.kind() != Entry.Kind.TYPE ? null : entries.asRelation(item);
  }

  @Override
  public boolean hasRowType(String schema, String name) {
    Item item = scope.find(entries, schema, name);
    return (item == null || (item.kind() != Entry.Kind.INDEX && item.kind() != Entry.Kind.SEQUENCE))
        && find(schema, name) != null;
  }

  @Override
  public boolean isPlainIndex(String schema, String name) {
    Item item = scope.find(entries, schema, name);
    lookups.add(new Lookup(schema, name, item));
    return item != null
        && item.object() instanceof StoredObject.Index index
        && !index.isConstraint();
  }

  @Override
  public boolean isAlias(Relation relation) {
    return aliases.contains(relation);
  }

  public Names askedBy(BooleanSupplier isAdministrator) {
    administrator = isAdministrator;
    return this;
  }

  @Override
  public boolean isForAdministrator() {
    return administrator.getAsBoolean();
  }

  @Override
  public boolean mayReplicate() {
    return scope.replica();
  }

  @Override
  public Namespace forObjectIn(String schema) {
    if (!schema.startsWith(NameContext.TEMP_PREFIX) || schema.equals(scope.tempSchema())) {
      return this;
    }
    Names theirs =
        new Names(
            entries,
            new NameContext(
                scope.searchPath(), schema, scope.database(), scope.replica(), scope.watched()),
            system,
            aliases);
    theirs.database = database;
    return theirs;
  }

  /** Makes the plan depend on the declared types among these, which no text names. */
  public Names dependingOn(List<SqlType> types) {
    for (SqlType type : types) {
      if (type.named() instanceof NamedType.Declared declared) {
        findType(declared.schema(), declared.name());
      } else if (type.named() instanceof NamedType.Row row) {
        find(row.entryId());
      }
    }
    return this;
  }

  /** What a name in a statement means, if that is a stored table. */
  public @Nullable Relation findTable(@Nullable String schema, String name) {
    try {
      for (String each : schema == null ? searchPath() : List.of(schema)) {
        Relation found = find(each, name);
        if (found != null) {
          return found.definition() instanceof Definition.Table ? found : null;
        }
      }
    } catch (SqlException _) {
      // Binding reports it, with its place in the text.
    }
    return null;
  }

  @Override
  public @Nullable String database() {
    return database;
  }

  /** For a session that is connected to a database of this name. */
  public Names in(String name) {
    database = name;
    return this;
  }

  @Override
  public List<String> searchPath() {
    return scope.searchPath();
  }

  Entries entries() {
    return entries;
  }

  NameContext scope() {
    return scope;
  }

  /** Makes the plan depend on a table that the binder is given directly, and adds its triggers. */
  public Relation dependOn(Relation table) {
    Item item = entries.byId(table.id());
    if (item == null || !takesSameRows(table.definition(), item.rel().definition())) {
      throw new StalePlanException();
    }
    Relation current = entries.asRelation(item);
    lookups.add(new Lookup(current.schema(), current.name(), item));
    return current.triggeredBy(scope.triggered(item));
  }

  /** A load's lock lets names and indexes change, which makes no difference to its rows. */
  private static boolean takesSameRows(Definition older, Definition newer) {
    return (older instanceof Definition.Table before && newer instanceof Definition.Table after)
        ? before.columns().equals(after.columns())
        : older.equals(newer);
  }

  public List<Lookup> lookups() {
    return List.copyOf(lookups);
  }

  @Override
  public List<Relation> routines(String schema, String name) {
    return Routine.inSlots(this, schema, name);
  }
}
