package turntable.table.export;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.VectorBuilder;
import turntable.sql.SqlException;
import turntable.sql.schema.Definition;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeKind;
import turntable.table.cache.FileStore;
import turntable.table.cache.Weighed;
import turntable.table.format.FileIndex;
import turntable.table.format.FileName;
import turntable.table.format.ParquetWriter;
import turntable.table.format.Schema;
import turntable.table.format.Segment;
import turntable.table.layer.Chunk;
import turntable.table.layer.ChunkBuilder;
import turntable.table.layer.Run;
import turntable.table.read.KeyRange;
import turntable.table.read.LayerReader;
import turntable.table.read.Projection;

/**
 * A data file written again for readers that take its bytes at face value. Each row keeps its
 * position.
 *
 * @param unfit by column name, the rows whose value no plain file can hold, and which have zero
 *     here
 */
record PlainCopy(Segment segment, Map<String, BitSet> unfit) implements Weighed {
  private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);

  /**
   * Whether a plain reader of the file itself would miss a column's default, or misread a value.
   */
  static boolean isNeeded(FileIndex index, Definition.Table definition) {
    return !definition.columns().stream().allMatch(column -> isPlain(index, column));
  }

  /** Other readers compare strings exactly, so the blanks that fill a char(n) must go. */
  static boolean mayHavePadding(Definition.Table definition) {
    return definition.columns().stream()
        .anyMatch(column -> column.type().kind() == TypeKind.BPCHAR);
  }

  private static boolean isPlain(FileIndex index, Definition.TableColumn column) {
    int number = index.columnOf(column.id());
    if (number < 0) {
      return column.missingValue() == null && column.id() >= index.nextColumnId();
    }
    return switch (index.encoding(number)) {
      case BOOLEAN, INT32, DOUBLE, TEXT, BYTES, UUID_TEXT -> true;
      case DECIMAL, WIDE_DECIMAL -> index.scales()[number] == column.type().scale();
      case DATE, INT64 ->
          IntStream.range(0, index.pages())
              .mapToObj(page -> index.bounds(column.id(), page))
              .allMatch(bounds ->
                  bounds == null
                      || (fits(column.type(), bounds.least())
                          && fits(column.type(), bounds.greatest())));
      case NUMERIC_TEXT, TAGGED -> false;
    };
  }

  private static boolean fits(SqlType type, Object value) {
    return switch (type.kind()) {
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          (Long) value != Long.MIN_VALUE && (Long) value != Long.MAX_VALUE;
      case TIME -> (Long) value < MICROS_PER_DAY;
      case NUMERIC -> value instanceof BigDecimal;
      default -> true;
    };
  }

  /** Gives the file itself if it turns out to be plain. */
  static PlainCopy write(FileStore store, Schema schema, Segment file, FileName name) {
    Projection all = Projection.all(schema);
    List<Chunk> chunks = new ArrayList<>();
    new LayerReader(store, all, false)
        .merge(List.of(new Run(schema.layout().keyIds(), file)), KeyRange.all(schema.order()))
        .forEach(chunks::add);
    Batch rows = ChunkBuilder.concat(all, chunks).rows();
    if (!isNeeded(store.open(file).index(), schema.definition()) && !hasPadding(all, rows)) {
      return new PlainCopy(file, Map.of());
    }
    Map<String, BitSet> unfit = new HashMap<>();
    Vector[] columns = new Vector[rows.columns().length];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = fitted(all.columns()[i], rows.columns()[i], unfit);
    }
    ParquetWriter.Written written =
        new ParquetWriter(all, new Chunk(new Batch(columns, rows.size()), null)).write(name);
    store.put(name, written.contents());
    return new PlainCopy(written.segment(), unfit);
  }

  private static boolean hasPadding(Projection all, Batch rows) {
    return IntStream.range(0, rows.columns().length)
        .filter(column -> all.columns()[column].type().kind() == TypeKind.BPCHAR)
        .mapToObj(column -> rows.columns()[column])
        .flatMap(vector -> IntStream.range(0, vector.size()).mapToObj(vector::get))
        .anyMatch(value -> value instanceof String text && text.endsWith(" "));
  }

  private static Vector fitted(Schema.Field field, Vector vector, Map<String, BitSet> unfit) {
    SqlType type = field.type();
    VectorBuilder out = new VectorBuilder(type, vector.size());
    for (int row = 0; row < vector.size(); row++) {
      Object value = vector.get(row);
      if (value != null && !fits(type, value)) {
        unfit.computeIfAbsent(field.name(), _ -> new BitSet()).set(row);
        value = type.kind() == TypeKind.NUMERIC ? BigDecimal.ZERO : (Object) 0L;
      }
      if (type.kind() == TypeKind.BPCHAR && value instanceof String text) {
        value = Texts.withoutPadding(text);
      }
      out.append(
          value instanceof BigDecimal number
              ? number.setScale(type.scale(), RoundingMode.UNNECESSARY)
              : value);
    }
    return out.build();
  }

  void requireFitExcept(BitSet hidden) {
    unfit.forEach((column, rows) -> {
      if (!rows.stream().allMatch(hidden::get)) {
        throw SqlException.unsupported(
            "showing an infinity, a numeric NaN or the time 24:00 in column \""
                + column
                + "\" to outside readers");
      }
    });
  }

  @Override
  public long weight() {
    return 300
        + segment.bounds().length
        + unfit.values().stream().mapToLong(rows -> rows.size() / Byte.SIZE).sum();
  }
}
