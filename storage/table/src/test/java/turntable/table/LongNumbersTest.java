package turntable.table;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import turntable.kernel.OrderedRows;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batch;
import turntable.net.Deadline;
import turntable.sql.schema.Definition;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.table.layer.Run;
import turntable.table.upkeep.TableCheck;

/** An index on documents whose ids share their first 16 digits, in both of its stored forms. */
class LongNumbersTest {
  private static final int RELEASED_VERSION = 6;

  /** What release a4f7e0ac calls this index. */
  private static final long RELEASED_FINGERPRINT = 5839772039828991879L;

  private static final Definition.Key BODY = new Definition.Key("t_c2_key", List.of(2));

  private final Fixture fixture =
      new Fixture(
          Fixture.withUnique(
              BODY, Fixture.table(List.of(1), SqlType.INT8, SqlType.of(TypeKind.JSONB))));

  @AfterEach
  void close() {
    fixture.close();
  }

  @Test
  void anAbsentIdIsToldFromItsNeighboursWithoutReadingThem() {
    load(0, 3000);
    assertThatNoRowIsReadFor(3001);
  }

  @Test
  void untilTheUpgradeIsFinalizedRunsAreStoredAsTheLastReleaseReadsThem() {
    fixture.clusterVersion = RELEASED_VERSION;
    load(0, 3000);
    build();
    assertThat(fingerprints()).containsExactly(RELEASED_FINGERPRINT);
    assertFinds(0, 2999);
  }

  @Test
  void runsOfBothFormsServeTogetherUntilTheOlderAreBuiltAgain() {
    fixture.clusterVersion = RELEASED_VERSION;
    load(0, 20_000);
    fixture.clusterVersion = RELEASED_VERSION + 1;
    load(20_000, 23_000);
    assertThat(fingerprints()).hasSize(2).endsWith(RELEASED_FINGERPRINT);
    assertFinds(7, 19_999, 20_000, 22_999);
    build();
    assertThat(fingerprints()).hasSize(2).doesNotContain(RELEASED_FINGERPRINT);
    assertFinds(7, 19_999, 20_000, 22_999);
    assertThatNoRowIsReadFor(23_001);
  }

  @Test
  void theFirstWriteAfterTheUpgradeStartsThatBuild() throws InterruptedException {
    fixture.clusterVersion = RELEASED_VERSION;
    load(0, 3000);
    StoredTables writer = fixture.node();
    fixture.latest(writer);
    fixture.clusterVersion = RELEASED_VERSION + 1;
    fixture.commit(
        writer,
        new Change.Rows(List.of(new Row(3000, 2, false, new Object[] {3000L, body(3000)}))));
    Deadline deadline = Deadline.after(Duration.ofMinutes(1));
    while (fingerprints().contains(RELEASED_FINGERPRINT) && !deadline.passed()) {
      Thread.sleep(10);
    }
    assertThat(fingerprints()).isNotEmpty().doesNotContain(RELEASED_FINGERPRINT);
    assertFinds(0, 3000);
  }

  /** Such a read keeps the rows whose entries it can make again, which it could not of these. */
  @Test
  void aReadInOrderLosesNoRowOfTheOlderForm() {
    fixture.clusterVersion = RELEASED_VERSION;
    List<Definition.IndexPart> parts =
        List.of(
            new Definition.IndexPart(1, null, true, true),
            new Definition.IndexPart(2, null, false, false));
    fixture.redefine(fixture.definition.withIndexes(List.of(new Definition.Index(parts, null))));
    load(0, 3000);
    OrderedRows rows =
        fixture
            .latest(fixture.node())
            .scanInOrder(
                new int[] {0},
                List.of(),
                new OrderedRows.Wanted(List.of(new OrderedRows.Key(0, true, true)), true, 5));
    Batch first = rows == null ? null : rows.next();
    assertThat(rows == null || rows.gaveUp() || requireNonNull(first).size() == 5).isTrue();
  }

  private static String body(long id) {
    return "{\"charge\": " + (7_300_000_000_000_000_000L + id) + "}";
  }

  /** A node that has not read the table starts no upkeep of its own. */
  private void load(long from, long to) {
    Change rows =
        fixture.write(
            fixture.node(),
            LongStream.range(from, to).mapToObj(id -> new Object[] {id, body(id), id, 1L}));
    fixture.commit(fixture.node(), rows);
    fixture.node().upkeep(Fixture.TABLE, true);
  }

  private void build() {
    assertThat(
            fixture
                .node()
                .buildIndexes(Fixture.TABLE, fixture.now().position(), Duration.ofMinutes(1)))
        .isTrue();
  }

  private List<Long> fingerprints() {
    return fixture.checkpoint().runs().stream()
        .flatMap(run -> run.indexes().stream())
        .map(Run.Index::fingerprint)
        .toList();
  }

  private void assertFinds(long... ids) {
    Snapshot cold = fixture.latest(fixture.node());
    assertThat(cold.indexes().indexes()).hasSize(1);
    for (long id : ids) {
      assertThat(requireNonNull(cold.findUnique(BODY, List.of(body(id)))).id()).isEqualTo(id);
      assertThat(Fixture.scan(cold, 1, new Restriction.OneOf(1, List.of(body(id)))))
          .anyMatch(row -> row.getFirst().equals(id));
    }
    assertThat(new TableCheck(fixture.catalog, fixture.blobs).checkAll().problems()).isEmpty();
  }

  private void assertThatNoRowIsReadFor(long id) {
    Snapshot cold = fixture.latest(fixture.node());
    fixture.checkpoint().runs().forEach(run -> fixture.blobs.delete(run.root().file().toString()));
    assertThat(cold.findUnique(BODY, List.of(body(id)))).isNull();
    assertThat(Fixture.scan(cold, 1, new Restriction.OneOf(1, List.of(body(id))))).isEmpty();
  }
}
