package turntable.proxy.dispatch.commit;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;

/**
 * What a view needs of a relation: not its indexes, checks, grants or comments. A view's claim
 * holds a digest of that, so that its commit can tell whether another's change matters.
 */
public final class Outlines {
  private Outlines() {}

  public static byte[] of(StoredObject.Rel rel) {
    Definition definition =
        rel.definition() instanceof Definition.Table table
            ? new Definition.Table(table.columns(), table.primaryKey(), List.of(), List.of(), 0)
                .withoutKeyNames()
            : rel.definition();
    StoredObject outline =
        new StoredObject.Rel(
            definition,
            Access.ownedBy(rel.access().owner()),
            Map.of(),
            List.of(),
            List.of(),
            rel.source(),
            rel.partitioning(),
            List.of());
    try {
      return MessageDigest.getInstance("SHA-256").digest(outline.toBytes());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /** The different versions of an entry on which the changes depend. */
  static List<EntryChange> requiring(List<EntryChange> changes, long id) {
    return changes.stream()
        .filter(each -> each instanceof EntryChange.Require require && require.id() == id)
        .distinct()
        .toList();
  }

  /**
   * The changes, made to depend on the relation as it is now. Empty unless only views have claimed
   * it, and it has changed in nothing that they need.
   */
  static Optional<List<EntryChange>> renewed(
      List<EntryChange> changes, long id, Function<Entry.Name, Optional<Entry>> newest) {
    List<EntryChange> required = requiring(changes, id);
    List<byte[]> claims = new ArrayList<>();
    Entry.Name name = null;
    for (EntryChange change : changes) {
      if (change instanceof EntryChange.Create(Entry entry, var _)
          && entry.kind() == Entry.Kind.RECORD
          && entry.name().parent() == id) {
        claims.add(entry.definition());
      } else if (change instanceof EntryChange.RequireName named && named.id() == id) {
        name = named.name();
      }
    }
    if (required.size() != 1 || claims.isEmpty() || name == null) {
      return Optional.empty();
    }
    return newest
        .apply(name)
        .filter(now ->
            now.id() == id
                && StoredObject.fromBytes(now.definition()) instanceof StoredObject.Rel rel
                && claims.stream().allMatch(claim -> Arrays.equals(claim, of(rel))))
        .map(now -> new EntryChange.Require(id, now.definedAt()))
        .filter(renewed -> !required.contains(renewed))
        .map(renewed ->
            changes.stream().map(each -> required.contains(each) ? renewed : each).toList());
  }
}
