package turntable.proxy.ddl;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.metadata.Rights;
import turntable.proxy.ddl.access.Grants;
import turntable.proxy.ddl.access.Roles;
import turntable.proxy.ddl.edit.ClusterSettings;
import turntable.proxy.ddl.edit.Defaults;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.option.ReplicaIdentities;
import turntable.proxy.ddl.option.StatisticsTargets;
import turntable.proxy.ddl.option.StorageOptions;
import turntable.proxy.ddl.sequence.StoredSequences;
import turntable.proxy.ddl.table.Columns;
import turntable.proxy.ddl.table.Constraints;
import turntable.proxy.ddl.table.ForeignKeys;
import turntable.proxy.ddl.table.Indexes;
import turntable.proxy.ddl.table.MaterializedViews;
import turntable.proxy.ddl.table.PartitionConstraints;
import turntable.proxy.ddl.table.PartitionIndexes;
import turntable.proxy.ddl.table.PartitionUpkeep;
import turntable.proxy.ddl.table.Partitions;
import turntable.proxy.ddl.table.Targets;
import turntable.proxy.ddl.type.UserTypes;
import turntable.proxy.ddl.view.Views;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.SchemaChange.*;
import turntable.sql.syntax.SchemaChange.AddColumn;
import turntable.sql.syntax.SchemaChange.AddConstraint;
import turntable.sql.syntax.SchemaChange.AddIdentity;
import turntable.sql.syntax.SchemaChange.AdoptIndex;
import turntable.sql.syntax.SchemaChange.Alter;
import turntable.sql.syntax.SchemaChange.Alteration;
import turntable.sql.syntax.SchemaChange.ChangeIdentity;
import turntable.sql.syntax.SchemaChange.ChangeSequence;
import turntable.sql.syntax.SchemaChange.ChangeStorage;
import turntable.sql.syntax.SchemaChange.DropColumn;
import turntable.sql.syntax.SchemaChange.DropConstraint;
import turntable.sql.syntax.SchemaChange.DropExpression;
import turntable.sql.syntax.SchemaChange.DropIdentity;
import turntable.sql.syntax.SchemaChange.OwnedBy;
import turntable.sql.syntax.SchemaChange.RenameColumn;
import turntable.sql.syntax.SchemaChange.RenameConstraint;
import turntable.sql.syntax.SchemaChange.RenameTo;
import turntable.sql.syntax.SchemaChange.SetDefault;
import turntable.sql.syntax.SchemaChange.SetEngine;
import turntable.sql.syntax.SchemaChange.SetNotNull;
import turntable.sql.syntax.SchemaChange.SetOwner;
import turntable.sql.syntax.SchemaChange.SetRowSecurity;
import turntable.sql.syntax.SchemaChange.SetSchema;
import turntable.sql.syntax.SchemaChange.SetType;
import turntable.sql.syntax.SchemaChange.ValidateConstraint;

/** ALTER TABLE, VIEW, INDEX, SEQUENCE and SCHEMA. */
final class Alterations {
  private final Editor editor;

  Alterations(Editor editor) {
    this.editor = editor;
  }

