package turntable.sql.schema;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.net.codec.Since;
import turntable.sql.syntax.Expression.ColumnId;
import turntable.sql.syntax.IndexShape;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;

/** What a catalog entry's bytes say. docs/formats/definitions.md gives the layout. */
public sealed interface StoredObject {
  /** A schema, or a database. */
  record Schema(
      Access access,
      @Nullable String comment,
      @Since(9) List<Extension> extensions,
      @Since(9) List<Access.Default> defaults,
      @Since(9) List<EventTrigger> eventTriggers,
      @Since(10) @Nullable Map<String, String> settings)
      implements StoredObject {
    public Schema(Access access, @Nullable String comment) {
      this(access, comment, List.of(), List.of(), List.of(), null);
    }

    public Schema withSettings(Map<String, String> changed) {
      return new Schema(
          access,
          comment,
          extensions,
          defaults,
          eventTriggers,
          changed.isEmpty() ? null : new TreeMap<>(changed));
    }

    /** Those of ALTER DATABASE. The component is null if there is none. */
    public Map<String, String> allSettings() {
      return settings == null ? Map.of() : settings;
    }

    public Schema withEventTriggers(List<EventTrigger> changed) {
      return new Schema(access, comment, extensions, defaults, changed, settings);
    }

    public Schema with(Access changed) {
      return new Schema(changed, comment, extensions, defaults, eventTriggers, settings);
    }

    public Schema withComment(@Nullable String changed) {
      return new Schema(access, changed, extensions, defaults, eventTriggers, settings);
    }

    public Schema withExtensions(List<Extension> changed) {
      return new Schema(access, comment, changed, defaults, eventTriggers, settings);
    }

    public Schema withDefaults(List<Access.Default> changed) {
      return new Schema(access, comment, extensions, changed, eventTriggers, settings);
    }

    public static Schema standardPublic(long owner) {
      return new Schema(
          new Access(owner, List.of(new Access.Grant(Access.PUBLIC, Access.Privilege.USAGE))),
          "standard public schema");
    }
  }

  /** The version of the format that an entry was written in. */
  static int versionOf(byte[] bytes) {
    return bytes[0];
  }

