package turntable.proxy.ddl.edit;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import turntable.catalog.api.Entry;
import turntable.engineapi.LockMode;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.metadata.Rights;
import turntable.sql.schema.Access.Privilege;
import turntable.sql.schema.Definition;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Statement;

/** LOCK TABLE, and the mode in which other statements lock what they redefine. */
public final class TableLocks {
  private final Editor editor;
  private final LockMode mode;
  private final boolean nowait;
  private final Set<Long> expanded = new HashSet<>();

  private TableLocks(Editor editor, LockMode mode, boolean nowait) {
    this.editor = editor;
    this.mode = mode;
    this.nowait = nowait;
  }

  public static void lock(Statement.LockTable lock, Editor editor) {
    LockMode mode = LockMode.valueOf(lock.mode().toUpperCase(Locale.ROOT).replace(' ', '_'));
    TableLocks locks = new TableLocks(editor, mode, lock.nowait());
    for (QualifiedName name : lock.tables()) {
      Item named = editor.relation(name);
      locks.lock(named.kind() == Entry.Kind.VIEW ? named : editor.table(name), editor.rights());
    }
  }

  /** A view is locked with all that it reads, under its owner's rights. */
  private void lock(Item item, Rights rights) {
    List<Privilege> enough = privilegesFor(mode);
    if (enough.stream().noneMatch(privilege -> rights.allows(item, privilege))) {
      rights.require(item, enough.getFirst());
    }
    if (item.partition() != null) {
      editor.workspace().lock(PartitionTree.of(item, editor.entries()).table(), mode, nowait);
      return;
    }
    editor.workspace().lock(item, mode, nowait);
    if (item.rel().definition() instanceof Definition.View view && expanded.add(item.id())) {
      Rights owners = new Rights(editor.entries(), item.rel().access().owner());
      view.dependencies().stream()
          .map(read -> editor.entries().byId(read.id()))
          .forEach(read -> {
            if (read != null
                && (read.kind() == Entry.Kind.VIEW
                    || (read.kind() == Entry.Kind.TABLE && !read.isMaterialized()))) {
              lock(read, owners);
            }
          });
    }
  }

  /** Any one of these will do. */
  private static List<Privilege> privilegesFor(LockMode mode) {
    if (mode == LockMode.ACCESS_SHARE) {
      return List.of(Privilege.SELECT);
    }
    return mode == LockMode.ROW_EXCLUSIVE
        ? List.of(Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE, Privilege.TRUNCATE)
        : List.of(Privilege.UPDATE, Privilege.DELETE, Privilege.TRUNCATE);
  }

  /**
   * Only for a statement that is alone. A later one of its transaction could come to wait for a
   * reader that it had spared, and who by then waits to write.
   */
  public static void spareOtherPartitions(SchemaChange change, Editor editor) {
    if (editor.commitsAtOnce()) {
      editor.workspace().changesOnly(table -> partitionsChangedBy(change, table, editor));
    }
  }

  private static Optional<List<Item>> partitionsChangedBy(
      SchemaChange change, Item table, Editor editor) {
    return switch (change) {
      case SchemaChange.Truncate truncate -> partitions(truncate.tables(), table, editor);
      case SchemaChange.Drop drop when drop.kind() == SchemaChange.ObjectKind.TABLE ->
          partitions(drop.names(), table, editor);
      case SchemaChange.CreatePartition create
          when member(create.parent(), table, editor).isPresent() ->
          Optional.of(List.of());
      case SchemaChange.Alter alter
          when alter.kind() == SchemaChange.ObjectKind.TABLE
              && alter.alterations().size() == 1
              && member(alter.name(), table, editor).isPresent() ->
          switch (alter.alterations().getFirst()) {
            case SchemaChange.Attach _ -> Optional.of(List.of());
            case SchemaChange.Detach detach ->
                partitions(List.of(detach.partition()), table, editor);
            default -> Optional.empty();
          };
      default -> Optional.empty();
    };
  }

  /** Empty unless all are partitions of the table. */
  private static Optional<List<Item>> partitions(
      List<QualifiedName> names, Item table, Editor editor) {
    List<Item> found =
        names.stream()
            .flatMap(name -> member(name, table, editor).stream())
            .filter(item -> item.partition() != null)
            .toList();
    return found.size() == names.size() ? Optional.of(found) : Optional.empty();
  }

  private static Optional<Item> member(QualifiedName name, Item table, Editor editor) {
    return Optional.ofNullable(editor.findRelation(name))
        .filter(item -> PartitionTree.of(item, editor.entries()).table().id() == table.id());
  }

  /** A partition is locked with its table. */
  public static void lockIfView(SchemaChange.Alter alter, Editor editor) {
    Item item =
        alter.kind() == SchemaChange.ObjectKind.VIEW
                || alter.kind() == SchemaChange.ObjectKind.TABLE
            ? editor.findRelation(alter.name())
            : null;
    if (item != null
        && item.kind() == Entry.Kind.VIEW
        && !(alter.alterations().getFirst() instanceof SchemaChange.SetEngine)) {
      editor.rights().requireOwner(item);
      editor
          .workspace()
          .lock(item.partition() == null ? item : PartitionTree.of(item, editor.entries()).table());
    }
  }

  /**
   * PostgreSQL's mode for the tables that a statement names. It locks none for a change to a type
   * or a schema, but here their definitions have those in them, so writers must be kept off.
   */
  public static LockMode modeFor(SchemaChange change) {
    return switch (change) {
      case SchemaChange.Truncate _, SchemaChange.CreatePartition _, SchemaChange.Drop _ ->
          LockMode.ACCESS_EXCLUSIVE;
      case SchemaChange.Refresh refresh when !refresh.concurrently() -> LockMode.ACCESS_EXCLUSIVE;
      case SchemaChange.Comment _ -> LockMode.SHARE_UPDATE_EXCLUSIVE;
      case SchemaChange.CreateIndex _ -> LockMode.SHARE;
      case SchemaChange.OfTriggers _ -> LockMode.SHARE_ROW_EXCLUSIVE;
      case SchemaChange.Alter alter ->
          switch (alter.kind()) {
            case TABLE, VIEW, MATERIALIZED_VIEW ->
                alter.alterations().stream()
                    .map(TableLocks::modeFor)
                    .max(Comparator.naturalOrder())
                    .orElseThrow();
            case INDEX ->
                alter.alterations().getFirst() instanceof SchemaChange.RenameTo
                    ? LockMode.SHARE_UPDATE_EXCLUSIVE
                    : LockMode.SHARE_ROW_EXCLUSIVE;
            default -> LockMode.EXCLUSIVE;
          };
      default -> LockMode.EXCLUSIVE;
    };
  }

  private static LockMode modeFor(SchemaChange.Alteration alteration) {
    return switch (alteration) {
      case SchemaChange.AddConstraint(SchemaChange.ForeignKeyConstraint _),
          SchemaChange.SetTriggers _ ->
          LockMode.SHARE_ROW_EXCLUSIVE;
      case SchemaChange.ChangeStorage change
          when change.options().stream()
              .noneMatch(option -> option.name().equals("user_catalog_table")) ->
          LockMode.SHARE_UPDATE_EXCLUSIVE;
      case SchemaChange.ValidateConstraint _, SchemaChange.SetStatistics _ ->
          LockMode.SHARE_UPDATE_EXCLUSIVE;
      default -> LockMode.ACCESS_EXCLUSIVE;
    };
  }
}
