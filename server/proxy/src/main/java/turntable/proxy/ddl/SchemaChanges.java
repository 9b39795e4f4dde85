package turntable.proxy.ddl;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import turntable.catalog.api.Entry;
import turntable.engineapi.LockMode;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.ddl.access.Databases;
import turntable.proxy.ddl.access.Grants;
import turntable.proxy.ddl.access.Roles;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.NewAccess;
import turntable.proxy.ddl.edit.TableLocks;
import turntable.proxy.ddl.sequence.StoredSequences;
import turntable.proxy.ddl.table.Drops;
import turntable.proxy.ddl.table.ForeignKeys;
import turntable.proxy.ddl.table.Indexes;
import turntable.proxy.ddl.table.MaterializedViews;
import turntable.proxy.ddl.table.NewTables;
import turntable.proxy.ddl.table.PartitionUpkeep;
import turntable.proxy.ddl.table.Partitions;
import turntable.proxy.ddl.table.RowMakers;
import turntable.proxy.ddl.table.Targets;
import turntable.proxy.ddl.trigger.StoredTriggers;
import turntable.proxy.ddl.type.Domains;
import turntable.proxy.ddl.type.Enums;
import turntable.proxy.ddl.type.UserTypes;
import turntable.proxy.ddl.view.Views;
import turntable.proxy.spi.SystemCatalog;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Access.Privilege;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.Trigger;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.SchemaChange.*;

/** Applies a schema change, and holds the few kinds that are too small for a class of their own. */
public final class SchemaChanges {
  private SchemaChanges() {}

  /** Returns the command tag. */
  public static String apply(SchemaChange change, Editor editor) {
    Entries before = editor.entries();
    TableLocks.spareOtherPartitions(change, editor);
    String tag = dispatch(change, editor);
    boolean only =
        change instanceof Alter alter
            ? alter.name().only()
            : change instanceof CreateIndex index && index.table().only();
    new PartitionUpkeep(editor).followAll(before, only);
    return tag;
  }

  private static String dispatch(SchemaChange change, Editor editor) {
    return switch (change) {
      case CreateSchema create -> {
        createSchema(create, editor);
        yield "CREATE SCHEMA";
      }
      case CreateTable create -> {
        new NewTables(editor).create(create);
        yield "CREATE TABLE";
      }
      case SchemaChange.CreatePartition create -> {
        new Partitions(editor).create(create);
        yield "CREATE TABLE";
      }
      case CreateTableAs create -> new NewTables(editor).createAs(create);
      case CreateView create -> {
        new Views(editor).create(create, (view, count) -> RowMakers.addFields(view, count, editor));
        yield "CREATE VIEW";
      }
      case CreateIndex create -> {
        new Indexes(editor).create(create);
        yield "CREATE INDEX";
      }
      case CreateSequence create -> {
        new StoredSequences(editor).create(create);
        yield "CREATE SEQUENCE";
      }
      case SchemaChange.OfRoutines(var routines) -> new RoutineChanges(editor).apply(routines);
      case SchemaChange.OfExtensions extensions -> new Extensions(editor).apply(extensions);
      case SchemaChange.OfTriggers(var triggers) -> new TriggerChanges(editor).apply(triggers);
      case SchemaChange.OfEventTriggers triggers -> new EventTriggerChanges(editor).apply(triggers);
      case SchemaChange.CreateComposite create -> {
        new UserTypes(editor).create(create);
        yield "CREATE TYPE";
      }
      case SchemaChange.CreateEnum create -> {
        new Enums(editor).create(create);
        yield "CREATE TYPE";
      }
      case SchemaChange.CreateDomain create -> {
        new Domains(editor).create(create);
        yield "CREATE DOMAIN";
      }
      case SchemaChange.CreateMaterializedView create ->
          new MaterializedViews(editor).create(create.table());
      case SchemaChange.Refresh refresh -> {
        new MaterializedViews(editor).refresh(refresh);
        yield "REFRESH MATERIALIZED VIEW";
      }
      case SchemaChange.CreateDatabase create -> {
        new Databases(editor).create(create);
        yield "CREATE DATABASE";
      }
      case SchemaChange.DropDatabase drop -> {
        new Databases(editor).drop(drop);
        yield "DROP DATABASE";
      }
      case SchemaChange.AlterDatabaseSetting alter -> {
        new Databases(editor).alterSetting(alter);
        yield "ALTER DATABASE";
      }
      case SchemaChange.AlterDatabase alter -> {
        new Databases(editor).alter(alter);
        yield "ALTER DATABASE";
      }
      case Drop drop -> {
        Drops.drop(drop, editor);
        yield "DROP " + drop.kind();
      }
      case SchemaChange.Reindex reindex -> {
        Vacuums.check(reindex, editor);
        yield "REINDEX";
      }
      case Truncate truncate -> {
        truncate(truncate, editor);
        yield "TRUNCATE TABLE";
      }
      case Comment comment -> {
        comment(comment, editor);
        yield "COMMENT";
      }
      case Alter alter -> {
        Alter meant = meaning(alter, editor);
        TableLocks.lockIfView(meant, editor);
        if (meant.alterations().stream()
            .allMatch(each ->
                each instanceof SchemaChange.RenameTo || each instanceof SchemaChange.SetSchema)) {
          editor.noteOnlyRenames();
        }
        new Alterations(editor).alter(meant);
        yield "ALTER " + alter.kind();
      }
    };
  }

