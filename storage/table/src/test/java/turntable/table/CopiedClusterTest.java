package turntable.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.blob.BlobStore;
import turntable.blob.ClaimedStore;
import turntable.blob.MemoryStore;
import turntable.catalog.api.Origin;
import turntable.catalog.api.Sighting;
import turntable.sql.schema.Definition;
import turntable.sql.type.SqlType;
import turntable.table.upkeep.TableCleanUp;

class CopiedClusterTest {
  private static final Origin ORIGIN = new Origin(1, 2);

  /** The copy was made at index 10. The original has been idle since, or has gone on. */
  @ParameterizedTest
  @ValueSource(longs = {10, 500})
  void aCopyLeavesTheOriginalsFilesInTheirSharedStore(long index) {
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
      ClaimedStore first = claimed(original.blobs, new Sighting(ORIGIN, 1, 71, 1, index));
      ClaimedStore second = claimed(original.blobs, new Sighting(ORIGIN, 2, 72, 11, 900));
      List.of(first, second, first, second).forEach(ClaimedStore::renew);
      new TableCleanUp(copy.catalog, second).sweep(copy.now().position());
      files.forEach(first::delete);
      assertThat(original.files()).containsAll(files);
    }
  }

  @Test
  void soDoesOneThatHasOutgrownTheOriginalAndChangedItsLeader() {
    BlobStore store = new MemoryStore();
    claimed(store, new Sighting(ORIGIN, 1, 71, 1, 500)).renew();
    store.put("tables/needed", new byte[1]);
    new ClaimedStore(store, () -> Optional.of(new Sighting(ORIGIN, 3, 73, 600, 900)), _ -> false)
        .delete("tables/needed");
    assertThat(store.list("", 10)).contains("tables/needed");
  }

  @Test
  void aRestartedClusterStillDeletes() {
    BlobStore store = new MemoryStore();
    claimed(store, new Sighting(ORIGIN, 1, 71, 1, 10)).renew();
    store.put("tables/garbage", new byte[1]);
    claimed(store, new Sighting(ORIGIN, 2, 72, 11, 12)).delete("tables/garbage");
    assertThat(store.list("", 10)).singleElement().asString().startsWith("marks/");
  }

  private static ClaimedStore claimed(BlobStore store, Sighting now) {
    return new ClaimedStore(store, () -> Optional.of(now), _ -> true);
  }
}
