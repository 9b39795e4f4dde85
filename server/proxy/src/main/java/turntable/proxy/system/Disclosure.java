package turntable.proxy.system;

import static turntable.sql.schema.Access.Privilege.INSERT;
import static turntable.sql.schema.Access.Privilege.REFERENCES;
import static turntable.sql.schema.Access.Privilege.SELECT;
import static turntable.sql.schema.Access.Privilege.UPDATE;

import java.util.EnumSet;
import java.util.Set;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.sql.schema.Access.Privilege;

/** Which rights on a relation show it in a system view. Its owner always sees it. */
enum Disclosure {
  ANY_RIGHT(EnumSet.allOf(Privilege.class)),
  COLUMN_RIGHT(EnumSet.of(SELECT, INSERT, UPDATE, REFERENCES)),
  MORE_THAN_SELECT(EnumSet.complementOf(EnumSet.of(SELECT))),
  OWNER(Set.of());

  @SuppressWarnings("ImmutableEnumChecker") // It is a copy that cannot be changed.
  private final Set<Privilege> enough;

  Disclosure(Set<Privilege> enough) {
    this.enough = Set.copyOf(enough);
  }

  boolean shows(RelationInfo relation, Directory directory) {
    Item item = directory.tableOf(relation).item();
    Rights rights = directory.rights();
    if (item == null) {
      return enough.contains(SELECT) || rights.administrator();
    }
    return !directory.isOtherTemp(relation.schema())
        && (rights.actsAs(item.access().owner())
            || enough.stream().anyMatch(privilege -> rights.allows(item, privilege)));
  }
}
