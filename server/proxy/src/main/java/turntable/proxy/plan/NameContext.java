package turntable.proxy.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.sql.schema.Trigger;

/**
 * Everything about a session that decides what a name means.
 *
 * @param searchPath the schemas tried for a bare name, the implicit ones included
 * @param tempSchema the stored schema that {@code pg_temp} stands for, if the session has one
 * @param database as {@link Entries#database()}
 * @param replica whether it fires the triggers of a replica
 * @param watched the ids of the tables whose writes pass through the proxy, triggers or none
 */
public record NameContext(
    List<String> searchPath,
    @Nullable String tempSchema,
    long database,
    boolean replica,
    Set<Long> watched) {
  public static final String TEMP = "pg_temp";
  public static final String TEMP_PREFIX = Entry.TEMPORARY_PREFIX;
  private static final String CATALOG = "pg_catalog";

  public NameContext(List<String> searchPath, @Nullable String tempSchema) {
    this(searchPath, tempSchema, Entries.FIRST_DATABASE, false, Set.of());
  }

  public NameContext in(long other) {
    return new NameContext(searchPath, tempSchema, other, replica, watched);
  }

  public NameContext asReplica(boolean is) {
    return new NameContext(searchPath, tempSchema, database, is, watched);
  }

  public NameContext watching(Set<Long> tables) {
    return new NameContext(searchPath, tempSchema, database, replica, tables);
  }

  /** The writes of a relation that the proxy takes row by row. */
  List<Trigger.Event> triggered(Item relation) {
    return watched.contains(relation.id())
        ? List.of(Trigger.Event.INSERT, Trigger.Event.UPDATE, Trigger.Event.DELETE)
        : relation.rel().triggered(replica);
  }

  /** Adds the implicit schemas to those that a session has named. */
  public static NameContext of(List<String> named, @Nullable String tempSchema) {
    List<String> path = new ArrayList<>(named);
    if (!path.contains(CATALOG)) {
      path.addFirst(CATALOG);
    }
    if (tempSchema != null && !path.contains(TEMP)) {
      path.addFirst(TEMP);
    }
    return new NameContext(List.copyOf(path), tempSchema);
  }

  /** Whether the name of a built-in type can mean nothing else. */
  public boolean startsWithCatalog() {
    return searchPath.getFirst().equals(CATALOG);
  }

  /** A stored relation. Other sessions' temporary tables have no name here. */
  public @Nullable Item find(Entries entries, String schema, String name) {
    if (schema.equals(TEMP) || schema.equals(tempSchema)) {
      return tempSchema == null ? null : entries.in(database).relation(tempSchema, name);
    }
    return schema.startsWith(TEMP_PREFIX) ? null : entries.in(database).relation(schema, name);
  }

  public boolean findsAgain(List<Names.Lookup> lookups, Entries entries) {
    for (Names.Lookup lookup : lookups) {
      if (!Objects.equals(find(entries, lookup.schema(), lookup.name()), lookup.found())) {
        return false;
      }
    }
    return true;
  }
}