  void alter(Alter alter) {
    if (alter.ifExists() && editor.findRelation(alter.name()) == null) {
      editor.skip(
          true,
          new SqlException(
              SqlState.UNDEFINED_TABLE, "relation \"" + alter.name().name() + "\" does not exist"));
      return;
    }
    if (alter.alterations().size() > 1
        && alter.alterations().stream().anyMatch(SetEngine.class::isInstance)) {
      throw SqlException.unsupported("SET ENGINE together with other changes");
    }
    Item before = named(alter);
    if (alter.name().only()
        && before.partitioning() != null
        && !alter.alterations().stream().allMatch(Alterations::suitsOnly)) {
      throw SqlException.unsupported("this change to ONLY a partitioned table");
    }
    if (before.isMaterialized()
        && !alter.alterations().stream().allMatch(MaterializedViews::allows)) {
      Editor.ordinaryTable(before);
    }
    if (before.kind() == Entry.Kind.TABLE
        && !(alter.alterations().getFirst() instanceof SetEngine)) {
      editor.rights().requireOwner(before);
      editor.workspace().lock(before);
      new StoredSequences(editor).recordOwners(before);
    } else if (!(alter.alterations().getFirst() instanceof ChangeSequence)) {
      new StoredSequences(editor).lock(before);
    }
    if (!alter.alterations().stream()
        .allMatch(each ->
            each instanceof RenameTo
                || each instanceof RenameColumn
                || each instanceof RenameConstraint
                || each instanceof SetSchema
                || each instanceof SetEngine)) {
      if (before.partitioning() != null
          && (alter.name().only()
              || alter.alterations().stream().allMatch(Alterations::sparesPartitions))) {
        editor.workspace().requireNoCursorOn(before, "ALTER TABLE");
      } else {
        editor.workspace().requireIdle(before, "ALTER TABLE");
      }
    }
    List<SetType> retypes =
        alter.alterations().stream()
            .filter(SetType.class::isInstance)
            .map(SetType.class::cast)
            .toList();
    Set<String> converted =
        retypes.isEmpty() ? Set.of() : new Columns(editor, before).readByUsing(retypes);
    if (!retypes.isEmpty()) {
      new Columns(editor, before).retypeSequences(retypes);
    }
    Map<Pass, List<Alteration>> passes = new EnumMap<>(Pass.class);
    for (Alteration alteration : alter.alterations()) {
      passes
          .computeIfAbsent(Pass.of(alteration, converted), _ -> new ArrayList<>())
          .add(alteration);
    }
    passes.forEach((pass, alterations) -> {
      if (pass == Pass.TYPES) {
        new Columns(editor, named(alter)).setTypes(retypes);
        retypes.forEach(
            set -> new PartitionUpkeep(editor).completeIndexesOn(named(alter), set.column()));
      } else {
        for (Alteration alteration : alterations) {
          apply(named(alter), alteration, alter.name().only());
          if (alteration instanceof SetDefault set
              && before.partitioning() != null
              && !alter.name().only()) {
            new PartitionUpkeep(editor).passDefaultDown(editor.get(before.id()), set.column());
          }
        }
      }
    });
  }

  /** PostgreSQL makes these whatever checks are waiting in the table's partitions. */
  private static boolean sparesPartitions(Alteration alteration) {
    return suitsOnly(alteration)
        ? !(alteration instanceof SetDefault)
        : alteration instanceof SchemaChange.Detach || alteration instanceof ChangeStorage;
  }

  /** The changes that pg_dump makes to a partitioned table and then to each partition. */
  private static boolean suitsOnly(Alteration alteration) {
    return alteration instanceof SchemaChange.Attach
        || alteration instanceof SetDefault
        || alteration instanceof SchemaChange.SetStatistics
        || alteration instanceof SetOwner
        || alteration instanceof SetRowSecurity
        || alteration instanceof SchemaChange.SetReplicaIdentity
        || alteration instanceof SchemaChange.SetTriggers
        || alteration instanceof AddConstraint(SchemaChange.KeyConstraint _);
  }

  private Item named(Alter alter) {
    Item item = Targets.named(alter.kind(), alter.name(), false, editor);
    editor.rights().requireOwner(item);
    return item;
  }

