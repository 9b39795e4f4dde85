package turntable.table.cache;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.parquet.Bounds;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;
import turntable.table.format.Encoding;
import turntable.table.format.FileIndex;

/** A batch's worth of one column of an adopted file. Every vector that it gives is new. */
public sealed interface DecodedBlock extends Weighed {
  Vector all();

  Vector gather(int[] picks, int count);

  /** False only if no row satisfies the restriction. It makes no vector. */
  default boolean mayHold(Restriction restriction, TypeCodec codec) {
    return true;
  }

  /** It takes the vector over. */
  static DecodedBlock of(Vector vector, SqlType type) {
    return switch (vector) {
      case Vector.Longs longs ->
          Numbers.of(longs.values(), vector, Encoding.INT64, 0, Long::valueOf);
      case Vector.Decimals decimals ->
          Numbers.of(
              decimals.unscaled(),
              vector,
              Encoding.DECIMAL,
              decimals.scale(),
              unscaled -> BigDecimal.valueOf(unscaled, decimals.scale()));
      case Vector.Boxed boxed when type.kind() == TypeKind.UUID && !type.array() -> Uuids.of(boxed);
      case Vector.Boxed boxed -> new Plain(Plain.coded(boxed));
      case Vector.Booleans _, Vector.Doubles _ -> new Plain(vector);
    };
  }

  /** Packed as the table format's pages are. {@code bounds} is null if all are NULL. */
  record Numbers(PackedPage page, @Nullable Bounds bounds) implements DecodedBlock {
    private static final long OVERHEAD_BYTES = 300;

    static Numbers of(
        long[] given, Vector vector, Encoding encoding, int scale, LongFunction<Object> box) {
      long[] values = Arrays.copyOf(given, vector.size());
      boolean[] nulls = Vectors.nulls(vector);
      PackedColumn packed = PackedColumn.ofNumbers(values, nulls);
      // Each NULL now has the value of a neighbour.
      LongSummaryStatistics all = Arrays.stream(values).summaryStatistics();
      return new Numbers(
          PackedPage.of(FileIndex.ofOnePage(values.length, encoding, scale), 0, null)
              .with(new PackedColumn[] {packed}),
          nulls != null && IntStream.range(0, values.length).allMatch(row -> nulls[row])
              ? null
              : new Bounds(box.apply(all.getMin()), box.apply(all.getMax())));
    }

    @Override
    public Vector all() {
      return page.slice(0, 0, page.rows());
    }

    @Override
    public Vector gather(int[] picks, int count) {
      return page.gather(0, picks, count);
    }

    @Override
    public boolean mayHold(Restriction restriction, TypeCodec codec) {
      return bounds != null && bounds.mayHold(restriction, codec);
    }

    @Override
    public long weight() {
      return OVERHEAD_BYTES + page.bytes().length;
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Uuids(long[] high, long[] low, boolean @Nullable [] nulls) implements DecodedBlock {
    /** Comparing each row with so many values is still cheaper than making its object. */
    private static final int MAX_SOUGHT = 8;

    static Uuids of(Vector.Boxed vector) {
      Uuids block =
          new Uuids(new long[vector.size()], new long[vector.size()], Vectors.nulls(vector));
      for (int row = 0; row < vector.size(); row++) {
        if (vector.get(row) instanceof UUID id) {
          block.high[row] = id.getMostSignificantBits();
          block.low[row] = id.getLeastSignificantBits();
        }
      }
      return block;
    }

    private @Nullable UUID get(int row) {
      return nulls != null && nulls[row] ? null : new UUID(high[row], low[row]);
    }

    @Override
    public Vector all() {
      @Nullable Object[] values = new Object[high.length];
      Arrays.setAll(values, this::get);
      return new Vector.Boxed(values, values.length);
    }

    @Override
    public Vector gather(int[] picks, int count) {
      @Nullable Object[] values = new Object[count];
      Arrays.setAll(values, i -> get(picks[i]));
      return new Vector.Boxed(values, count);
    }

    @Override
    public boolean mayHold(Restriction restriction, TypeCodec codec) {
      return !(restriction instanceof Restriction.OneOf(int _, List<Object> sought))
          || sought.size() > MAX_SOUGHT
          || sought.stream().anyMatch(id -> has(((UUID) id).getMostSignificantBits()));
    }

    private boolean has(long half) {
      for (long each : high) {
        if (each == half) {
          return true;
        }
      }
      return false;
    }

    @Override
    public long weight() {
      return (2L * Long.BYTES + 1) * high.length;
    }
  }

  record Plain(Vector vector) implements DecodedBlock {
    private static final int[] IN_ORDER = IntStream.range(0, Batches.ROWS).toArray();

    /** With a dictionary, if it is text of few values. */
    static Vector coded(Vector.Boxed vector) {
      Map<@Nullable Object, Integer> known = new LinkedHashMap<>();
      byte[] codes = new byte[vector.size()];
      for (int row = 0; row < codes.length; row++) {
        Object value = vector.get(row);
        if (known.size() == Byte.MAX_VALUE || !(value == null || value instanceof String)) {
          return vector;
        }
        codes[row] = known.computeIfAbsent(value, _ -> known.size()).byteValue();
      }
      return Vector.Boxed.coded(codes, known.keySet().toArray(), codes.length);
    }

    @Override
    public Vector all() {
      return vector instanceof Vector.Boxed boxed && boxed.codes() != null
          ? Vector.Boxed.coded(boxed.codes().clone(), boxed.dictionary(), boxed.size())
          : gather(IN_ORDER, vector.size());
    }

    @Override
    public Vector gather(int[] picks, int count) {
      return Vectors.gather(vector, picks, count);
    }

    @Override
    public long weight() {
      return vector instanceof Vector.Boxed boxed && boxed.codes() != null
          ? boxed.size()
              + Vectors.bytes(new Vector.Boxed(boxed.dictionary(), boxed.dictionary().length))
          : Vectors.bytes(vector);
    }
  }
}
