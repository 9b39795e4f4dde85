package turntable.kernel.vector;

import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.SqlType;

/**
 * Collects one column. Numerics stay Decimals while they share a scale and fit a long. A vector
 * that was built earlier is not affected by later appends.
 */
public final class VectorBuilder {
  private static final int LONG_DIGITS = 18;
  private static final int NO_SCALE = -1;
  private static final boolean[] NO_BOOLEANS = {};
  private static final long[] NO_LONGS = {};
  private static final double[] NO_DOUBLES = {};
  private static final Object[] NO_OBJECTS = {};

  private Form form;
  private boolean[] booleans = NO_BOOLEANS;
  private long[] longs = NO_LONGS;
  private double[] doubles = NO_DOUBLES;
  private @Nullable Object[] objects = NO_OBJECTS;
  private boolean @Nullable [] nulls;
  private int scale = NO_SCALE;
  private int capacity;
  private int size;

  public VectorBuilder(SqlType type, int expectedRows) {
    this(Form.of(type), expectedRows);
  }

  public VectorBuilder(Form form, int expectedRows) {
    this.form = form;
    resize(expectedRows);
  }

  public int size() {
    return size;
  }

  /** Appends a value in the form that TypeKind documents. */
  public void append(@Nullable Object value) {
    if (value == null) {
      appendNull();
      return;
    }
    switch (form) {
      case BOOLEANS -> appendBoolean((Boolean) value);
      case LONGS -> appendLong((Long) value);
      case DOUBLES -> appendDouble((Double) value);
      case DECIMALS -> appendNumeric(value);
      case BOXED -> appendBoxed(value);
    }
  }

  public void append(Vector from, int row) {
    if (from.isNull(row)) {
      appendNull();
      return;
    }
    switch (from) {
      case Vector.Booleans v -> appendBoolean(v.values()[row]);
      case Vector.Longs v -> appendLong(v.values()[row]);
      case Vector.Doubles v -> appendDouble(v.values()[row]);
      case Vector.Decimals v -> appendDecimal(v.unscaled()[row], v.scale());
      case Vector.Boxed v -> append(v.get(row));
    }
  }

  /** Appends {@code count} consecutive rows. */
  public void append(Vector from, int start, int count) {
    reserve(count);
    switch (from) {
      case Vector.Booleans v when form == Form.BOOLEANS ->
          copy(v.values(), booleans, v.nulls(), start, count);
      case Vector.Longs v when form == Form.LONGS ->
          copy(v.values(), longs, v.nulls(), start, count);
      case Vector.Doubles v when form == Form.DOUBLES ->
          copy(v.values(), doubles, v.nulls(), start, count);
      case Vector.Decimals v when takesScale(v.scale()) ->
          copy(v.unscaled(), longs, v.nulls(), start, count);
      case Vector.Boxed v when form == Form.BOXED && v.codes() == null ->
          copy(v.values(), objects, null, start, count);
      default -> {
        for (int i = 0; i < count; i++) {
          append(from, start + i);
        }
      }
    }
  }

  public void appendNull() {
    reserve(1);
    if (form != Form.BOXED) {
      nullFlags()[size] = true;
    }
    size++;
  }

  public void appendBoolean(boolean value) {
    reserve(1);
    booleans[size++] = value;
  }

  /** For the types whose value is a Long. */
  public void appendLong(long value) {
    reserve(1);
    longs[size++] = value;
  }

  public void appendDouble(double value) {
    reserve(1);
    doubles[size++] = value;
  }

  public void appendDecimal(long unscaled, int valueScale) {
    if (takesScale(valueScale)) {
      appendLong(unscaled);
    } else {
      appendBoxed(BigDecimal.valueOf(unscaled, valueScale));
    }
  }

  /** The rows so far, without copying them. */
  public Vector build() {
    return switch (form) {
      case BOOLEANS -> new Vector.Booleans(booleans, nulls, size);
      case LONGS -> new Vector.Longs(longs, nulls, size);
      case DOUBLES -> new Vector.Doubles(doubles, nulls, size);
      case DECIMALS -> new Vector.Decimals(longs, Math.max(scale, 0), nulls, size);
      case BOXED -> new Vector.Boxed(objects, size);
    };
  }

  private void appendNumeric(Object value) {
    if (value instanceof BigDecimal decimal
        && decimal.precision() <= LONG_DIGITS
        && takesScale(decimal.scale())) {
      appendLong(decimal.scaleByPowerOfTen(decimal.scale()).longValue());
    } else {
      appendBoxed(value);
    }
  }

  /** The first value that is not NULL fixes the scale. */
  private boolean takesScale(int valueScale) {
    if (form != Form.DECIMALS) {
      return false;
    }
    if (scale == NO_SCALE) {
      scale = valueScale;
    }
    return scale == valueScale;
  }

  private void appendBoxed(Object value) {
    if (form != Form.BOXED) {
      box();
    }
    reserve(1);
    objects[size++] = value;
  }

  private void box() {
    Vector held = build();
    objects = new Object[capacity];
    for (int row = 0; row < size; row++) {
      objects[row] = held.get(row);
    }
    form = Form.BOXED;
    longs = NO_LONGS;
    nulls = null;
  }

  private void copy(Object from, Object to, boolean @Nullable [] fromNulls, int start, int count) {
    System.arraycopy(from, start, to, size, count);
    if (fromNulls != null) {
      System.arraycopy(fromNulls, start, nullFlags(), size, count);
    }
    size += count;
  }

  private boolean[] nullFlags() {
    if (nulls == null) {
      nulls = new boolean[capacity];
    }
    return nulls;
  }

  private void reserve(int rows) {
    if (size + rows > capacity) {
      resize(Math.max(size + rows, capacity * 2));
    }
  }

  private void resize(int rows) {
    capacity = rows;
    switch (form) {
      case BOOLEANS -> booleans = Arrays.copyOf(booleans, rows);
      case LONGS, DECIMALS -> longs = Arrays.copyOf(longs, rows);
      case DOUBLES -> doubles = Arrays.copyOf(doubles, rows);
      case BOXED -> objects = Arrays.copyOf(objects, rows);
    }
    if (nulls != null) {
      nulls = Arrays.copyOf(nulls, rows);
    }
  }
}
