package turntable.table.index;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.MemorySource;
import turntable.kernel.Resources;
import turntable.kernel.eval.Compiler;
import turntable.kernel.eval.Evaluator;
import turntable.kernel.eval.OuterColumns;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.runtime.ValueMeter;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Effort;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.schema.Definition;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;
import turntable.table.Row;
import turntable.table.cache.FileStore;
import turntable.table.format.Schema;
import turntable.table.layer.Layer;
import turntable.table.read.KeyRange;
import turntable.table.read.LayerReader;
import turntable.table.read.Projection;

/** One index of a definition: it makes the entries of rows. Any thread may use it. */
public final class TableIndex {
  /** Takes an entry, which is valid only during the call. It is exact if no value was cut. */
  interface Sink {
    void accept(int row, EntryBytes entry, boolean exact);
  }

  /** Takes the keys of some rows, from {@code first} on. A row that it does not hold has NULLs. */
  public interface Keys {
    void accept(int first, Batch keys);
  }

  /** {@code keys} leaves out the rows that are excluded. */
  private interface Computed {
    void accept(int first, Batch rows, Vector[] keys, BitSet excluded);
  }

  private static final Resources RESOURCES = Resources.serial();

  /** For the values that are computed together. A single row draws on the node's account. */
  private static final long BATCH_BYTES = 4 << 20;

  private static final int FEWER_ROWS = 8;

  private final Definition.Index declared;
  private final long fingerprint;
  private final boolean unique;
  private final List<KeyPart> parts;
  private final int conditionField;
  private final int keyWidth;
  private final int[] fieldsRead;
  private final int[] fieldsHeld;

  /** Where each part is among {@link #fieldsRead}, unless it is computed. */
  private final int[] placesRead;

  private final boolean covers;
  private final List<SqlType> typesRead;
  private final List<Expr> expressions;
  private final List<Evaluator> values;
  private final @Nullable Evaluator condition;
  private final int slots;
  private final boolean computes;
  private final @Nullable TableIndex olderForm;

  /**
   * Columns in expressions have their fields as ids. Without a condition, its field is -1.
   *
   * @param olderForm the same index as release a4f7e0ac stores it, if that has other hashes
   */
  TableIndex(
      Definition.Index declared,
      long fingerprint,
      boolean unique,
      List<KeyPart> parts,
      List<Expr> values,
      @Nullable Expr condition,
      int conditionField,
      List<Column> primaryKey,
      List<Column> included,
      @Nullable TableIndex olderForm) {
    this.olderForm = olderForm;
    this.declared = declared;
    this.fingerprint = fingerprint;
    this.unique = unique;
    this.parts = parts;
    this.conditionField = conditionField;
    keyWidth = primaryKey.size();
    expressions = Stream.concat(values.stream(), Stream.ofNullable(condition)).toList();
    // A domain's column has the base type as a key, and the domain in an expression.
    Map<Integer, Column> byField = new LinkedHashMap<>();
    Stream.concat(
            primaryKey.stream(),
            expressions.stream().flatMap(value -> Exprs.freeColumns(value).stream()))
        .forEach(column -> byField.putIfAbsent(column.id(), column));
    List<Column> read = List.copyOf(byField.values());
    fieldsRead = read.stream().mapToInt(Column::id).toArray();
    typesRead = read.stream().map(Column::type).toList();
    fieldsHeld =
        Stream.concat(read.stream(), included.stream()).mapToInt(Column::id).distinct().toArray();
    placesRead =
        parts.stream()
            .mapToInt(part -> IntArrayList.wrap(fieldsRead).indexOf(part.field()))
            .toArray();
    covers = !included.isEmpty();
    OuterColumns scope = new OuterColumns();
    Compiler compiler =
        new Compiler(
            read,
            scope,
            (_, _) -> {
              throw SqlException.unsupported("a subquery in an index");
            });
    this.values = compiler.compile(values);
    this.condition = condition == null ? null : compiler.compile(condition);
    slots = scope.slots();
    computes = condition != null || !values.stream().allMatch(Expr.Reference.class::isInstance);
  }

