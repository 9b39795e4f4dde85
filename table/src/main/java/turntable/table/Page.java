package turntable.table;

import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;

/** One column of one page, decoded. */
sealed interface Page extends Weighed permits Page.Plain, Page.Constant, PackedPage {
  @Nullable Object get(int row);

  /** A whole page comes without a copy. */
  Vector slice(int start, int count);

  Vector gather(int[] rows, int count);

  record Plain(Vector vector) implements Page {
    @Override
    public Vector gather(int[] rows, int count) {
      return Vectors.gather(vector, rows, count);
    }

    @Override
    public @Nullable Object get(int row) {
      return vector.get(row);
    }

    @Override
    public Vector slice(int start, int count) {
      return Vectors.slice(vector, start, count);
    }

    @Override
    public long weight() {
      return 50 + Vectors.bytes(vector);
    }
  }

  /** Stands for a column that was added after the file was written. */
  record Constant(Schema.Field field) implements Page {
    @Override
    public Vector gather(int[] rows, int count) {
      return slice(0, count);
    }

    @Override
    public @Nullable Object get(int row) {
      return field.missingValue();
    }

    @Override
    public Vector slice(int start, int count) {
      return Vectors.constant(field.type(), field.missingValue(), count);
    }

    @Override
    public long weight() {
      return 0;
    }
  }
}
