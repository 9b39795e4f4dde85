package turntable.proxy.transaction;

import java.util.List;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.sql.schema.Access;
import turntable.sql.schema.EventTrigger;
import turntable.sql.schema.StoredObject;

/**
 * Takes the roles that have since been dropped out of past definitions, since no dump could name
 * them. Their grants go, and what they owned is the oldest administrator's.
 */
record DroppedRoles(Entries entries) {
  static Entries removedFrom(Entries entries) {
    DroppedRoles dropped = new DroppedRoles(entries);
    return entries.with(entries.withPast().flatMap(dropped::changeOf).toList());
  }

  private Stream<EntryChange> changeOf(Item item) {
    StoredObject shown =
        switch (item.object()) {
          case StoredObject.Rel rel -> rel.with(without(rel.access()));
          case StoredObject.Schema schema ->
              schema
                  .with(without(schema.access()))
                  .withEventTriggers(schema.eventTriggers().stream().map(this::without).toList())
                  .withDefaults(
                      schema.defaults().stream()
                          .filter(each -> exists(each.role()))
                          .map(each ->
                              new Access.Default(
                                  each.id(), each.role(), each.kind(), without(each.grants())))
                          .toList());
          case StoredObject other -> other;
        };
    return showing(item, shown);
  }

  /** The change, if any is needed, after which an item reads as {@code shown}. */
  static Stream<EntryChange> showing(Item item, StoredObject shown) {
    Entry entry = item.entry();
    return shown.equals(item.object())
        ? Stream.empty()
        : Stream.of(
            new EntryChange.Replace(
                new Entry(
                    entry.name(), entry.id(), entry.kind(), entry.definedAt(), shown.toBytes()),
                entry.definedAt()));
  }

  private Access without(Access access) {
    return new Access(heirOf(access.owner()), without(access.grants()));
  }

  private EventTrigger without(EventTrigger old) {
    return new EventTrigger(
        old.id(), old.name(), heirOf(old.owner()), old.functionId(), old.tags(), old.enabled());
  }

  private List<Access.Grant> without(List<Access.Grant> grants) {
    return grants.stream().filter(grant -> exists(grant.grantee())).toList();
  }

  private long heirOf(long owner) {
    return exists(owner) ? owner : Rights.oldestAdministrator(entries);
  }

  private boolean exists(long role) {
    return role == Access.PUBLIC || role == Access.NO_ROLE || entries.byId(role) != null;
  }
}