  public Definition.Index declared() {
    return declared;
  }

  public long fingerprint() {
    return fingerprint;
  }

  @Nullable TableIndex olderForm() {
    return olderForm;
  }

  /** The form in which a layer has its entries. Keys that are sought there must be made by it. */
  public TableIndex formIn(Layer layer) {
    return olderForm != null
            && layer instanceof turntable.table.layer.Run run
            && run.index(fingerprint) == null
            && run.index(olderForm.fingerprint) != null
        ? olderForm
        : this;
  }

  /** Whether any of the layers has it only in its older form. */
  boolean isOlderIn(List<? extends Layer> layers) {
    return olderForm != null && layers.stream().anyMatch(layer -> !equals(formIn(layer)));
  }

  /** Its key's values, and its condition. */
  List<Expr> expressions() {
    return expressions;
  }

  boolean unique() {
    return unique;
  }

  /** Whether its files have filters of their keys, as one that is to become unique must too. */
  boolean filtered() {
    return unique || declared.candidate() != null;
  }

  /** Whether it has a condition or an expression. */
  boolean computes() {
    return computes;
  }

  /** Whether two entries are of rows that its key, were it unique, might not allow. */
  boolean mayCollide(byte[] left, byte[] right) {
    if (!Arrays.equals(
        left, 0, EntryBytes.keyLength(left), right, 0, EntryBytes.keyLength(right))) {
      return false;
    }
    for (int i = 0, at = 0; i < parts.size(); at = parts.get(i++).skip(left, at)) {
      if (left[at] != KeyPart.PRESENT) {
        return false;
      }
    }
    return true;
  }

  List<KeyPart> parts() {
    return parts;
  }

  /** The computed field that is true of its rows, or -1 if it holds all. */
  int conditionField() {
    return conditionField;
  }

  /** The primary key's fields, and then the others that entries are made from. */
  public int[] fieldsRead() {
    return fieldsRead;
  }

  /** Those of {@link #fieldsRead}, and then the included ones. */
  int[] fieldsHeld() {
    return fieldsHeld;
  }

  /** Whether its entries hold the values of {@link #fieldsHeld}, unless those are too long. */
  boolean covers() {
    return covers;
  }

  boolean covers(int[] fields) {
    return covers
        && Arrays.stream(fields)
            .allMatch(field -> Arrays.stream(fieldsHeld).anyMatch(held -> held == field));
  }

  /** Whether two entries have the same values in the key's first parts. */
  boolean agreeOn(int count, byte[] left, byte[] right) {
    int end = 0;
    for (int i = 0; i < count; i++) {
      end = parts.get(i).skip(left, end);
    }
    return Arrays.equals(left, 0, end, right, 0, Math.min(end, right.length));
  }

  /**
   * Makes the entries of a run, and tells of the rows done. Unless {@code keep}, its pages stay out
   * of the cache.
   */
  void entries(
      Layer run, Schema schema, FileStore store, boolean keep, Sink sink, LongConsumer done) {
    Projection projection = new Projection(schema, fieldsHeld);
    new LayerReader(store, projection, keep)
        .merge(List.of(run), KeyRange.all(schema.order()))
        .withoutDeletes()
        .forEach(chunk -> {
          entries(projection.output(chunk), sink);
          done.accept(chunk.size());
        });
  }

  /** Makes the entries of live rows, whose columns are {@link #fieldsHeld}. */
  void entries(Batch rows, Sink sink) {
    entries(rows, covers, sink);
  }

  /** As {@link #entries}, without their values, from the columns of {@link #fieldsRead}. */
  void bareEntries(Batch rows, Sink sink) {
    entries(rows, false, sink);
  }