  /**
   * A table, view, sequence or type.
   *
   * @param comments by column id; 0 is the relation's own
   * @param options storage parameters such as {@code fillfactor=100}, which change no answer; and
   *     the marks of row security
   * @param typeIds the enums and domains that its columns and trees use, at any depth
   * @param source the query of a materialized view, which is otherwise a table
   * @param partitioning set for a table or a partition that is divided
   * @param triggers in the order of their names, in which they fire
   */
  record Rel(
      Definition definition,
      Access access,
      Map<Integer, String> comments,
      List<String> options,
      @Since(3) List<Long> typeIds,
      @Since(3) Definition.@Nullable View source,
      @Since(3) Partition.@Nullable Key partitioning,
      @Since(9) List<Trigger> triggers)
      implements StoredObject {
    // No storage parameter looks like these, as each has an equals sign.
    public static final String ROW_SECURITY = "row security";
    public static final String FORCED_ROW_SECURITY = "forced row security";

    /** It is only shown: such a relation is as durable as any. */
    public static final String UNLOGGED = "unlogged";

    public static final String UNPOPULATED = "unpopulated";

    /** Its rows and columns are those of a source in a lake, and nothing else may change them. */
    public static final String FOLLOWED = "followed";

    private static final String REGROUPED = "regrouped ";

    private static final String FORMER_ID = "former id ";

    public Rel(
        Definition definition, Access access, Map<Integer, String> comments, List<String> options) {
      this(definition, access, comments, options, List.of(), null, null, List.of());
    }

    public List<String> storageOptions() {
      return options.stream().filter(option -> option.contains("=")).toList();
    }

    public Rel with(Definition changed) {
      return new Rel(changed, access, comments, options, typeIds, source, partitioning, triggers);
    }

    public Rel with(Access changed) {
      return new Rel(
          definition, changed, comments, options, typeIds, source, partitioning, triggers);
    }

    /**
     * The defaults, generated columns and stated checks of a table or a partition, or a domain's
     * default.
     */
    public Stream<StoredTree> expressions() {
      Stream<StoredTree> defaults =
          definition.columns().stream()
              .flatMap(column -> Stream.ofNullable(column.defaultExpression()));
      return switch (definition) {
        case Definition.Table table ->
            Stream.concat(
                defaults,
                table.checks().stream()
                    .filter(Definition.Check::isConstraint)
                    .map(Definition.Check::expression));
        case Definition.Type(SqlType type) when type.named() instanceof NamedType.Domain domain ->
            Stream.ofNullable(domain.defaultExpression());
        case Definition.Callable(Routine routine) -> routine.defaults();
        default -> defaults;
      };
    }

    /** The query of a view, materialized or not, or of a routine whose body is no string. */
    public Definition.@Nullable View view() {
      if (definition instanceof Definition.Callable(Routine routine)) {
        return routine.parsed() == null ? null : routine.parsed().view();
      }
      return source != null && definition instanceof Definition.Table table
          ? source.withColumns(table.columns())
          : definition instanceof Definition.View view ? view : null;
    }

    public Rel withView(Definition.View changed) {
      if (definition instanceof Definition.Callable(Routine routine) && routine.parsed() != null) {
        return with(
            new Definition.Callable(
                routine.with(new Routine.Parsed(changed, routine.parsed().atomic()))));
      }
      return definition instanceof Definition.View
          ? with(changed)
          : new Rel(
              definition,
              access,
              comments,
              options,
              typeIds,
              changed.withColumns(List.of()),
              null,
              triggers);
    }

    /**
     * Notes that a partition's rows came or went by a change of definition. {@code change} is
     * unique.
     */
    public Rel regrouped(long change) {
      return withOptions(
          Stream.concat(
                  options.stream().filter(option -> !option.startsWith(REGROUPED)),
                  Stream.of(REGROUPED + change))
              .toList());
    }

    /** The id that it had before it was first attached or detached, or 0. */
    public long formerId() {
      for (String option : options) {
        if (option.startsWith(FORMER_ID)) {
          return Long.parseLong(option.substring(FORMER_ID.length()));
        }
      }
      return 0;
    }

    /** For the entry that takes the place of the one with this id. */
    public Rel succeeding(long id) {
      return formerId() == 0 ? marked(FORMER_ID + id, true) : this;
    }

    public boolean isRegrouped() {
      return options.stream().anyMatch(option -> option.startsWith(REGROUPED));
    }

    public boolean regroupedSince(Rel earlier) {
      return options.stream()
          .anyMatch(option -> option.startsWith(REGROUPED) && !earlier.options.contains(option));
    }

    /** Sets or clears one of the marks. */
    public Rel marked(String mark, boolean on) {
      return withOptions(
          Stream.concat(
                  options.stream().filter(option -> !option.equals(mark)),
                  on ? Stream.of(mark) : Stream.empty())
              .toList());
    }

    public Rel withPartitioning(Partition.@Nullable Key changed) {
      return new Rel(definition, access, comments, options, typeIds, source, changed, triggers);
    }

    public Rel withComments(Map<Integer, String> changed) {
      return new Rel(definition, access, changed, options, typeIds, source, partitioning, triggers);
    }

    public Rel withOptions(List<String> changed) {
      return new Rel(
          definition, access, comments, changed, typeIds, source, partitioning, triggers);
    }

    public Stream<StoredTree> triggerConditions() {
      return triggers.stream().flatMap(each -> Stream.ofNullable(each.action().condition()));
    }

    /** Its expressions, its triggers' conditions and its query. */
    public Stream<StoredTree> trees() {
      return Stream.of(
              expressions(),
              triggerConditions(),
              Stream.ofNullable(view()).map(Definition.View::query))
          .flatMap(trees -> trees);
    }

    /** See {@link Relation#triggered}. */
    public List<Trigger.Event> triggered(boolean replica) {
      if (triggers.isEmpty() && partitioning == null) {
        return List.of();
      }
      return Stream.of(Trigger.Event.INSERT, Trigger.Event.DELETE, Trigger.Event.UPDATE)
          .filter(event ->
              (definition instanceof Definition.Table
                      && options.contains(firesBelow(event, replica)))
                  || triggers.stream()
                      .anyMatch(each ->
                          each.events().contains(event)
                              && (definition instanceof Definition.Table
                                  ? each.mode().firesIn(replica)
                                  : each.timing() == Trigger.Timing.INSTEAD_OF)))
          .toList();
    }

    /** The mark of a table with a partition whose triggers fire at this event, in such sessions. */
    public static String firesBelow(Trigger.Event event, boolean replica) {
      return (replica ? "replica fires " : "origin fires ") + event;
    }

    public Rel withTriggers(Stream<Trigger> changed) {
      return new Rel(
          definition,
          access,
          comments,
          options,
          typeIds,
          source,
          partitioning,
          changed.sorted(Comparator.comparing(Trigger::name, Texts::compare)).toList());
    }

    public Rel withTypeIds(List<Long> changed) {
      return new Rel(
          definition, access, comments, options, changed, source, partitioning, triggers);
    }
  }

