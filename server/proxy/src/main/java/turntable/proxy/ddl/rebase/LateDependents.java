package turntable.proxy.ddl.rebase;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.Claims;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.type.TypeChanges;
import turntable.proxy.ddl.type.TypeUsers;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * Before a commit, gives the transaction's new labels to what others have made of them meanwhile.
 * Where that is in doubt it does nothing, and the catalog refuses the commit.
 */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
public final class LateDependents {
  private final List<EntryChange> staged;
  private final Entries committed;
  private final Editor editor;
  private final Entries own;

  public LateDependents(List<EntryChange> staged, Entries committed, Editor editor) {
    this.staged = List.copyOf(staged);
    this.committed = committed;
    this.editor = editor;
    this.own = editor.entries();
  }

  /** Returns the staged conditions that no longer hold, each with one to stand in for it. */
  public Map<EntryChange, EntryChange> catchUp() {
    Map<EntryChange, EntryChange> renewed = new HashMap<>();
    List<Item> claimed = claimedSince();
    if (!followTypes(claimed)) {
      return renewed;
    }
    for (Item item : claimed) {
      renewed.put(new EntryChange.RequireNoChildren(item.id()), EntryChange.NOTHING);
    }
    followSchemas(renewed);
    return renewed;
  }

  /**
   * Whether another has made something of a type in a form that the transaction has done away with.
   * It can then never commit, and its statements would misread that one's copies.
   */
  public static boolean areStranded(List<EntryChange> staged, Entries committed, Entries own) {
    return staged.stream()
        .anyMatch(change ->
            change instanceof EntryChange.RequireNoChildren(long id)
                && own.byId(id) instanceof Item type
                && type.kind() == Entry.Kind.TYPE
                && Claims.committedOn(type, own).findAny().isPresent()
                && !hasOnlyGrown(type, staged, committed));
  }

  /** The entries that it has replaced, whose claims have all come after it last did so. */
  private List<Item> claimedSince() {
    Set<Long> settled = new LinkedHashSet<>();
    Set<Long> seenLate = new HashSet<>();
    for (EntryChange change : staged) {
      if (change instanceof EntryChange.RequireNoChildren(long id)) {
        settled.add(id);
      } else if (change instanceof EntryChange.Drop drop
          && committed.byId(drop.id()) instanceof Item claim
          && settled.contains(claim.parent())) {
        seenLate.add(claim.parent());
      }
    }
    return settled.stream()
        .filter(id -> !seenLate.contains(id))
        .flatMap(id -> Stream.ofNullable(own.byId(id)))
        .filter(item -> Claims.committedOn(item, own).findAny().isPresent())
        .filter(item -> item.kind() == Entry.Kind.TYPE || hasOnlyFollowed(item))
        .toList();
  }

  private boolean hasOnlyFollowed(Item item) {
    return committed.byId(item.id()) instanceof Item was
        && was.entry().name().equals(item.entry().name())
        && (item.kind() == Entry.Kind.TABLE || item.kind() == Entry.Kind.VIEW)
        && outline(was).equals(outline(item))
        && Claims.committedOn(item, own)
            .allMatch(id ->
                own.byId(id) instanceof Item late
                    && late.view() != null
                    && late.partition() == null);
  }

  /** What views of it rest on. */
  private static List<Object> outline(Item item) {
    return List.of(
        Editor.columns(item).stream()
            .map(column ->
                List.of(
                    column.id(), column.name(), Types.oid(column.type()), column.type().typmod()))
            .toList(),
        Optional.ofNullable(item.kind() == Entry.Kind.TABLE ? item.table().primaryKey() : null),
        item.access().owner());
  }

  /**
   * Whether it is an enum that has at no time had another name, or other labels but new ones. Its
   * own statements may have used a late user, whose copies know only the committed form.
   */
  private static boolean hasOnlyGrown(Item type, List<EntryChange> staged, Entries committed) {
    return committed.byId(type.id()) instanceof Item was
        && was.type().named() instanceof NamedType.Enumeration old
        && entriesIn(staged)
            .filter(entry -> entry.id() == type.id())
            .allMatch(entry ->
                StoredObject.fromBytes(entry.definition()) instanceof StoredObject.Rel rel
                    && rel.definition() instanceof Definition.Type(SqlType version)
                    && version.named() instanceof NamedType.Enumeration now
                    && now.with(old.labels()).equals(old)
                    && TypeChanges.keepsLabels(old, now));
  }

  private static Stream<Entry> entriesIn(List<EntryChange> staged) {
    return staged.stream().flatMap(change -> Stream.ofNullable(Rebase.entryOf(change)));
  }

  /** Says whether all that has claimed these may stay. */
  private boolean followTypes(List<Item> claimed) {
    List<Item> users =
        claimed.stream()
            .filter(item -> item.kind() == Entry.Kind.TYPE)
            .flatMap(type -> Claims.committedOn(type, own))
            .flatMap(id -> Stream.ofNullable(own.byId(id)))
            .distinct()
            .toList();
    TypeChanges changes = users.isEmpty() ? TypeChanges.NONE : TypeChanges.between(committed, own);
    if (!claimed.stream()
            .filter(item -> item.kind() == Entry.Kind.TYPE)
            .allMatch(type -> hasOnlyGrown(type, staged, committed))
        || !users.stream().allMatch(user -> user.equals(committed.byId(user.id())))) {
      return false;
    }
    users.forEach(user -> new TypeUsers(editor).follow(user, changes::applyTo));
    claimed.forEach(
        item -> Claims.settle(item, editor.entries()).forEach(editor.workspace()::stage));
    return true;
  }

  private void followSchemas(Map<EntryChange, EntryChange> renewed) {
    for (EntryChange change : staged) {
      if (change instanceof EntryChange.RequireUnchangedUnder(long id, long since)
          && since != own.definitionsAt()
          && committed.byId(id) != null
          && own.byId(id) != null
          && !hasStrandedType()) {
        renewed.put(change, new EntryChange.RequireUnchangedUnder(id, own.definitionsAt()));
      }
    }
  }

  /**
   * Whether a type that came late has its schema's former name in it. Nothing else has such names.
   */
  private boolean hasStrandedType() {
    Entries entries = editor.entries();
    return entries
        .ofKind(Entry.Kind.TYPE)
        .filter(type -> !type.isComposite())
        .anyMatch(
            type -> !type.type().declared().getFirst().schema().equals(entries.schemaName(type)));
  }
}