  private void apply(Item item, Alteration alteration, boolean only) {
    if (item.partition() != null && alterPartition(item, alteration, only)) {
      return;
    }
    if (item.kind() == Entry.Kind.TYPE
        && !(alteration instanceof RenameTo
            || alteration instanceof SetSchema
            || alteration instanceof SetOwner)) {
      new UserTypes(editor).alter(item, alteration);
      return;
    }
    switch (alteration) {
      case SetEngine set -> {
        editor.rights().requireAdministrator("move a table to another engine");
        editor
            .workspace()
            .flip(
                Editor.ofKind(item, Entry.Kind.TABLE),
                ClusterSettings.engine(set.engine()),
                set.force());
      }
      case AddColumn add -> new Columns(editor, item).add(add);
      case DropColumn drop -> new Columns(editor, item).drop(drop);
      case RenameColumn _ when item.kind() == Entry.Kind.VIEW ->
          throw SqlException.unsupported("renaming a view's column");
      case RenameColumn rename -> new Columns(editor, item).rename(rename);
      case SetDefault _ when item.kind() == Entry.Kind.VIEW ->
          throw SqlException.unsupported("a default for a view's column");
      case SetDefault set -> new Columns(editor, item).setDefault(set);
      case SetNotNull set -> new Columns(editor, item).setNotNull(set);
      case SetType set -> new Columns(editor, item).setTypes(List.of(set));
      case AddIdentity add -> new Columns(editor, item).addIdentity(add);
      case DropIdentity drop -> new Columns(editor, item).dropIdentity(drop);
      case AddConstraint add ->
          new Constraints(editor)
              .add(Editor.ofKind(item, Entry.Kind.TABLE), add.constraint(), only);
      case DropConstraint drop -> {
        if (hasConstraint(item, drop.name(), drop.ifExists())) {
          new Constraints(editor).dropWithViews(item, drop.name(), drop.cascade());
        }
      }
      case RenameConstraint rename -> {
        if (hasConstraint(item, rename.name(), false)) {
          new Constraints(editor).rename(item, rename.name(), rename.newName());
        }
      }
      case SchemaChange.AddLabel _, SchemaChange.RenameLabel _ ->
          throw new IllegalStateException(item.name() + " is no type");
      case SchemaChange.Attach attach -> new Partitions(editor).attach(item, attach);
      case SchemaChange.Detach detach -> new Partitions(editor).detach(item, detach.partition());
      case RenameTo rename -> rename(item, rename.newName());
      case SetSchema set -> move(item, editor.schema(set.schema()));
      case SetOwner set -> setOwner(item, editor.role(set.role()));
      case ChangeSequence change ->
          new StoredSequences(editor).change(Editor.ofKind(item, Entry.Kind.SEQUENCE), change);
      case ChangeIdentity change -> new Columns(editor, item).changeIdentity(change);
      case DropExpression drop -> new Columns(editor, item).dropExpression(drop);
      case AdoptIndex adopt ->
          new Constraints(editor).adopt(Editor.ofKind(item, Entry.Kind.TABLE), adopt);
      case ValidateConstraint validate -> {
        hasConstraint(item, validate.name(), false);
        ForeignKeys keys = new ForeignKeys(editor);
        if (Indexes.of(item, editor).stream()
            .anyMatch(index ->
                index.name().equals(validate.name()) && Indexes.index(index).isConstraint())) {
          throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE,
              "constraint \"%s\" of relation \"%s\" is not a foreign key or check constraint"
                  .formatted(validate.name(), item.name()));
        }
        keys.find(item, validate.name())
            .ifPresentOrElse(
                keys::validate, () -> new Constraints(editor).validate(item, validate.name()));
      }
      case SchemaChange.RetimeConstraint retime -> {
        hasConstraint(item, retime.name(), false);
        new ForeignKeys(editor).retime(item, retime);
      }
      case SchemaChange.SetTriggers set -> new TriggerChanges(editor).set(item, set, only);
      case ChangeStorage change when item.kind() == Entry.Kind.VIEW && item.partition() == null ->
          new Views(editor).changeOptions(item, change);
      case ChangeStorage change -> changeStorage(Editor.ofKind(item, Entry.Kind.TABLE), change);
      case SetRowSecurity set -> setRowSecurity(Editor.ofKind(item, Entry.Kind.TABLE), set);
      case SchemaChange.SetReplicaIdentity set ->
          ReplicaIdentities.set(Editor.ofKind(item, Entry.Kind.TABLE), set, editor);
      case SchemaChange.SetStatistics set -> StatisticsTargets.set(item, set, only, editor);
      case OwnedBy owned -> {
        requireNoIdentity(Editor.ofKind(item, Entry.Kind.SEQUENCE));
        new StoredSequences(editor).setOwningTable(item, owned.column());
      }
    }
  }

  /** Whether the alteration is one that means something else for a partition, and is now done. */
  private boolean alterPartition(Item partition, Alteration alteration, boolean only) {
    switch (alteration) {
      case SetRowSecurity set -> setRowSecurity(partition, set);
      case SchemaChange.SetReplicaIdentity set -> ReplicaIdentities.set(partition, set, editor);
      case SetEngine _ ->
          apply(PartitionTree.of(partition, editor.entries()).table(), alteration, false);
      case AddConstraint(SchemaChange.KeyConstraint key) ->
          new PartitionIndexes(editor).addKey(partition, key, only);
      case AddConstraint(SchemaChange.ForeignKeyConstraint key) ->
          new PartitionConstraints(editor).add(partition, key);
      case DropConstraint drop -> {
        return new PartitionConstraints(editor).drop(partition, drop.name())
            || new PartitionIndexes(editor).dropKey(partition, drop);
      }
      case SetDefault set when !Editor.column(partition, set.column()).generated() -> {
        Definition.TableColumn column = Editor.column(partition, set.column());
        Definition.TableColumn changed =
            column.withDefault(
                set.value() == null ? null : Defaults.stored(set.value(), column, editor),
                Definition.Identity.NONE);
        Columns.change(partition, each -> each.equals(column) ? changed : each, editor);
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  private void requireNoIdentity(Item sequence) {
    if (StoredSequences.isOfIdentity(sequence, editor)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot change ownership of identity sequence");
    }
  }

  private void changeStorage(Item table, ChangeStorage change) {
    StoredObject.Rel rel = table.rel();
    List<String> options = new ArrayList<>(rel.options());
    change
        .options()
        .forEach(option -> options.removeIf(old -> old.startsWith(option.name() + "=")));
    if (change.set()) {
      options.addAll(StorageOptions.of(change.options(), table.partitioning() != null));
    }
    editor.replace(table, rel.withOptions(options));
  }

  private void setRowSecurity(Item table, SetRowSecurity set) {
    StoredObject.Rel rel = table.rel();
    String mark =
        set.forOwner() ? StoredObject.Rel.FORCED_ROW_SECURITY : StoredObject.Rel.ROW_SECURITY;
    editor.replace(table, rel.marked(mark, set.on()));
  }

  private boolean hasConstraint(Item table, String name, boolean ifExists) {
    return new Constraints(editor).exists(Editor.ofKind(table, Entry.Kind.TABLE), name)
        || editor.skip(
            ifExists,
            new SqlException(
                SqlState.UNDEFINED_OBJECT,
                "constraint \"" + name + "\" of relation \"" + table.name() + "\" does not exist"));
  }

  private void rename(Item item, String name) {
    if (item.kind() == Entry.Kind.SCHEMA) {
      Grants.requireCreateOnDatabase(editor);
      SchemaChanges.claimSchema(name, false, editor);
      Entries before = editor.entries();
      editor
          .workspace()
          .stage(new EntryChange.RequireUnchangedUnder(item.id(), before.definitionsAt()));
      editor.replace(item, editor.entries().schemaEntry(name), item.object());
      new UserTypes(editor).followSchema(item, name);

    } else if (item.object() instanceof StoredObject.Index index
        && index.kind() != StoredObject.IndexKind.PLAIN
        && editor.get(index.tableId()).partition() == null) {
      new Constraints(editor).rename(editor.get(index.tableId()), item.name(), name);
    } else {
      place(item, editor.get(item.parent()), name);
    }
  }

  private void move(Item item, Item schema) {
    if (item.kind() == Entry.Kind.INDEX
        || item.kind() == Entry.Kind.SCHEMA
        || editor.isTemporary(item)) {
      throw SqlException.unsupported("moving this " + item.noun() + " to another schema");
    }
    requireUnowned(item, "move an owned sequence into another schema");
    if (schema.id() == item.parent()) {
      return;
    }
    editor
        .entries()
        .dependents(item.id())
        .filter(part -> part.kind() == Entry.Kind.INDEX || part.kind() == Entry.Kind.SEQUENCE)
        .forEach(part -> place(part, schema, part.name()));
    place(item, schema, item.name());
  }

  private void place(Item item, Item schema, String name) {
    editor.requireCreate(schema);
    if (item.kind() == Entry.Kind.TYPE) {
      new UserTypes(editor).place(item, schema, name);
      return;
    }
    editor.claim(schema.id(), name, false);
    Item newest = editor.get(item.id());
    editor.replace(newest, Editor.relationName(schema.id(), name), newest.object());
  }

  private static void requireUnowned(Item item, String what) {
    if (item.kind() == Entry.Kind.SEQUENCE
        && ((Definition.Sequence) item.rel().definition()).ownerTableId() != 0) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "cannot " + what)
          .with('D', "Sequence \"" + item.name() + "\" is linked to a table.");
    }
  }

  void setOwner(Item item, Item owner) {
    if (item.kind() == Entry.Kind.SEQUENCE && item.access().owner() != owner.id()) {
      requireUnowned(item, "change the owner of an owned sequence");
    }
    Roles.requireMember(owner, editor);
    if (item.kind() != Entry.Kind.INDEX
        && item.access().owner() != owner.id()
        && !editor.rights().administrator()) {
      if (item.kind() == Entry.Kind.SCHEMA) {
        Grants.requireCreateOnDatabase(editor);
      } else {
        new Rights(editor.entries(), owner.id())
            .require(editor.get(item.parent()), Access.Privilege.CREATE);
      }
    }
    Stream.concat(
            Stream.of(item),
            item.kind() == Entry.Kind.TABLE
                ? StoredSequences.ownedBy(item, editor).stream()
                : Stream.empty())
        .filter(each -> each.kind() != Entry.Kind.INDEX && each.access().owner() != owner.id())
        .forEach(each -> Grants.setAccess(each, each.access().withOwner(owner.id()), editor));
  }
}
