package turntable.proxy.dispatch.statement;

import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.LockMode;
import turntable.engineapi.PlanHash;
import turntable.engineapi.PlanOutline;
import turntable.engineapi.Slots;
import turntable.engineapi.StatementText;
import turntable.sql.SqlException;
import turntable.sql.bind.Division;
import turntable.sql.function.ScalarFunction;
import turntable.sql.parse.Identifiers;
import turntable.sql.parse.MaskedText;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.SavedSources;
import turntable.sql.schema.Definition;
import turntable.sql.schema.PartitionBounds;
import turntable.sql.schema.Relation;

/**
 * A bound query or write, ready to be sent to either engine. Cache it and share it between
 * sessions.
 */
public final class Statement {
  private final StatementText.Form form;
  private final String text;
  private final List<String> searchPath;
  private final BoundStatement bound;
  private final BoundStatement shipped;
  private final long textId = ThreadLocalRandom.current().nextLong();
  private final long[] tableIds;
  private final boolean namesSequence;
  private final Map<ZoneId, Object> notes;
  private final AtomicReference<@Nullable Object> counts;
  private final Odds earlyOdds = new Odds();
  private volatile @Nullable Statement whole;
  private volatile @Nullable Boolean keyed;
  private volatile @Nullable KeyRead keyRead;
  private volatile @Nullable SerialInserts serials;
  private volatile PartitionBounds partitions = PartitionBounds.NONE;
  private StatementText.@Nullable Piece piece;
  private volatile @Nullable PlanHash planHash;
  private volatile @Nullable Slots slots;

  /**
   * @param text what engine A binds again, with {@code bound}'s parameter types and dependencies
   * @param searchPath as Namespace.searchPath gave it
   */
  public Statement(String text, List<String> searchPath, BoundStatement bound) {
    this(new StatementText.Plain(text), text, searchPath, bound);
  }

  private Statement(
      StatementText.Form form, String text, List<String> searchPath, BoundStatement bound) {
    this.form = form;
    this.text = text;
    this.searchPath = List.copyOf(searchPath);
    this.bound = bound;
    this.shipped = SavedSources.split(bound);
    this.notes = new ConcurrentHashMap<>(1);
    this.counts = new AtomicReference<>();
    this.namesSequence =
        bound.dependencies().stream()
            .anyMatch(relation -> relation.definition() instanceof Definition.Sequence);
    this.tableIds =
        bound.relations().stream()
            .filter(relation -> relation.definition() instanceof Definition.Table)
            .mapToLong(Relation::id)
            .distinct()
            .toArray();
  }

  @SuppressWarnings("ReferenceEquality") // It is the same instance unless something was split off.
  private Statement(
      Statement model, String text, BoundStatement bound, Function<Relation, byte[]> encoding) {
    this.form = new StatementText.Plain(text);
    this.text = text;
    this.searchPath = model.searchPath;
    this.bound = bound;
    this.shipped = model.shipped == model.bound ? bound : SavedSources.split(bound);
    this.namesSequence = model.namesSequence;
    this.notes = model.notes;
    this.counts = model.counts;
    this.planHash = model.planHash();
    this.keyed = model.readsOnlyItsRows();
    this.slots = Slots.of(shipped.relations(), encoding);
    LongSet ids = new LongArraySet(model.tableIds.length);
    for (Relation table : bound.relations()) {
      ids.add(table.id());
    }
    this.tableIds = ids.toLongArray();
  }

  /** The same statement on other tables of the same structure. It must name nothing but tables. */
  public Statement on(String itsText, BoundStatement other, Function<Relation, byte[]> encoding) {
    return new Statement(this, itsText, other, encoding);
  }

  public static Statement step(
      StatementText.Step step, List<String> searchPath, BoundStatement bound) {
    return new Statement(step, step.text(), searchPath, bound);
  }

  /** For what Binder.bindCopy made of this table and these columns. */
  public static Statement copyInto(
      Relation table, List<String> columns, List<String> searchPath, BoundStatement bound) {
    return new Statement(
        new StatementText.CopyInto(table, columns),
        "COPY " + Identifiers.quote(table.name()) + " FROM STDIN",
        searchPath,
        bound);
  }

  /**
   * For what Binder.bindInsertInto made of this table and the query with this text. A materialized
   * view's is listed as the statement that users know.
   */
  public static Statement insertInto(
      Relation table,
      boolean materialized,
      String query,
      List<String> searchPath,
      BoundStatement bound) {
    String name = Identifiers.quote(table.name());
    return new Statement(
        new StatementText.InsertInto(table, query),
        materialized ? "REFRESH MATERIALIZED VIEW " + name : "INSERT INTO " + name + " " + query,
        searchPath,
        bound);
  }

  /** The same, as it was bound: the session's values have not become parameters. */
  public Statement asWritten(BoundStatement written) {
    Statement statement = new Statement(form, text, searchPath, written);
    statement.partitions = partitions;
    return statement;
  }

