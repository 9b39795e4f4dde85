package turntable.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import turntable.sql.type.SqlType;
import turntable.table.upkeep.TableCheck;

class FormerTablesCheckTest {
  private static List<String> problemsWithoutFiles(boolean dropped) {
    try (Fixture fixture = new Fixture(Fixture.table(List.of(1), SqlType.INT8))) {
      fixture.catalog.raiseVersion(fixture.catalog.version(), Fixture.soon()).join();
      StoredTables node = fixture.node();
      fixture.commit(
          node,
          fixture.write(
              node, LongStream.range(0, 1000).mapToObj(key -> new Object[] {key, key, key})));
      node.flush(Fixture.TABLE, fixture.now().position());
      if (dropped) {
        fixture.drop();
      }
      TableCheck check = new TableCheck(fixture.catalog, fixture.blobs);
      assertThat(check.checkAll().problems()).isEmpty();

      fixture.files().stream()
          .filter(name -> name.endsWith("parquet"))
          .forEach(fixture.blobs::delete);
      return check.checkAll().problems();
    }
  }

  @Test
  void aLostFileOfADroppedTableIsAProblemWhileThePastNeedsIt() {
    assertThat(problemsWithoutFiles(true))
        .isNotEmpty()
        .allMatch(problem -> problem.contains("only past versions"));
  }

  @Test
  void aLostFileOfTheNewestVersionIsNotPutDownToThePast() {
    assertThat(problemsWithoutFiles(false))
        .isNotEmpty()
        .noneMatch(problem -> problem.contains("only past versions"));
  }
}