  private void entries(Batch rows, boolean withValues, Sink sink) {
    inParts(
        rows,
        (first, some, keys, excluded) ->
            entries(
                some,
                keys,
                excluded,
                withValues,
                (row, entry, exact) -> sink.accept(first + row, entry, exact)));
  }

  /** Long values are computed for a few rows at a time. */
  private void inParts(Batch rows, Computed sink) {
    for (int start = 0, step = rows.size(); start < rows.size(); ) {
      Batch some =
          step == rows.size()
              ? rows
              : Batches.slice(rows, start, Math.min(step, rows.size() - start));
      Batch read = new Batch(Arrays.copyOf(some.columns(), fieldsRead.length), some.size());
      BitSet excluded = new BitSet(0);
      Vector[] keys =
          computes && step > 1 ? computeIfSmall(read, excluded) : compute(read, excluded, true);
      if (keys == null) {
        step = Math.max(1, step / FEWER_ROWS);
      } else {
        sink.accept(start, some, keys, excluded);
        start += some.size();
      }
    }
  }

  private Vector @Nullable [] computeIfSmall(Batch rows, BitSet excluded) {
    WorkMemory small = WorkMemory.confinedTo(BATCH_BYTES);
    WorkMemory statement = WorkMemory.current();
    if (statement != null) {
      small.pauseBy(() -> statement.during(Effort::pause));
    }
    try {
      return small.computing(() -> compute(rows, excluded, true));
    } catch (SqlException e) {
      if (e.state() != SqlState.OUT_OF_MEMORY && e.state() != SqlState.SERIALIZATION_FAILURE) {
        throw e;
      }
      return null;
    }
  }

  private void entries(Batch rows, Vector[] keys, BitSet excluded, boolean withValues, Sink sink) {
    EntryBytes entry = new EntryBytes();
    for (int row = excluded.nextClearBit(0), kept = 0;
        row < rows.size();
        row = excluded.nextClearBit(row + 1), kept++) {
      entry.cutTo(0);
      boolean exact = true;
      for (int i = 0; i < keys.length; i++) {
        exact &= parts.get(i).write(keys[i], kept, entry);
      }
      entry.addRow(rows, keyWidth, row, withValues);
      sink.accept(row, entry, exact);
    }
  }

  public List<SqlType> keyTypes() {
    return parts.stream().map(KeyPart::type).toList();
  }

  /** Makes the keys of rows whose columns are {@link #fieldsRead}. */
  public void keys(Batch rows, Keys sink) {
    inParts(
        rows, (first, some, keys, excluded) -> sink.accept(first, spread(some, keys, excluded)));
  }

  private Batch spread(Batch rows, Vector[] keys, BitSet excluded) {
    if (excluded.cardinality() == rows.size()) {
      Arrays.setAll(keys, i -> Vectors.constant(parts.get(i).type(), null, rows.size()));
    } else if (!excluded.isEmpty()) {
      int[] places = new int[rows.size()];
      for (int row = 0, kept = 0; row < places.length; row++) {
        places[row] = excluded.get(row) ? -1 : kept++;
      }
      Arrays.setAll(keys, i -> Vectors.gatherOrNull(keys[i], places, places.length));
    }
    return new Batch(keys, rows.size());
  }

  /** Null if the index does not hold the row, or a part of its key is NULL. */
  public @Nullable List<Object> keyOf(Row row) {
    @Nullable Object[] key = new Object[parts.size()];
    if (computes) {
      @Nullable Object[] read = new Object[fieldsRead.length];
      for (int i = 0; i < read.length; i++) {
        read[i] =
            fieldsRead[i] < row.values().length ? row.values()[fieldsRead[i]] : (Object) row.id();
      }
      Batch one = Batches.of(typesRead, Collections.singletonList(read));
      BitSet excluded = new BitSet(0);
      key = Batches.row(spread(one, compute(one, excluded, true), excluded), 0);
    }
    List<Object> values = new ArrayList<>(key.length);
    for (int i = 0; i < key.length; i++) {
      Object value = computes ? key[i] : row.values()[parts.get(i).field()];
      if (value == null) {
        return null;
      }
      values.add(value);
    }
    return values;
  }

