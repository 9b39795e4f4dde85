package turntable.sql.syntax;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.schema.KeyRules;
import turntable.sql.schema.Trigger;

/** A statement that defines, changes or removes a schema or a relation. */
public sealed interface SchemaChange extends Statement {
  enum ObjectKind {
    SCHEMA,
    TABLE,
    VIEW,
    INDEX,
    SEQUENCE,
    COLUMN,
    TYPE,
    DOMAIN,
    MATERIALIZED_VIEW;

    @Override
    public String toString() {
      return name().replace('_', ' ');
    }
  }

  enum OnCommit {
    UNSTATED,
    PRESERVE_ROWS,
    DELETE_ROWS,
    DROP
  }

  /** What CREATE TABLE and CREATE TABLE AS have in common. */
  record TableHeader(
      QualifiedName name,
      boolean temporary,
      boolean unlogged,
      boolean ifNotExists,
      List<Statement.Option> storage,
      OnCommit onCommit) {}

  /** A null means that the option was not stated, or was NO MINVALUE or NO MAXVALUE. */
  record SequenceOptions(
      @Nullable QualifiedName name,
      @Nullable TypeName type,
      @Nullable Long start,
      @Nullable Long increment,
      @Nullable Long min,
      @Nullable Long max,
      @Nullable Long cache) {
    public static final SequenceOptions NONE =
        new SequenceOptions(null, null, null, null, null, null, null);
  }

  record IdentitySpec(boolean always, SequenceOptions options) {}

  /**
   * A column.
   *
   * @param serial whether it was declared serial; {@code type} is then the integer type behind it
   * @param constraints its own keys and checks, in the form that they would have on the table
   */
  record ColumnDefinition(
      String name,
      TypeName type,
      @Nullable String collation,
      boolean serial,
      boolean notNull,
      @Nullable Sourced<Expression> defaultValue,
      @Nullable IdentitySpec identity,
      @Nullable Sourced<Expression> generated,
      List<Constraint> constraints) {}

  sealed interface Constraint {
    @Nullable String name();
  }

  record KeyConstraint(@Nullable String name, boolean primary, IndexShape shape)
      implements Constraint {}

  /** With {@code notValid}, the rows that are there already need not pass. */
  record CheckConstraint(
      @Nullable String name, Sourced<Expression> condition, boolean noInherit, boolean notValid)
      implements Constraint {}

  /**
   * A foreign key. With no {@code parentColumns}, it refers to the primary key.
   *
   * @param cleared the columns named after ON DELETE SET NULL or SET DEFAULT
   */
  record ForeignKeyConstraint(
      @Nullable String name,
      List<String> columns,
      QualifiedName parent,
      List<String> parentColumns,
      KeyRules rules,
      List<String> cleared,
      boolean notValid)
      implements Constraint {}

  /**
   * {@code LIKE table}, to stand before the column at {@code index}. {@code including} holds words
   * such as {@code defaults} and {@code indexes}; ALL is spelled out.
   */
  record LikeTable(QualifiedName table, int index, Set<String> including) {}

  record CreateDatabase(String name, List<Statement.Option> options) implements SchemaChange {}

  record DropDatabase(String name, boolean ifExists, boolean force) implements SchemaChange {}

  /** No values reset the setting, and no name resets all. */
  record AlterDatabaseSetting(String name, @Nullable String setting, List<String> values)
      implements SchemaChange {}

  /** A rename, or a change of owner. */
  record AlterDatabase(String name, Alteration alteration) implements SchemaChange {}

  /** Without a name, it takes its owner's. */
  record CreateSchema(@Nullable String name, boolean ifNotExists, @Nullable String owner)
      implements SchemaChange {}

  /** {@code constraints} holds every constraint in written order, those of the columns included. */
  record CreateTable(
      TableHeader header,
      List<ColumnDefinition> columns,
      List<Constraint> constraints,
      List<LikeTable> likes,
      @Nullable PartitionBy partitionBy)
      implements SchemaChange {}

  record PartitionBy(boolean range, List<String> columns) {}

  /** As {@link turntable.sql.schema.Partition}, with MINVALUE and MAXVALUE as names of columns. */
  record PartitionBound(List<Expression> from, List<Expression> to) {}

  record CreatePartition(
      TableHeader header,
      QualifiedName parent,
      PartitionBound bound,
      @Nullable PartitionBy partitionBy)
      implements SchemaChange {}

  /** An index is attached with no bound. */
  record Attach(QualifiedName partition, @Nullable PartitionBound bound) implements Alteration {}

  record Detach(QualifiedName partition) implements Alteration {}

  /** CREATE TABLE AS, or SELECT INTO. */
  record CreateTableAs(
      TableHeader header,
      List<String> columns,
      Sourced<Query> query,
      boolean withData,
      boolean selectInto)
      implements SchemaChange {}

  record CreateView(
      QualifiedName name,
      boolean orReplace,
      boolean temporary,
      List<String> columns,
      List<Statement.Option> options,
      Sourced<Query> query)
      implements SchemaChange {}

  record CreateMaterializedView(CreateTableAs table) implements SchemaChange {}

  record Refresh(QualifiedName name, boolean concurrently, boolean withData)
      implements SchemaChange {}

  record CreateIndex(
      @Nullable String name,
      QualifiedName table,
      boolean unique,
      boolean concurrently,
      boolean ifNotExists,
      IndexShape shape)
      implements SchemaChange {}

  record CreateSequence(
      QualifiedName name,
      boolean temporary,
      boolean unlogged,
      boolean ifNotExists,
      SequenceOptions options,
      @Nullable ColumnOf owner)
      implements SchemaChange {}

  sealed interface OfExtensions extends SchemaChange {}

