package turntable.engine.write.piece;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Piece;
import turntable.sql.bind.WriteSteps;
import turntable.sql.type.RowValue;

/**
 * The rows that the steps of one statement have handed on so far, as the parameters that hold them.
 */
final class PassedRows {
  private Map<Integer, List<RowValue>> parameters = Map.of();

  /** The result never changes. */
  Map<Integer, List<RowValue>> parameters() {
    return parameters;
  }

  void add(Piece.Passing passing, List<@Nullable Object[]> rows) {
    add(
        passing.touches(),
        WriteSteps.asPassed(rows, passing.types(), passing.width(), passing.types().size()));
    add(passing.feeds(), WriteSteps.asPassed(rows, passing.types(), 0, passing.width()));
  }

  private void add(int parameter, List<RowValue> rows) {
    if (parameter >= 0) {
      List<RowValue> all = new ArrayList<>(parameters.getOrDefault(parameter, List.of()));
      all.addAll(rows);
      parameters = new HashMap<>(parameters);
      parameters.put(parameter, all);
    }
  }

  void clear() {
    parameters = Map.of();
  }
}
