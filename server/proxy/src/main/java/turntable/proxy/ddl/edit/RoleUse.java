package turntable.proxy.ddl.edit;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Access;
import turntable.sql.schema.EventTrigger;
import turntable.sql.schema.Extension;
import turntable.sql.schema.StoredObject;

/** Keeps every owner, grantee and group a role that exists. */
public final class RoleUse {
  private RoleUse() {}

  public static void requireUnused(Item role, Entries entries) {
    Stream.of(Entry.Kind.values())
        .filter(kind -> kind != Entry.Kind.RECORD)
        .flatMap(entries::ofKind)
        .filter(item -> rolesOf(item).anyMatch(id -> id == role.id()))
        .findFirst()
        .ifPresent(item -> {
          throw new SqlException(
                  SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                  "role \""
                      + role.name()
                      + "\" cannot be dropped because some objects depend on it")
              .with('D', describeUse(item));
        });
  }

  private static String describeUse(Item item) {
    return switch (item.kind()) {
      case ROLE -> "Role " + item.name() + " has become its member.";
      case SETTING -> "It has rights on the cluster's first database.";
      default -> "It owns, or has rights on, " + item.noun() + " " + item.name() + ".";
    };
  }

  /**
   * Checks a transaction's changes against the newest entries, and gives the conditions that keep
   * the answer true until they commit.
   */
  public static List<EntryChange> atCommit(List<EntryChange> staged, Entries committed) {
    Entries after = committed.with(staged);
    Set<Long> named = new HashSet<>();
    List<EntryChange> conditions = new ArrayList<>();
    for (EntryChange change : staged) {
      if (change instanceof EntryChange.Create create) {
        rolesOf(after.byId(create.entry().id())).forEach(named::add);
      } else if (change instanceof EntryChange.Replace replace) {
        List<Long> before = rolesOf(committed.byId(replace.entry().id())).toList();
        rolesOf(after.byId(replace.entry().id()))
            .filter(id -> !before.contains(id))
            .forEach(named::add);
      } else if (change instanceof EntryChange.Drop drop) {
        Item dropped = committed.byId(drop.id());
        if (dropped != null && dropped.kind() == Entry.Kind.ROLE) {
          requireUnused(dropped, after);
          conditions.add(new EntryChange.RequireUnchanged(committed.definitionsAt()));
        }
      }
    }
    for (long id : named) {
      Item role = after.byId(id);
      if (role == null) {
        throw dropped(id);
      }
      if (role.entry().definedAt() != 0) {
        conditions.add(new EntryChange.Require(id, role.entry().definedAt()));
      }
    }
    return conditions;
  }

  static SqlException dropped(long roleId) {
    return new SqlException(
        SqlState.UNDEFINED_OBJECT, "role " + roleId + " was concurrently dropped");
  }

  private static Stream<Long> rolesOf(@Nullable Item item) {
    if (item == null || item.kind() == Entry.Kind.RECORD) {
      return Stream.empty();
    }
    return item.object() instanceof StoredObject.Role role
        ? role.memberOf().stream()
        : holders(item);
  }

  /** Its owner, and those who have rights on it. */
  static Stream<Long> holders(@Nullable Item item) {
    return item != null
            && (item.object() instanceof StoredObject.Schema
                || item.object() instanceof StoredObject.Rel)
        ? Stream.concat(
                Stream.concat(Stream.of(item.access().owner()), namedIn(item.object())),
                item.access().grants().stream().map(Access.Grant::grantee))
            .filter(id -> id != Access.PUBLIC && id != Access.NO_ROLE)
        : Stream.empty();
  }

  private static Stream<Long> namedIn(StoredObject object) {
    return object instanceof StoredObject.Schema schema
        ? Stream.concat(
            Stream.concat(
                schema.extensions().stream().map(Extension::owner),
                schema.eventTriggers().stream().map(EventTrigger::owner)),
            schema.defaults().stream()
                .flatMap(each ->
                    Stream.concat(
                        Stream.of(each.role()), each.grants().stream().map(Access.Grant::grantee))))
        : Stream.empty();
  }
}
