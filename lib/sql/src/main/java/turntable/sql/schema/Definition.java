package turntable.sql.schema;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.net.codec.Since;
import turntable.sql.type.NamedType;
import turntable.sql.type.SequenceRef;
import turntable.sql.type.SqlType;

/** The shape of a relation. Its expressions and queries are {@link StoredTree}s. */
public sealed interface Definition {
  /** No table's own column has one of these names. */
  Set<String> SYSTEM_COLUMNS = Set.of("ctid", "xmin", "xmax", "cmin", "cmax", "tableoid");

  /** Those of a table or of any view. */
  default List<TableColumn> columns() {
    return List.of();
  }

  /**
   * A stored table.
   *
   * @param columns the columns that have not been dropped
   * @param nextColumnId ids are never reused, because old files still carry them
   * @param indexes those that storage keeps besides one for each unique key
   */
  record Table(
      List<TableColumn> columns,
      @Nullable Key primaryKey,
      List<Key> uniqueKeys,
      List<Check> checks,
      int nextColumnId,
      @Since(2) List<Index> indexes)
      implements Definition {
    public Table(
        List<TableColumn> columns,
        @Nullable Key primaryKey,
        List<Key> uniqueKeys,
        List<Check> checks,
        int nextColumnId) {
      this(columns, primaryKey, uniqueKeys, checks, nextColumnId, List.of());
    }

    public Table withIndexes(List<Index> others) {
      return new Table(columns, primaryKey, uniqueKeys, checks, nextColumnId, others);
    }

    /** Those of its keys too. */
    public Stream<Index> allIndexes() {
      return Stream.concat(
          indexes.stream(),
          Stream.concat(Stream.ofNullable(primaryKey), uniqueKeys.stream()).map(Key::index));
    }

    /** The indexes that hold a copy of a stored function. */
    public List<Index> callingIndexes() {
      return allIndexes().filter(index -> !index.calls().isEmpty()).toList();
    }

    public Table keeping(Predicate<Check> kept) {
      return new Table(
          columns,
          primaryKey,
          uniqueKeys,
          checks.stream().filter(kept).toList(),
          nextColumnId,
          indexes);
    }

    /** Only errors show the names of its keys. */
    public Table withoutKeyNames() {
      return new Table(
          columns,
          primaryKey == null ? null : primaryKey.withName(""),
          uniqueKeys.stream().map(key -> key.withName("")).toList(),
          checks,
          nextColumnId,
          indexes);
    }

    public boolean isPartitioned() {
      return checks.stream().anyMatch(check -> check.name().equals(Check.HAS_PARTITION));
    }

    public boolean isIndexed() {
      return !indexes.isEmpty() || !uniqueKeys.isEmpty();
    }

    public TableColumn column(int id) {
      return columns.stream().filter(column -> column.id() == id).findFirst().orElseThrow();
    }
  }

  /**
   * A view.
   *
   * @param olderPath the search path of a query that an earlier release stored as text; else empty
   * @param dependencies each relation that its own query names
   * @param partition set if it is a partition, whose query picks its rows from the partitioned
   *     table
   * @param keys a partition's own names for its table's constraints. They are given to the binder,
   *     and never stored.
   * @param beforeCollations true if it was made before columns had collations, and otherwise null
   * @param barrier the option security_barrier, if it is set
   */
  record View(
      StoredTree query,
      List<String> olderPath,
      List<TableColumn> columns,
      List<Dependency> dependencies,
      @Since(3) @Nullable Partition partition,
      @Since(4) List<Key> keys,
      @Since(8) @Nullable Boolean beforeCollations,
      @Since(10) @Nullable Barrier barrier)
      implements Definition {
    /** {@code written} is the value as it was spelled. */
    public record Barrier(boolean on, String written) {}

    public View(
        StoredTree query,
        List<String> olderPath,
        List<TableColumn> columns,
        List<Dependency> dependencies,
        @Nullable Partition partition,
        List<Key> keys,
        @Nullable Boolean beforeCollations) {
      this(query, olderPath, columns, dependencies, partition, keys, beforeCollations, null);
    }

    /** Whether no code of its readers may see the rows that it hides. */
    public boolean isBarrier() {
      return barrier != null && barrier.on();
    }

    public View withBarrier(@Nullable Barrier changed) {
      return new View(
          query, olderPath, columns, dependencies, partition, keys, beforeCollations, changed);
    }

    public View(
        StoredTree query,
        List<TableColumn> columns,
        List<Dependency> dependencies,
        @Nullable Partition partition) {
      this(query, List.of(), columns, dependencies, partition, List.of(), null);
    }

    public View withKeys(List<Key> named) {
      return new View(
          query, olderPath, columns, dependencies, partition, named, beforeCollations, barrier);
    }

    public View withColumns(List<TableColumn> changed) {
      return new View(
          query, olderPath, changed, dependencies, partition, keys, beforeCollations, barrier);
    }

    public View withQuery(StoredTree changed, List<Dependency> read) {
      return new View(
          changed, olderPath, columns, read, partition, keys, beforeCollations, barrier);
    }

    /**
     * One that reads nothing may be a dump's placeholder, which states collations that PostgreSQL
     * derives and Turntable does not, such as a name's.
     */
    public boolean hasSureCollations() {
      return beforeCollations == null && !dependencies.isEmpty();
    }
  }