  /** One of its {@code Pieces}. */
  public Statement piece(Division division, int index, BoundStatement part) {
    Statement statement = new Statement(form, text, searchPath, part);
    statement.piece = new StatementText.Piece(bound.parameters().size(), index, division);
    statement.partitions = partitions;
    return statement;
  }

  public String text() {
    return text;
  }

  public MaskedText masked() {
    return MaskedText.of(
        text,
        bound.relations().stream()
            .flatMap(relation -> Stream.of(relation.schema(), relation.name()))
            .collect(Collectors.toSet()));
  }

  public List<String> searchPath() {
    return searchPath;
  }

  public BoundStatement bound() {
    return bound;
  }

  /** The stored tables that it reads or writes. The array must not be changed. */
  public long[] tableIds() {
    return tableIds;
  }

  /** For a step, which may get the rows of that statement's tables as parameters. */
  public void bePartOf(Statement clients) {
    whole = clients;
  }

  /** The tables whose rows it may compute with. */
  public long[] sourceIds() {
    Statement clients = whole;
    return clients == null
        ? tableIds
        : LongStream.concat(LongStream.of(tableIds), LongStream.of(clients.tableIds)).toArray();
  }

  /** What a table's history shows for this statement's commits. */
  public long shape() {
    return shapeOf(text);
  }

  public static long shapeOf(String text) {
    return text.hashCode();
  }

  /**
   * Where the drift guard keeps what it knows of this statement, whatever its tables, by time zone.
   */
  public Map<ZoneId, Object> notes() {
    return notes;
  }

  /** Where the statistics keep their place for this statement, whatever its tables. */
  public AtomicReference<@Nullable Object> counts() {
    return counts;
  }

  /** The table that it writes or locks; null for a plain read. */
  public @Nullable Relation target() {
    return bound.program() instanceof Program.Write<Plan> write
        ? bound.relations().get(write.target())
        : null;
  }

  /** Whichever way a write takes to an engine, it passes here. No engine fires triggers. */
  public void requireNoTriggers() {
    if (bound.program().fires() != null) {
      throw SqlException.unsupported("this way of writing a table that has triggers");
    }
  }

  /** How it locks its target. */
  public LockMode tableMode() {
    return bound.program() instanceof Program.Write<Plan> write && write.command().locksOnly()
        ? LockMode.ROW_SHARE
        : LockMode.ROW_EXCLUSIVE;
  }

  /** The same for statements that differ only in their tables, if those have the same columns. */
  public PlanHash planHash() {
    PlanHash hash = planHash;
    if (hash == null) {
      planHash = hash = PlanHash.of(shipped);
    }
    return hash;
  }

  /** Saves computing it, when this differs from {@code other} only in its tables. */
  public void takePlanHashOf(Statement other) {
    planHash = other.planHash();
  }

  /**
   * Whether it is a keyed write that may be run twice, as one without a read point may have to be.
   */
  public boolean isKeyedWrite() {
    return bound.volatility() != ScalarFunction.Volatility.VOLATILE && readsOnlyItsRows();
  }

  /** As {@link #isKeyedWrite}, in a transaction. That keeps what a first run has drawn. */
  public boolean isKeyedInTransaction() {
    return isKeyedWrite() || serials() != SerialInserts.NONE;
  }

  /** Whether it is keyed in a transaction, and may draw many values of one sequence. */
  public boolean drawsForSeveralRows() {
    return serials() == SerialInserts.SEVERAL_ROWS;
  }

  private SerialInserts serials() {
    SerialInserts known = serials;
    if (known == null) {
      serials = known = readsOnlyItsRows() ? SerialInserts.of(bound) : SerialInserts.NONE;
    }
    return known;
  }

  public KeyRead asKeyRead() {
    KeyRead known = keyRead;
    if (known == null) {
      keyRead = known = KeyRead.of(bound);
    }
    return known;
  }

  public boolean namesSequence() {
    return namesSequence;
  }

  /** See {@link KeyedWrites}. */
  boolean readsOnlyItsRows() {
    Boolean known = keyed;
    if (known == null) {
      keyed = known = tableIds.length == 1 && KeyedWrites.isKeyed(bound);
    }
    return known;
  }

  /** For a write to a partitioned table. Call it before the statement is shared. */
  public void notePartitions(PartitionBounds bounds) {
    partitions = bounds;
  }

  public PartitionBounds partitions() {
    return partitions;
  }

  public Odds earlyOdds() {
    return earlyOdds;
  }

  public Slots slots() {
    Slots encoded = slots;
    if (encoded == null) {
      slots = encoded = Slots.of(shipped.relations(), Slots.CODEC::toBytes);
    }
    return encoded;
  }

  /** As the engines run it. */
  public BoundStatement shipped() {
    return shipped;
  }

  StatementText postgresText() {
    return new StatementText.Postgres(
        form,
        searchPath,
        bound.dependencies(),
        bound.parameters(),
        piece,
        PlanOutline.of(shipped),
        true);
  }

  public long textId() {
    return textId;
  }
}
