package turntable.proxy.ddl;

import java.util.List;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.engineapi.LockMode;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.table.Constraints;
import turntable.proxy.ddl.table.ForeignKeys;
import turntable.proxy.ddl.trigger.NewTrigger;
import turntable.proxy.ddl.trigger.StoredTriggers;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Trigger;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.TriggerChange;

/** CREATE, ALTER, COMMENT ON and DROP TRIGGER, and the enabling and disabling of triggers. */
final class TriggerChanges {
  private final Editor editor;
  private final StoredTriggers stored;

  TriggerChanges(Editor editor) {
    this.editor = editor;
    this.stored = new StoredTriggers(editor);
  }

  /** Returns the command tag. */
  String apply(TriggerChange change) {
    return switch (change) {
      case TriggerChange.Create create -> {
        create(create);
        yield "CREATE TRIGGER";
      }
      case TriggerChange.Rename rename -> {
        rename(rename);
        yield "ALTER TRIGGER";
      }
      case TriggerChange.Comment(String name, var table, var text) -> {
        Item relation = editor.relation(table);
        Trigger trigger = get(relation, name);
        editor.rights().requireOwner(relation);
        stored.lock(relation, LockMode.SHARE_ROW_EXCLUSIVE);
        stored.change(
            List.of(relation),
            name,
            _ -> Stream.of(trigger.withComment("".equals(text) ? null : text)));
        yield "COMMENT";
      }
      case TriggerChange.Drop drop -> {
        drop(drop);
        yield "DROP TRIGGER";
      }
    };
  }

  private Item ableToHaveTriggers(QualifiedName name) {
    Item relation = editor.relation(name);
    if ((relation.kind() != Entry.Kind.TABLE && relation.kind() != Entry.Kind.VIEW)
        || relation.isMaterialized()
        || editor.entries().keepsLocks(relation)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "relation \"" + relation.name() + "\" cannot have triggers");
    }
    return relation;
  }

  private static Trigger get(Item relation, String name) {
    return StoredTriggers.find(relation, name)
        .orElseThrow(() -> missing(name, "table", relation.name()));
  }

  private static SqlException missing(String name, String noun, Object relation) {
    return new SqlException(
        SqlState.UNDEFINED_OBJECT,
        "trigger \"%s\" for %s \"%s\" does not exist".formatted(name, noun, relation));
  }

  private void create(TriggerChange.Create create) {
    Item relation = ableToHaveTriggers(create.table());
    Trigger old =
        create.orReplace() ? StoredTriggers.find(relation, create.name()).orElse(null) : null;
    Trigger made =
        new NewTrigger(create, relation, editor)
            .define(old == null ? editor.workspace().newId() : old.id());
    stored.lock(relation, LockMode.SHARE_ROW_EXCLUSIVE);
    if (old != null && old.parentId() != 0) {
      throw StoredTriggers.duplicate(old.name(), relation, "is an internal or a child trigger");
    }
    if (create.orReplace()) {
      stored.change(
          stored.holders(relation, made.forEachRow() || (old != null && old.forEachRow())),
          made.name(),
          each -> {
            if (each.constraint() != null) {
              throw StoredTriggers.duplicate(each.name(), relation, "is a constraint trigger");
            }
            return Stream.empty();
          });
    }
    if (made.constraint() != null
        && StoredTriggers.find(relation, made.name()).isEmpty()
        && relation.kind() == Entry.Kind.TABLE
        && new Constraints(editor).exists(relation, made.name())) {
      throw new SqlException(
          SqlState.UNIQUE_VIOLATION,
          "constraint \"%s\" for relation \"%s\" already exists"
              .formatted(made.name(), relation.name()));
    }
    stored.add(relation, old == null ? made : made.withComment(old.comment()));
  }

  private void rename(TriggerChange.Rename rename) {
    Item relation = ableToHaveTriggers(rename.table());
    editor.rights().requireOwner(relation);
    stored.lock(relation, LockMode.ACCESS_EXCLUSIVE);
    Trigger trigger = get(relation, rename.name());
    if (trigger.parentId() != 0) {
      throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "cannot rename trigger \"%s\" on table \"%s\""
                  .formatted(trigger.name(), relation.name()))
          .with('H', "Rename the trigger on the partitioned table instead.");
    }
    if (trigger.name().equals(rename.newName())) {
      throw StoredTriggers.duplicate(trigger.name(), relation, "already exists");
    }
    stored.change(
        stored.holders(relation, trigger.forEachRow()),
        trigger.name(),
        each -> Stream.of(each.withName(rename.newName())));
  }

  private void drop(TriggerChange.Drop drop) {
    if (drop.ifExists() && editor.findRelation(drop.table()) == null) {
      editor.skip(
          true,
          new SqlException(
              SqlState.UNDEFINED_TABLE, "relation \"" + drop.table() + "\" does not exist"));
      return;
    }
    Item relation = editor.relation(drop.table());
    if (drop.ifExists() && StoredTriggers.find(relation, drop.name()).isEmpty()) {
      editor.skip(true, missing(drop.name(), "relation", drop.table()));
      return;
    }
    Trigger trigger = get(relation, drop.name());
    editor.rights().requireOwner(relation);
    if (trigger.parentId() != 0) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop trigger %s on table %s because trigger %s on table %s requires it"
              .formatted(
                  trigger.name(),
                  relation.name(),
                  trigger.name(),
                  PartitionTree.of(relation, editor.entries()).parent(relation).name()));
    }
    stored.drop(relation, trigger);
  }

  /** With {@code only}, the partitions' copies stay as they are. */
  void set(Item table, SchemaChange.SetTriggers set, boolean only) {
    if (table.partition() == null) {
      Editor.ordinaryTable(table);
    }
    Item whole = PartitionTree.of(table, editor.entries()).table();
    if (set.withKeys() && editor.entries().hasForeignKeys(whole.id())) {
      if (table.partition() != null || (only && table.partitioning() != null)) {
        throw SqlException.unsupported(
            "enabling or disabling a foreign key for only a part of a partitioned table");
      }
      new ForeignKeys(editor).enforce(table, set.mode() != Trigger.Mode.DISABLED);
    }
    String name = set.name();
    for (Trigger trigger : name == null ? table.triggers() : List.of(get(table, name))) {
      stored.change(
          stored.holders(table, trigger.forEachRow() && !only),
          trigger.name(),
          each -> Stream.of(each.with(set.mode())));
    }
  }
}