  /** As {@link #keyOf}, for one row of {@link #fieldsRead}. It throws if an expression fails. */
  public @Nullable List<Object> keyOrFailure(Batch row) {
    BitSet excluded = new BitSet(0);
    Vector[] keys = compute(row, excluded, false);
    return !excluded.isEmpty() || Arrays.stream(keys).anyMatch(key -> key.isNull(0))
        ? null
        : Arrays.stream(keys).map(key -> requireNonNull(key.get(0))).toList();
  }

  public boolean hasKey(Row row, List<Object> values) {
    List<Object> key = keyOf(row);
    return key != null
        && IntStream.range(0, key.size())
            .allMatch(
                i -> Types.codec(parts.get(i).type()).compare(key.get(i), values.get(i)) == 0);
  }

  /** The keys of the rows that meet the condition. It notes the other rows. */
  private Vector[] compute(Batch rows, BitSet excluded, boolean lenient) {
    Vector[] keys = new Vector[parts.size()];
    if (!computes) {
      Arrays.setAll(keys, i -> rows.columns()[placesRead[i]]);
      return keys;
    }
    if (WorkMemory.current() == null) {
      WorkMemory memory = new WorkMemory(MemoryAccount.ofHeap(), () -> {});
      try {
        return memory.computing(() -> compute(rows, excluded, lenient));
      } finally {
        memory.finish();
      }
    }
    try (Run run =
        new Run(
            new Run.Inputs(
                _ -> new MemorySource(List.of()), List.of(), Immutable.ENVIRONMENT, RESOURCES),
            slots)) {
      compute(Rows.of(rows), run, keys, excluded, lenient);
    }
    return keys;
  }

  private void compute(Rows rows, Run run, Vector[] keys, BitSet excluded, boolean lenient) {
    Rows kept = rows;
    if (condition != null) {
      Vector meets =
          lenient ? evaluate(condition, SqlType.BOOL, rows, run) : condition.evaluate(rows, run);
      IntStream.range(0, rows.size())
          .forEach(row -> excluded.set(row, !Boolean.TRUE.equals(meets.get(row))));
      int[] picks = IntStream.range(0, rows.size()).filter(row -> !excluded.get(row)).toArray();
      kept = rows.keep(picks, picks.length);
    }
    for (int i = 0; kept.size() > 0 && i < keys.length; i++) {
      keys[i] =
          lenient
              ? evaluate(values.get(i), parts.get(i).type(), kept, run)
              : values.get(i).evaluate(kept, run);
    }
  }

  /**
   * A row on which an expression fails gets NULL. Writes refuse such rows, but a run may hold some
   * from before the index was made.
   */
  private Vector evaluate(Evaluator value, SqlType type, Rows rows, Run run) {
    try {
      return value.evaluate(rows, run);
    } catch (SqlException e) {
      Effort.rethrowIfStopped(e);
      if (e.state() == SqlState.OUT_OF_MEMORY && rows.size() == 1) {
        throw e;
      }
      if (rows.size() == 1) {
        return Vectors.constant(type, null, 1);
      }
      List<Vector> singles = new ArrayList<>();
      ValueMeter together = new ValueMeter(this);
      for (int row = 0; row < rows.size(); row++) {
        singles.add(evaluate(value, type, rows.slice(row, 1), run));
        together.add(singles.getLast().get(0));
      }
      return Vectors.concat(singles);
    }
  }

  /** An immutable function reads none of this. */
  record Immutable(ZoneId timeZone, long transactionTime, long statementTime)
      implements Environment {
    static final Environment ENVIRONMENT = new Immutable(ZoneOffset.UTC, 0, 0);
  }
}