  /**
   * A relation that a view reads.
   *
   * @param needs null in a partition, and where the view's query is older text that no longer works
   */
  record Dependency(long id, OlderNames older, @Since(4) @Nullable Needs needs) {
    public Dependency(long id, @Nullable Needs needs) {
      this(id, OlderNames.NONE, needs);
    }
  }

  /**
   * How a query that was stored as text knew a relation, and its columns by id. Only its conversion
   * reads this.
   */
  record OlderNames(
      String schema,
      String name,
      Map<Integer, String> columns,
      String lastSchema,
      String lastName) {
    static final OlderNames NONE = new OlderNames("", "", Map.of(), "", "");
  }

  /**
   * What a view needs of a relation.
   *
   * @param columnIds those that its query names
   * @param primaryKey whether it groups by that and selects other columns
   */
  record Needs(List<Integer> columnIds, boolean primaryKey) {}

  /**
   * A sequence.
   *
   * @param origin its first value. Once it has been used, the catalog knows where it stands.
   * @param ownerColumnId null if it has no owner, or only the table was recorded
   * @param declaredType null if only its limits were recorded
   * @param declaredCache null if none was recorded
   */
  record Sequence(
      long start,
      long origin,
      long increment,
      long min,
      long max,
      long ownerTableId,
      @Since(4) @Nullable Integer ownerColumnId,
      @Since(4) @Nullable SqlType declaredType,
      @Since(5) @Nullable Long declaredCache)
      implements Definition {
    public SequenceRef ref(long id, String name) {
      return new SequenceRef(id, origin, increment, min, max, name, cache());
    }

    /** How many values a session takes at once. */
    public long cache() {
      return Objects.requireNonNullElse(declaredCache, 1L);
    }

    public Sequence ownedBy(long tableId, @Nullable Integer columnId) {
      return new Sequence(
          start, origin, increment, min, max, tableId, columnId, declaredType, declaredCache);
    }

    /** Where none was recorded, the limits tell it unless they were chosen by hand. */
    public SqlType type() {
      if (declaredType != null) {
        return declaredType;
      }
      return (max == Short.MAX_VALUE || min == Short.MIN_VALUE)
          ? SqlType.INT2
          : (max == Integer.MAX_VALUE || min == Integer.MIN_VALUE) ? SqlType.INT4 : SqlType.INT8;
    }
  }

  /**
   * An enum or a domain. It is no relation, but has its name among them, as a table's row type
   * does.
   */
  record Type(SqlType type) implements Definition {}

  /** A view that the proxy computes. */
  record SystemView(List<TableColumn> columns) implements Definition {}

  /** A function or a procedure, under its {@link Routine#slotName}. */
  record Callable(Routine routine) implements Definition {}

  /** A row type that has no table. */
  record Composite(List<TableColumn> columns) implements Definition {}

  enum Identity {
    NONE,
    BY_DEFAULT,
    ALWAYS,
    /**
     * No identity: the default is computed from the row at each write, and no other value may be
     * given.
     */
    GENERATED
  }

  /**
   * A column.
   *
   * @param id counted from one; both the Parquet field id and PostgreSQL's attnum
   * @param missingValue in binary form, the value in rows written before the column was added; null
   *     for NULL
   */
  record TableColumn(
      int id,
      String name,
      SqlType type,
      boolean notNull,
      @Nullable StoredTree defaultExpression,
      Identity identity,
      byte @Nullable [] missingValue,
      @Since(6) @Nullable String collation) {
    /** With the collation of its type. */
    public TableColumn(
        int id,
        String name,
        SqlType type,
        boolean notNull,
        @Nullable StoredTree defaultExpression,
        Identity identity,
        byte @Nullable [] missingValue) {
      this(id, name, type, notNull, defaultExpression, identity, missingValue, null);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof TableColumn column
          && id == column.id
          && name.equals(column.name)
          && type.equals(column.type)
          && notNull == column.notNull
          && Objects.equals(defaultExpression, column.defaultExpression)
          && identity == column.identity
          && Objects.equals(collation, column.collation)
          && Arrays.equals(missingValue, column.missingValue);
    }

    @Override
    public int hashCode() {
      return 31 * (31 * id + name.hashCode()) + type.hashCode();
    }

    /** Its own default, or else that of its domain. */
    public @Nullable StoredTree effectiveDefault() {
      return defaultExpression == null ? domainDefault() : defaultExpression;
    }

    public @Nullable StoredTree domainDefault() {
      return type.isDomain() && type.named() instanceof NamedType.Domain domain
          ? domain.defaultExpression()
          : null;
    }

    public boolean isIdentity() {
      return identity == Identity.BY_DEFAULT || identity == Identity.ALWAYS;
    }

    public boolean generated() {
      return identity == Identity.GENERATED;
    }

    public TableColumn withName(String changed) {
      return new TableColumn(
          id, changed, type, notNull, defaultExpression, identity, missingValue, collation);
    }

    public TableColumn withNotNull(boolean changed) {
      return new TableColumn(
          id, name, type, changed, defaultExpression, identity, missingValue, collation);
    }

    public TableColumn withDefault(@Nullable StoredTree expression, Identity kind) {
      return new TableColumn(id, name, type, notNull, expression, kind, missingValue, collation);
    }

    public TableColumn withType(SqlType changed, byte @Nullable [] missing) {
      return new TableColumn(
          id, name, changed, notNull, defaultExpression, identity, missing, collation);
    }

    public TableColumn withCollation(@Nullable String changed) {
      return new TableColumn(
          id, name, type, notNull, defaultExpression, identity, missingValue, changed);
    }

    /** Its own, or else that of its domain. Null stands for its type's usual one. */
    public @Nullable String effectiveCollation() {
      return collation == null ? type.collation() : collation;
    }
  }