  record CreateExtension(
      String name, boolean ifNotExists, @Nullable String schema, @Nullable String version)
      implements OfExtensions {}

  record DropExtensions(List<String> names, boolean ifExists, boolean cascade)
      implements OfExtensions {}

  record CommentOnExtension(String name, @Nullable String text) implements OfExtensions {}

  sealed interface OfEventTriggers extends SchemaChange {}

  record CreateEventTrigger(String name, List<String> tags, RoutineChange.Target function)
      implements OfEventTriggers {}

  /** What is null stays as it is. */
  record AlterEventTrigger(
      String name, @Nullable String newName, @Nullable String owner, @Nullable String enabled)
      implements OfEventTriggers {}

  record DropEventTriggers(List<String> names, boolean ifExists) implements OfEventTriggers {}

  record OfRoutines(RoutineChange change) implements SchemaChange {}

  record OfTriggers(TriggerChange change) implements SchemaChange {}

  record CreateComposite(QualifiedName name, List<FromItem.TypedColumn> fields)
      implements SchemaChange {}

  record CreateEnum(QualifiedName name, List<String> labels) implements SchemaChange {}

  /** {@code value} is the domain's value as a column, whose constraints are all checks. */
  record CreateDomain(QualifiedName name, ColumnDefinition value) implements SchemaChange {}

  record Drop(
      ObjectKind kind,
      List<QualifiedName> names,
      boolean ifExists,
      boolean cascade,
      boolean concurrently)
      implements SchemaChange {}

  record Reindex(ObjectKind kind, QualifiedName name, boolean concurrently)
      implements SchemaChange {}

  record Truncate(List<QualifiedName> tables, boolean restartIdentity, boolean cascade)
      implements SchemaChange {}

  /** For a column, {@code name} is its table. A null text removes the comment. */
  record Comment(
      ObjectKind kind, QualifiedName name, @Nullable String column, @Nullable String text)
      implements SchemaChange {}

  /** ALTER TABLE, and the renames and owner changes of the other kinds. */
  record Alter(ObjectKind kind, QualifiedName name, boolean ifExists, List<Alteration> alterations)
      implements SchemaChange {}

  sealed interface Alteration {}

  record AddColumn(ColumnDefinition column, boolean ifNotExists) implements Alteration {}

  record DropColumn(String column, boolean ifExists, boolean cascade) implements Alteration {}

  record RenameColumn(String column, String newName) implements Alteration {}

  record RenameTo(String newName) implements Alteration {}

  record SetSchema(String schema) implements Alteration {}

  record AddConstraint(Constraint constraint) implements Alteration {}

  record DropConstraint(String name, boolean ifExists, boolean cascade) implements Alteration {}

  record RenameConstraint(String name, String newName) implements Alteration {}

  /** A null value drops the default. */
  record SetDefault(String column, @Nullable Sourced<Expression> value) implements Alteration {}

  record SetNotNull(String column, boolean notNull) implements Alteration {}

  record SetType(
      String column, TypeName type, @Nullable String collation, @Nullable Sourced<Expression> using)
      implements Alteration {}

  record AddIdentity(String column, IdentitySpec identity) implements Alteration {}

  record DropIdentity(String column, boolean ifExists) implements Alteration {}

  /** A null value means the sequence's start. */
  record Restart(@Nullable Long value) {}

  /**
   * Changes the options that are stated.
   *
   * @param unlimited has {@code minvalue} for NO MINVALUE, and {@code maxvalue} for NO MAXVALUE
   */
  record ChangeSequence(SequenceOptions options, Set<String> unlimited, @Nullable Restart restart)
      implements Alteration {}

  /** Changes an identity column's sequence, and with {@code always} when it is used. */
  record ChangeIdentity(String column, @Nullable Boolean always, ChangeSequence sequence)
      implements Alteration {}

  /** Makes a generated column an ordinary one. */
  record DropExpression(String column, boolean ifExists) implements Alteration {}

  /** Makes a unique index a constraint, under the index's name if there is no other. */
  record AdoptIndex(@Nullable String name, boolean primary, String index) implements Alteration {}

  record RetimeConstraint(String name, KeyRules.Timing timing) implements Alteration {}

  /**
   * ENABLE or DISABLE TRIGGER. No name means all, and {@code withKeys} also those behind foreign
   * keys.
   */
  record SetTriggers(Trigger.Mode mode, @Nullable String name, boolean withKeys)
      implements Alteration {}

  record ValidateConstraint(String name) implements Alteration {}

  /** SET or, without {@code set}, RESET of storage parameters. */
  record ChangeStorage(boolean set, List<Statement.Option> options) implements Alteration {}

  /** ENABLE or DISABLE ROW LEVEL SECURITY, or with {@code forOwner} FORCE or NO FORCE. */
  record SetRowSecurity(boolean on, boolean forOwner) implements Alteration {}

  /** {@code kind} is as in pg_class.relreplident, and only 'i' has an index. */
  record SetReplicaIdentity(char kind, String index) implements Alteration {}

  record SetStatistics(String column, long target) implements Alteration {}

  /** For a sequence. A null column means NONE. */
  record OwnedBy(@Nullable ColumnOf column) implements Alteration {}

  record ColumnOf(QualifiedName table, String column) {}

  /** With no neighbour, the label goes last. */
  record AddLabel(String label, boolean ifNotExists, @Nullable String neighbour, boolean before)
      implements Alteration {}

  record RenameLabel(String label, String newLabel) implements Alteration {}

  record SetOwner(String role) implements Alteration {}

  /** {@code engine} is {@code a} or {@code b}. */
  record SetEngine(String engine, boolean force) implements Alteration {}
}
