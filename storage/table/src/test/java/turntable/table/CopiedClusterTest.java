package turntable.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.sql.schema.Definition;
import turntable.sql.type.SqlType;
import turntable.table.upkeep.TableCleanUp;

class CopiedClusterTest {
  @Test
  @ExpectedToFail(value = "copied-directory", withExceptions = AssertionError.class)
  void aCopyLeavesTheOriginalsFilesInTheirSharedStore() {
    Definition.Table table = Fixture.table(List.of(1), SqlType.INT8);
    try (Fixture original = new Fixture(table);
        Fixture copy = new Fixture(table)) {
      StoredTables node = original.node();
      original.commit(
          node,
          original.write(
              node, LongStream.range(0, 1000).mapToObj(key -> new Object[] {key, key, key})));
      List<String> files = original.files();
      for (int i = 0; i < 10; i++) {
        copy.flip();
      }
      new TableCleanUp(copy.catalog, original.blobs).sweep(copy.now().position());
      assertThat(original.files()).containsAll(files);
    }
  }
}
