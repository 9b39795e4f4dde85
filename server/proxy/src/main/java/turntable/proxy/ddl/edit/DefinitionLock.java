package turntable.proxy.ddl.edit;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.engineapi.LockMode;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.plan.NameContext;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.sql.type.NamedType;

/**
 * A lock that makes a change to the entries wait where it would in PostgreSQL. There an object's
 * comment, its own row and a role's memberships are locked apart. A table as a whole has a lock of
 * its own.
 *
 * @param key an entry's id, or a negative number for one part of it or for a name
 * @param id the entry that it guards, or 0
 * @param name the name that it guards, or null
 */
public record DefinitionLock(long key, LockMode mode, long id, Entry.@Nullable Name name) {
  /** What the lock keeps as it is. */
  public @Nullable Item subjectIn(Entries entries) {
    return name != null ? entries.byName(name) : entries.byId(id);
  }

  /** For the changes that lead from one state of the entries to another. */
  public static List<DefinitionLock> of(List<EntryChange> changes, Entries before, Entries after) {
    Needs needs = new Needs(before, new ArrayList<>());
    for (EntryChange change : changes) {
      if (change instanceof EntryChange.Create(Entry entry, var _)) {
        needs.toChange(null, after.byId(entry.id()));
      } else if (change instanceof EntryChange.Replace(Entry entry, var _)) {
        needs.toChange(before.byId(entry.id()), after.byId(entry.id()));
      } else if (change instanceof EntryChange.Drop drop) {
        needs.toDrop(before.byId(drop.id()));
      } else if (change instanceof EntryChange.Require require) {
        needs.toUse(require.id(), Entry.Kind.SEQUENCE);
      }
    }
    return needs.locks().stream().distinct().toList();
  }

  private record Needs(Entries before, List<DefinitionLock> locks) {
    private boolean isShared(@Nullable Item item) {
      Item schema =
          item == null || item.kind() == Entry.Kind.SCHEMA ? item : before.byId(item.parent());
      return item != null
          && item.entry().definedAt() != 0
          && (schema == null
              || schema.kind() != Entry.Kind.SCHEMA
              || !schema.name().startsWith(NameContext.TEMP_PREFIX));
    }

    private static boolean goesWithTable(Item item) {
      return item.kind() == Entry.Kind.RECORD || item.kind() == Entry.Kind.CONSTRAINT;
    }

    void toUse(long id, Entry.Kind kind) {
      Item item = before.byId(id);
      if (item != null && item.kind() == kind && isShared(item)) {
        whole(item, LockMode.ACCESS_SHARE);
      }
    }

    void toDrop(@Nullable Item item) {
      if (item != null && !goesWithTable(item) && isShared(item)) {
        if (item.kind() != Entry.Kind.TABLE) {
          whole(item, LockMode.ACCESS_EXCLUSIVE);
        }
        if (item.kind() != Entry.Kind.INDEX) {
          part(item, "row");
        }
      }
    }

    void toChange(@Nullable Item old, @Nullable Item now) {
      if (now == null || goesWithTable(now)) {
        return;
      }
      Entry.Name name = now.entry().name();
      boolean placed = old == null || !old.entry().name().equals(name);
      if (placed && (name.parent() == 0 || isShared(before.byId(name.parent())))) {
        toUse(name.parent(), Entry.Kind.SCHEMA);
        locks.add(new DefinitionLock(keyOf(name.toString()), LockMode.EXCLUSIVE, 0, name));
      }
      gained(RoleUse.holders(old), RoleUse.holders(now)).forEach(id -> toUse(id, Entry.Kind.ROLE));

      gained(types(old), types(now)).forEach(id -> toUse(id, Entry.Kind.TYPE));
      if (old == null || !isShared(old)) {
        return;
      }
      if (old.kind() != Entry.Kind.TABLE) {
        toReplace(old, now, placed);
      } else if (placed
          || !now.access().equals(old.access())
          || now.table().nextColumnId() != old.table().nextColumnId()) {
        part(old, "row");
      }
    }

    private void toReplace(Item old, Item now, boolean renamed) {
      boolean commented = false;
      boolean rewritten = renamed;
      switch (now.object()) {
        case StoredObject.Schema schema -> {
          commented =
              !Objects.equals(schema.comment(), ((StoredObject.Schema) old.object()).comment());
          rewritten |= !schema.access().equals(old.access());
          if (renamed) {
            whole(old, LockMode.ACCESS_EXCLUSIVE);
          }
        }
        case StoredObject.Rel rel -> {
          commented = !rel.comments().equals(old.rel().comments());
          boolean redefined = !Objects.equals(meaning(old), meaning(now));
          if (old.kind() == Entry.Kind.TYPE && redefined) {
            whole(old, LockMode.EXCLUSIVE);
          } else if (old.kind() == Entry.Kind.SEQUENCE && renamed) {
            whole(old, LockMode.ACCESS_EXCLUSIVE);
          }
          rewritten |=
              !rel.access().equals(old.access()) || (redefined && old.kind() != Entry.Kind.TYPE);
        }
        case StoredObject.Role role -> toReplace(old, role);
        case StoredObject.Index _ -> {
          commented = renamed;
          rewritten = false;
        }
        case StoredObject.Setting _, StoredObject.ForeignKey _ -> rewritten = true;
      }
      if (commented) {
        whole(old, LockMode.SHARE_UPDATE_EXCLUSIVE);
      }
      if (rewritten) {
        part(old, "row");
      }
    }

    private void toReplace(Item old, StoredObject.Role now) {
      StoredObject.Role was = old.role();
      if (!now.settings().equals(was.settings())) {
        whole(old, LockMode.ACCESS_SHARE);
        part(old, "settings");
      }
      Stream.concat(
              gained(was.memberOf().stream(), now.memberOf().stream()),
              gained(now.memberOf().stream(), was.memberOf().stream()))
          .forEach(group -> part(old, "member of " + group));
      if (now.administrator() != was.administrator()
          || now.login() != was.login()
          || now.connectionLimit() != was.connectionLimit()
          || !Objects.equals(now.verifier(), was.verifier())) {
        part(old, "row");
      }
    }

    /** Leaves out what changes when others are renamed. */
    private static @Nullable Object meaning(Item item) {
      return switch (item.rel().definition()) {
        case Definition.Type type ->
            ((NamedType.Declared) Objects.requireNonNull(type.type().named())).at("", "");
        case Definition.View view -> view.query();
        case Definition.Callable routine -> routine;
        default -> null;
      };
    }

    private static Stream<Long> types(@Nullable Item item) {
      return item != null && item.object() instanceof StoredObject.Rel rel
          ? rel.typeIds().stream()
          : Stream.empty();
    }

    private static Stream<Long> gained(Stream<Long> before, Stream<Long> after) {
      List<Long> had = before.toList();
      return after.filter(id -> !had.contains(id));
    }

    private void whole(Item item, LockMode mode) {
      locks.add(new DefinitionLock(item.id(), mode, item.id(), null));
    }

    private void part(Item item, String part) {
      locks.add(
          new DefinitionLock(keyOf(item.id() + " " + part), LockMode.EXCLUSIVE, item.id(), null));
    }

    private static long keyOf(String text) {
      return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits()
          | Long.MIN_VALUE;
    }
  }
}
