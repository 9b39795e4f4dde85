package turntable.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.SequencedMap;
import org.junit.jupiter.api.Test;
import turntable.catalog.state.RowTotals.Row;
import turntable.catalog.state.RowTotals.RowId;

class RowTotalsTest {
  /** A member that starts from a snapshot must forget the same rows as one that did not. */
  @Test
  void rowsAreForgottenAndSavedInTheOrderOfTheirLastAdditions() {
    Random random = new Random(1);
    RowTotals totals = new RowTotals();
    SequencedMap<RowId, Row> model = new LinkedHashMap<>();
    for (long version = 0; version < 150_000; version++) {
      Row row = new Row(new RowId(1, random.nextLong(80_000)), version, 0, List.of());
      totals.put(row);
      model.putLast(row.id(), row);
      assertThat(totals.forgetOneTooMany())
          .isSameAs(model.size() > 50_000 ? model.pollFirstEntry().getValue() : null);
    }
    assertThat(totals.all().toList()).isEqualTo(List.copyOf(model.values()));
  }
}