  /**
   * A primary or unique key.
   *
   * @param columnIds its columns, or if it is {@code computed} all those that it reads
   * @param computed for a unique index that is partial or on an expression
   * @param reach set while its index is not valid, which makes it partial
   * @param primary true for a primary key that files are not sorted by: one that is not yet valid,
   *     or a partition's
   */
  record Key(
      String name,
      List<Integer> columnIds,
      @Since(2) @Nullable Index computed,
      @Since(6) @Nullable Reach reach,
      @Since(7) @Nullable Boolean primary) {
    public Key(String name, List<Integer> columnIds, @Nullable Index computed) {
      this(name, columnIds, computed, null, null);
    }

    public Key(String name, List<Integer> columnIds) {
      this(name, columnIds, null);
    }

    public Key withName(String changed) {
      return new Key(changed, columnIds, computed, reach, primary);
    }

    public boolean isMarkedPrimary() {
      return primary != null;
    }

    /** What storage keeps for it. Keys that have the same are the same but for their names. */
    public Index index() {
      return computed != null
          ? computed
          : new Index(
              columnIds.stream().map(id -> new IndexPart(id, null, false, false)).toList(), null);
    }
  }

  /** The partitions that a key holds for, and what it is to them. */
  record Reach(List<Long> partitionIds, Index index) {}

  /**
   * What an index sorts by, and the condition on the rows that it holds.
   *
   * @param included the names of further columns whose values its entries hold
   * @param candidate if no entry declares it yet, a number for the statement that is making it
   */
  record Index(
      List<IndexPart> parts,
      @Nullable StoredTree where,
      @Since(3) List<String> included,
      @Since(3) @Nullable Long candidate) {
    public Index(List<IndexPart> parts, @Nullable StoredTree where) {
      this(parts, where, List.of(), null);
    }

    /** Its condition and its expressions. */
    public Stream<StoredTree> trees() {
      return Stream.concat(
          Stream.ofNullable(where),
          parts.stream().flatMap(part -> Stream.ofNullable(part.expression())));
    }

    /** The trees that hold a copy of a stored function. */
    public List<StoredTree> calls() {
      return trees()
          .filter(tree -> tree.olderText() == null && tree.routines().findAny().isPresent())
          .toList();
    }

    public Index asCandidate(long number) {
      return new Index(parts, where, included, number);
    }

    public Index including(List<String> columns) {
      return new Index(parts, where, columns, candidate);
    }
  }

  /** A column, or with the id 0 an expression. */
  record IndexPart(
      int columnId, @Nullable StoredTree expression, boolean descending, boolean nullsFirst) {}

  record Check(String name, StoredTree expression, @Since(5) List<Trait> traits) {
    /** As a definition lists them. */
    public enum Trait {
      NO_INHERIT,
      NOT_VALID
    }

    /**
     * The name of the check that computes a table's indexed expressions for their errors. It is
     * never false.
     */
    public static final String OF_INDEXES = "";

    /** Starts the name of a check on a row's partition. The rest is the error's message. */
    public static final String OF_PARTITION = "\0";

    /** The name of the check that each partitioned table has. */
    public static final String HAS_PARTITION =
        OF_PARTITION + "no partition of the table was found for the row";

    public Check(String name, StoredTree expression) {
      this(name, expression, List.of());
    }

    public Check withName(String changed) {
      return new Check(changed, expression, traits);
    }

    public Check withExpression(StoredTree changed) {
      return new Check(name, changed, traits);
    }

    /** False if older rows may break it. */
    public boolean valid() {
      return !traits.contains(Trait.NOT_VALID);
    }

    public Check validated() {
      return new Check(
          name, expression, traits.stream().filter(trait -> trait != Trait.NOT_VALID).toList());
    }

    public boolean isConstraint() {
      return !name.equals(OF_INDEXES) && !name.startsWith(OF_PARTITION);
    }
  }
}