  /**
   * The name of an index. A unique one is enforced as the table's key of the same name.
   *
   * @param columnIds the keys, with 0 for an expression
   * @param tree what follows the table's name in its CREATE INDEX, such as {@code USING btree (a)}
   * @param labels the names of its own columns, which no rename changes
   * @param standing null for one that is valid, and that pairs off with the like indexes of a
   *     partition's parent in order of age
   * @param ordinal counts its table's indexes as they are made, which ids from several proxies do
   *     not. Null in an older one.
   */
  record Index(
      long tableId,
      IndexKind kind,
      List<Integer> columnIds,
      StoredTree tree,
      @Since(5) List<String> labels,
      @Since(6) @Nullable Standing standing,
      @Since(8) @Nullable Integer ordinal)
      implements StoredObject {
    public Index(long tableId, IndexKind kind, IndexShape shape, List<String> labels) {
      this(tableId, kind, shape.columnIds(), StoredTree.of(shape), labels, null, null);
    }

    public IndexShape shape() {
      return tree.shape();
    }

    public Index with(@Nullable Standing changed) {
      return new Index(tableId, kind, columnIds, tree, labels, changed, ordinal);
    }

    public Index numbered(int given) {
      return new Index(tableId, kind, columnIds, tree, labels, standing, given);
    }

    /** Greater for a later index of its table. */
    public int rank() {
      return Objects.requireNonNullElse(ordinal, 0);
    }

    public boolean isValid() {
      return standing == null || standing.valid();
    }

    /** The condition on the rows that it holds for, unless that is all. */
    public @Nullable StoredTree reach() {
      return standing == null ? null : standing.reach();
    }

    /** Its shape, with its reach as part of the condition. */
    public IndexShape enforced() {
      StoredTree reach = reach();
      return reach == null ? shape() : shape().within(reach.expression());
    }

    /** The same, for another member of its partitioned table. */
    public Index on(long member) {
      return new Index(member, kind, columnIds, tree, labels, null, null);
    }

    public Index withLabels(List<String> changed) {
      return new Index(tableId, kind, columnIds, tree, changed, standing, ordinal);
    }

    public boolean isConstraint() {
      return kind == IndexKind.PRIMARY_KEY || kind == IndexKind.UNIQUE_CONSTRAINT;
    }

    /** Whether they are the same but for their tables, storage parameters and constraints. */
    public boolean isLike(Index other) {
      return (kind == IndexKind.PLAIN) == (other.kind == IndexKind.PLAIN)
          && (tree.equals(other.tree)
              || (columnIds.equals(other.columnIds) && bare().equals(other.bare())));
    }

    /** For any key but the one that files are sorted by. */
    public Definition.Key asKey(
        String name,
        List<Integer> ids,
        Definition.@Nullable Index computed,
        Definition.@Nullable Reach reach) {
      return new Definition.Key(
          name, ids, computed, reach, kind == IndexKind.PRIMARY_KEY ? true : null);
    }

    /** Whether it can be attached to that one. */
    public boolean suits(Index parent) {
      return isLike(parent) && (isConstraint() || !parent.isConstraint());
    }

    public Index as(IndexKind changed) {
      return new Index(tableId, changed, columnIds, tree, labels, standing, ordinal);
    }

    private StoredTree bare() {
      return StoredTree.of(shape().withoutStorage());
    }

    /** Not so for a primary key without a reach, and for a method that does not compare. */
    public boolean isKept() {
      return (kind != IndexKind.PRIMARY_KEY || reach() != null) && shape().isBuilt();
    }

    /** What storage keeps for it, if it {@link #isKept}. */
    public Definition.@Nullable Index kept(Definition.Table table) {
      if (!isKept()) {
        return null;
      }
      IndexShape shape = kind == IndexKind.PLAIN ? enforced() : EqualNulls.asEnforced(enforced());
      List<String> included =
          shape.included().stream()
              .flatMap(part ->
                  table.columns().stream().filter(column -> part.equals(ColumnId.own(column.id()))))
              .map(Definition.TableColumn::name)
              .toList();
      if (kind != IndexKind.PLAIN && !shape.computes()) {
        return new Definition.Key("", columnIds).index().including(included);
      }
      List<Definition.IndexPart> parts = new ArrayList<>();
      for (IndexShape.Key key : shape.keys()) {
        int id =
            shape().nullsEqual()
                ? shape.columnIds().get(parts.size())
                : columnIds.get(parts.size());
        parts.add(
            new Definition.IndexPart(
                id,
                id == 0 ? StoredTree.of(key.value()) : null,
                key.descending(),
                key.nullsFirst()));
      }
      return new Definition.Index(
              parts, shape.where() == null ? null : StoredTree.of(shape.where()))
          .including(included);
    }

    /**
     * What a table with these entries, given oldest first, has in its definition. A unique key is
     * among them only to say what it includes, or to serve reads where it has {@link EqualNulls}.
     */
    public static List<Definition.Index> declared(Stream<Index> entries, Definition.Table table) {
      return entries
          .map(index ->
              index.tree.olderText() == null && index.shape().nullsEqual()
                  ? index.as(IndexKind.PLAIN)
                  : index)
          .flatMap(index ->
              Stream.ofNullable(index.kept(table))
                  .filter(kept -> index.kind == IndexKind.PLAIN || !kept.included().isEmpty()))
          .distinct()
          .toList();
    }
  }