  /** In PostgreSQL, ALTER INDEX renames any other relation as ALTER TABLE does. */
  private static Alter meaning(Alter alter, Editor editor) {
    Item item =
        alter.kind() == ObjectKind.INDEX
                && alter.alterations().getFirst() instanceof SchemaChange.RenameTo
            ? editor.findRelation(alter.name())
            : null;
    if (item == null || item.kind() == Entry.Kind.INDEX) {
      return alter;
    }
    editor.rights().requireOwner(item);
    if (item.kind() == Entry.Kind.TABLE) {
      editor.workspace().lock(item, LockMode.ACCESS_EXCLUSIVE, false);
    }
    return new Alter(ObjectKind.TABLE, alter.name(), alter.ifExists(), alter.alterations());
  }

  static void requireFreeSchemaName(String name) {
    if (name.startsWith("pg_")) {
      throw new SqlException(SqlState.RESERVED_NAME, "unacceptable schema name \"" + name + "\"")
          .with('D', "The prefix \"pg_\" is reserved for system schemas.");
    }
  }

  static boolean claimSchema(String name, boolean ifNotExists, Editor editor) {
    requireFreeSchemaName(name);
    return (editor.entries().schema(name) == null && !SystemCatalog.SCHEMAS.contains(name))
        || editor.skip(
            ifNotExists,
            new SqlException(SqlState.DUPLICATE_SCHEMA, "schema \"" + name + "\" already exists"));
  }

  private static void createSchema(CreateSchema create, Editor editor) {
    Grants.requireCreateOnDatabase(editor);
    Item owner = editor.role(Objects.requireNonNullElse(create.owner(), "current_user"));
    Roles.requireMember(owner, editor);
    String name = Objects.requireNonNullElse(create.name(), owner.name());
    if (claimSchema(name, create.ifNotExists(), editor)) {
      editor.create(
          editor.entries().schemaEntry(name),
          Entry.Kind.SCHEMA,
          new StoredObject.Schema(
              NewAccess.of(Entry.Kind.SCHEMA, owner.id(), null, editor.entries()), null));
    }
  }

  private static void truncate(Truncate truncate, Editor editor) {
    List<QualifiedName> whole = new ArrayList<>();
    List<Item> named = new ArrayList<>();
    for (QualifiedName name : truncate.tables()) {
      Item item = editor.relation(name);
      if (name.only() && item.partitioning() != null) {
        throw new SqlException(
            SqlState.WRONG_OBJECT_TYPE, "cannot truncate only a partitioned table");
      }
      named.add(item);
      if (item.partition() == null) {
        whole.add(name);
        continue;
      }
      editor.rights().require(item, Privilege.TRUNCATE);
      editor.workspace().requireIdle(item, "TRUNCATE");
    }
    List<Item> stated = whole.stream().map(editor::table).distinct().toList();
    List<Item> tables =
        editor.workspace().truncatesInPart()
            ? stated
            : new ForeignKeys(editor).withChildren(stated, truncate.cascade());
    tables.forEach(table -> editor.rights().require(table, Privilege.TRUNCATE));
    tables.forEach(table -> editor.workspace().requireIdle(table, "TRUNCATE"));
    named.addAll(tables);
    StoredTriggers triggers = new StoredTriggers(editor);
    List<Item> triggered =
        named.stream()
            .flatMap(item -> triggers.holders(item, true).stream())
            .distinct()
            .filter(item ->
                item.triggers().stream()
                    .anyMatch(each -> each.events().contains(Trigger.Event.TRUNCATE)))
            .toList();
    if (!triggered.isEmpty()) {
      named.forEach(item -> triggers.lock(item, LockMode.ACCESS_EXCLUSIVE));
    }
    triggered.forEach(
        item -> editor.workspace().fireOnTruncate(item, Trigger.Timing.BEFORE, named));
    named.stream().filter(item -> item.partition() != null).forEach(new Partitions(editor)::empty);
    empty(tables, truncate, editor);
    triggered.forEach(item -> editor.workspace().fireOnTruncate(item, Trigger.Timing.AFTER, named));
  }

  private static void empty(List<Item> tables, Truncate truncate, Editor editor) {
    for (Item table : tables) {
      editor.workspace().truncate(table);
      if (truncate.restartIdentity()) {
        for (Item sequence : StoredSequences.ownedBy(table, editor)) {
          editor.rights().requireOwner(sequence);
          new StoredSequences(editor).restart(sequence);
        }
      }
    }
  }

  private static void comment(Comment comment, Editor editor) {
    Item item = Targets.named(comment.kind(), comment.name(), true, editor);
    editor.rights().requireOwner(item);
    String text = "".equals(comment.text()) ? null : comment.text();
    if (item.object() instanceof StoredObject.Schema schema) {
      editor.replace(item, schema.withComment(text));
    } else if (item.object() instanceof StoredObject.Rel rel
        && (comment.column() == null || item.kind() != Entry.Kind.SEQUENCE)) {
      Map<Integer, String> comments = new HashMap<>(rel.comments());
      comments.compute(
          comment.column() == null ? 0 : Editor.column(item, comment.column()).id(),
          (_, _) -> text);
      editor.replace(item, rel.withComments(comments));
    } else {
      throw SqlException.unsupported("a comment on an index");
    }
  }
}
