package turntable.control.entries;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryUpdates;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.Room;
import turntable.catalog.api.TableHead;
import turntable.controlapi.Subscription;
import turntable.controlapi.TableName;
import turntable.controlapi.TableNames;
import turntable.controlapi.TablePattern;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredObject;

/** The catalog's entries, as of the last refresh. */
public final class EntryCache {
  private static final Duration MAX_WAIT = Duration.ofSeconds(8);

  private static final int TABLES_PER_READ_POINT = 250;

  private final Catalog catalog;
  private final String firstDatabase;
  private final Map<Long, Entry> objects = new HashMap<>();
  private final Map<Long, Entry> records = new HashMap<>();
  private long definitionsAt;
  private long weighedAt;
  private long weight;

  public EntryCache(Catalog catalog, String firstDatabase) {
    this.firstDatabase = firstDatabase;
    this.catalog = catalog;
  }

  public static Deadline deadline() {
    return Deadline.after(MAX_WAIT);
  }

  /** Catches up with a newly confirmed read point, and returns its position. */
  public synchronized long refresh() {
    ReadPoint point = Transport.await(catalog.readPoint(new long[0], deadline()));
    while (definitionsAt < point.definitionsAt()) {
      EntryUpdates updates =
          Transport.await(catalog.entriesSince(definitionsAt, point.definitionsAt(), deadline()));
      if (updates.complete()) {
        objects.clear();
        records.clear();
      }
      for (long id : updates.dropped()) {
        objects.remove(id);
        records.remove(id);
      }
      updates
          .put()
          .forEach(entry ->
              (entry.kind() == Entry.Kind.RECORD ? records : objects).put(entry.id(), entry));
      definitionsAt = updates.definitionsAt();
    }
    return point.position();
  }

  public synchronized long definitionsAt() {
    return definitionsAt;
  }

  /** About how many bytes of the heap it takes. */
  public synchronized long weight() {
    if (weighedAt != definitionsAt) {
      weighedAt = definitionsAt;
      weight = Stream.concat(objects.values().stream(), records()).mapToLong(Room::weightOf).sum();
    }
    return weight;
  }

  /** Every entry but the records, by id. */
  public synchronized Map<Long, Entry> objects() {
    return new HashMap<>(objects);
  }

  /** The value that ALTER SYSTEM has given it, as of now. */
  public Optional<String> setting(String name) {
    return Transport.await(catalog.entry(new Entry.Name(Entry.Space.SETTING, 0, name), deadline()))
        .map(entry -> ((StoredObject.Setting) StoredObject.fromBytes(entry.definition())).value());
  }

  public synchronized Stream<Entry> records() {
    return List.copyOf(records.values()).stream();
  }

  /**
   * The head of each of these tables that still exists. They are asked for in slices, as the
   * catalog does nothing else meanwhile.
   */
  public Map<Long, TableHead> heads(List<Long> tables) {
    Map<Long, TableHead> heads = new HashMap<>();
    for (List<Long> slice :
        tables.stream().gather(Gatherers.windowFixed(TABLES_PER_READ_POINT)).toList()) {
      heads.putAll(
          Transport.await(
                  catalog.readPoint(slice.stream().mapToLong(id -> id).toArray(), deadline()))
              .tables());
    }
    return heads;
  }

  public Map<Long, Engine> owners(List<Long> tables) {
    return heads(tables).values().stream()
        .collect(Collectors.toMap(TableHead::id, head -> head.route().engine()));
  }

  /**
   * What no user counts as a table: the one whose keys are the locks of all that is no table, and
   * each subscription's progress.
   */
  public synchronized List<Long> ownTables() {
    return objects.values().stream()
        .filter(entry -> entry.kind() == Entry.Kind.TABLE && isOwn(entry))
        .map(Entry::id)
        .toList();
  }

  private boolean isOwn(Entry table) {
    String schema = schemaOf(table);
    return schema.equals(Relation.ADVISORY_SCHEMA) || schema.startsWith(Subscription.SCHEMA_PREFIX);
  }

  /** The ids of the matching tables, oldest first. */
  public synchronized List<Long> tables(TablePattern pattern) {
    return objects.values().stream()
        .filter(entry ->
            entry.kind() == Entry.Kind.TABLE
                && !isOwn(entry)
                && nameOf(entry.id()).filter(pattern::matches).isPresent())
        .map(Entry::id)
        .sorted()
        .toList();
  }

  public synchronized Optional<Relation> table(long id) {
    return Optional.ofNullable(objects.get(id))
        .map(entry ->
            new Relation(
                id,
                schemaOf(entry),
                entry.name().name(),
                StoredObject.tableDefinition(entry.definition())));
  }

  public synchronized Optional<TableName> nameOf(long table) {
    return TableName.of(table, objects::get).map(name -> name.namingFirstDatabase(firstDatabase));
  }

  public synchronized TableNames namesOf(long[] tables) {
    return TableNames.of(tables, id -> TableName.of(id, objects::get));
  }

  private String schemaOf(Entry table) {
    return requireNonNull(objects.get(table.name().parent())).name().name();
  }
}
