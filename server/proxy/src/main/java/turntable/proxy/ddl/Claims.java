package turntable.proxy.ddl;

import java.util.stream.Stream;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.metadata.Entries;
import turntable.metadata.Item;

/**
 * Keeps a relation from being dropped or changed by a session that has not seen its newest view,
 * index or sequence. The catalog cannot read definitions, but it knows each entry's children. So a
 * new dependent leaves a claim, an empty child, under each committed relation that it rests on, and
 * whoever changes that relation removes the claims that it has seen and commits only if none is
 * left.
 */
public final class Claims {
  private Claims() {}

  static void make(Item dependent, Editor editor) {
    for (long id : dependent.supports()) {
      Item support = editor.entries().byId(id);
      if (support != null
          && support.entry().name().space() == Entry.Space.RELATION
          && support.entry().definedAt() != 0
          && !editor.isTemporary(support)
          && editor.entries().byName(name(id, dependent)) == null) {
        editor.relyOn(support);
        editor
            .workspace()
            .stage(
                new EntryChange.Create(
                    new Entry(
                        name(id, dependent),
                        editor.workspace().newId(),
                        Entry.Kind.RECORD,
                        0,
                        new byte[0]),
                    Engine.A));
      }
    }
  }

  /** Removes the claims that an entry has made. */
  public static Stream<EntryChange> withdraw(Item dependent, Entries entries) {
    return dependent.supports().stream()
        .distinct()
        .flatMap(id -> Stream.ofNullable(entries.byName(name(id, dependent))))
        .map(Claims::drop);
  }

  /** Removes the claims on a relation, and fails the commit if another has come since. */
  static Stream<EntryChange> settle(Item relation, Entries entries) {
    return relation.entry().name().space() != Entry.Space.RELATION
            || relation.entry().definedAt() == 0
        ? Stream.empty()
        : Stream.concat(
            entries.recordsUnder(relation.id()).map(Claims::drop),
            Stream.of(new EntryChange.RequireNoChildren(relation.id())));
  }

  private static EntryChange drop(Item claim) {
    return new EntryChange.Drop(claim.id(), claim.entry().definedAt());
  }

  private static Entry.Name name(long support, Item dependent) {
    return new Entry.Name(Entry.Space.RECORD, support, "claim/" + dependent.id());
  }
}
