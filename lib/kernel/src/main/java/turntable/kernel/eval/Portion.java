package turntable.kernel.eval;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.Rows;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.VectorBuilder;
import turntable.kernel.vector.Vectors;

/** The values of some rows of a batch: those listed, or all if {@code rows} is null. */
public record Portion(Vector values, int @Nullable [] rows) {
  /** One vector from pieces that hold each row once. */
  static Vector merge(List<Portion> pieces, Form form, int size) {
    if (pieces.size() == 1) {
      return pieces.getFirst().values;
    }
    VectorBuilder all = new VectorBuilder(form, size);
    int[] places = new int[size];
    for (Portion piece : pieces) {
      int[] rows = requireNonNull(piece.rows);
      for (int i = 0; i < piece.values.size(); i++) {
        places[rows[i]] = all.size() + i;
      }
      all.append(piece.values, 0, piece.values.size());
    }
    return Vectors.gather(all.build(), places, size);
  }

  /** This piece's rows of another vector over the same batch. */
  Vector sameRowsOf(Vector other) {
    return rows == null ? other : Vectors.gather(other, rows, values.size());
  }

  /** This piece's elements of an array over the same batch. */
  public int[] sameRowsOf(int[] other) {
    return rows == null ? other : Rows.compose(other, rows, values.size());
  }
}