  /**
   * An index's place among those of a partitioned table.
   *
   * @param parentId the index that it is attached to, or 0
   * @param valid false from when it is made with ONLY until each partition has attached one
   * @param reach for an index of the table itself, the rows of the partitions that have one like
   *     it. Null if the index is valid, or keeps no row out.
   */
  record Standing(long parentId, boolean valid, @Nullable StoredTree reach) {}

  enum IndexKind {
    PRIMARY_KEY,
    UNIQUE_CONSTRAINT,
    UNIQUE,
    PLAIN
  }

  /**
   * A user or a group.
   *
   * @param verifier a SCRAM-SHA-256 verifier in PostgreSQL's text form
   * @param connectionLimit on each proxy, or -1 for none
   * @param memberOf the ids of the roles whose rights this one has
   * @param settings what its sessions start with
   */
  record Role(
      boolean administrator,
      boolean login,
      @Nullable String verifier,
      int connectionLimit,
      List<Long> memberOf,
      Map<String, String> settings)
      implements StoredObject {}

  /** A setting of the whole cluster. */
  record Setting(String value) implements StoredObject {}

  /**
   * A foreign key. Whoever adds or drops one also replaces both tables' entries, so that no write
   * planned without it can commit.
   *
   * @param clearedIds the columns that ON DELETE SET NULL or SET DEFAULT sets; none means all
   * @param valid whether the rows that were there before it have been checked
   * @param indexIds the parent's unique index that it rests on. One from before that was recorded
   *     rests on each that it may have meant.
   * @param partitionId set if it holds only for the rows of this partition of the child
   */
  record ForeignKey(
      String name,
      KeyEnd child,
      KeyEnd parent,
      KeyRules rules,
      List<Integer> clearedIds,
      boolean valid,
      @Since(8) List<Long> indexIds,
      @Since(9) @Nullable Long partitionId)
      implements StoredObject {
    /** The table, or the one partition, whose constraint it is. */
    public long holderId() {
      return Objects.requireNonNullElse(partitionId, child.tableId());
    }

    public boolean holdsFor(long partition) {
      return partitionId == null || partitionId == partition;
    }

    public ForeignKey withName(String changed) {
      return new ForeignKey(
          changed, child, parent, rules, clearedIds, valid, indexIds, partitionId);
    }

    public ForeignKey with(KeyRules changed) {
      return new ForeignKey(name, child, parent, changed, clearedIds, valid, indexIds, partitionId);
    }

    public ForeignKey restingOn(List<Long> indexes) {
      return new ForeignKey(name, child, parent, rules, clearedIds, valid, indexes, partitionId);
    }

    public ForeignKey validated() {
      return new ForeignKey(name, child, parent, rules, clearedIds, true, indexIds, partitionId);
    }
  }

  /**
   * One side of a foreign key.
   *
   * @param enforced whether writes to this table heed the key, as they do unless its triggers are
   *     disabled
   */
  record KeyEnd(long tableId, List<Integer> columnIds, boolean enforced) {
    public List<Definition.TableColumn> columnsIn(Definition.Table table) {
      return columnIds.stream().map(table::column).toList();
    }
  }

  /** In the oldest format that holds it. See {@link #storable} before the bytes are stored. */
  default byte[] toBytes() {
    return StoredObjectFormat.encode(this);
  }

  /** The same object, in bytes that every node of a cluster at this version reads. */
  static byte[] storable(byte[] bytes, int clusterVersion) {
    return StoredObjectFormat.storable(bytes, clusterVersion);
  }

  static StoredObject fromBytes(byte[] bytes) {
    return StoredObjectFormat.decode(bytes);
  }

  /** The definition in the bytes of an entry of the kind TABLE. */
  static Definition.Table tableDefinition(byte[] bytes) {
    return (Definition.Table) ((Rel) fromBytes(bytes)).definition();
  }

  /** The bytes of a table that only administrators may use. */
  static byte[] tableBytes(Definition.Table table) {
    return new Rel(table, Access.ownedBy(Access.NO_ROLE), Map.of(), List.of()).toBytes();
  }
}
