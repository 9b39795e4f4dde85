package turntable.lake.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import turntable.blob.ForeignStore;
import turntable.kernel.Restriction;
import turntable.lake.LakeCache;
import turntable.lake.LakeColumn;
import turntable.lake.LakeReader;
import turntable.lake.LakeScan;
import turntable.lake.LakeSnapshot;
import turntable.parquet.Answers;
import turntable.parquet.Budget;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/** Scans snapshots, and compares them with an oracle's rows. */
record Scans(ForeignStore store) {
  List<List<Object>> rows(LakeSnapshot snapshot, LakeScan scan) {
    Budget budget = new Budget();
    try (LakeReader reader = new LakeReader(snapshot.columns(), store, LakeCache.NONE, budget)) {
      return Answers.of(reader.scan(scan, snapshot));
    } finally {
      assertThat(budget.reserved).isZero();
    }
  }

  List<List<Object>> rows(LakeSnapshot snapshot) {
    return rows(snapshot, new LakeScan(snapshot.columns(), List.of()));
  }

  void assertAsInDuckDb(LakeSnapshot snapshot, String from) throws SQLException {
    assertAs(
        snapshot,
        Answers.ofDuckDb(snapshot.columns().stream().map(LakeColumn::field).toList(), from));
  }

  /** Compares the whole, and then what seeded restrictions on each column leave. */
  void assertAs(LakeSnapshot snapshot, List<List<Object>> expected) {
    assertThat(texts(rows(snapshot).stream())).isEqualTo(texts(expected.stream()));
    Random random = new Random(expected.size());
    for (int round = 0; round < 6 * snapshot.columns().size(); round++) {
      int field = round / 6;
      List<Object> values =
          expected.stream().map(row -> row.get(field)).filter(Objects::nonNull).toList();
      if (!values.isEmpty()) {
        Object value = values.get(random.nextInt(values.size()));
        int side = round % 3 - 1;
        Restriction restriction =
            side == 0
                ? new Restriction.OneOf(field, List.of(value))
                : new Restriction.Range(
                    field, side > 0 ? value : null, true, side < 0 ? value : null, true);
        TypeCodec codec = Types.codec(snapshot.columns().get(field).type());
        assertThat(
                texts(
                    rows(snapshot, new LakeScan(snapshot.columns(), List.of(restriction)))
                        .stream()))
            .as("%s", restriction)
            .isEqualTo(
                texts(
                    expected.stream()
                        .filter(row ->
                            row.get(field) != null
                                && List.of(0, side)
                                    .contains(
                                        Integer.signum(codec.compare(row.get(field), value))))));
      }
    }
  }

  private static List<String> texts(Stream<List<Object>> rows) {
    return rows.map(Answers::text).sorted().toList();
  }

  static List<String> columnsOf(LakeSnapshot snapshot) {
    return snapshot.columns().stream()
        .map(column -> column.name() + " " + Types.displayName(column.type()))
        .toList();
  }

  /** How many files a search for one value of a column must open. */
  static long filesWith(LakeSnapshot snapshot, String name, Object value) {
    LakeScan scan =
        new LakeScan(
            snapshot.columns().stream().filter(column -> column.name().equals(name)).toList(),
            List.of(new Restriction.OneOf(0, List.of(value))));
    return snapshot.files().stream().filter(scan::mayMatch).count();
  }

  static void assertFails(ThrowingCallable work, SqlState state, String... words) {
    assertThatThrownBy(work)
        .hasMessageContainingAll(words)
        .isInstanceOfSatisfying(SqlException.class, e -> assertThat(e.state()).isEqualTo(state));
  }
}
