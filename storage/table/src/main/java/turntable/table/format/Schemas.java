package turntable.table.format;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import turntable.sql.schema.Definition;

/**
 * Makes schemas. Tables with the same columns share their parts, which then stay in the processor's
 * cache.
 */
public final class Schemas {
  private static final int MAX_BYTES = 16 << 20;

  /** So that a thousand are kept at most. */
  private static final int LEAST_BYTES = 16 << 10;

  /** All that storage takes from a definition. */
  private record Likeness(
      List<Definition.TableColumn> columns,
      List<Integer> keyIds,
      List<Definition.Index> uniqueKeys,
      List<Definition.Index> indexes) {}

  private final Cache<Likeness, Schema> shared =
      Caffeine.newBuilder()
          .maximumWeight(MAX_BYTES)
          .weigher((Likeness _, Schema schema) -> Math.max(LEAST_BYTES, schema.weight()))
          .executor(Runnable::run)
          .build();

  public Schema of(Definition.Table definition) {
    Definition.Key key = definition.primaryKey();
    return shared
        .get(
            new Likeness(
                definition.columns(),
                key == null ? List.of() : key.columnIds(),
                definition.uniqueKeys().stream().map(Definition.Key::index).toList(),
                definition.indexes()),
            _ -> new Schema(definition))
        .sharedWith(definition);
  }
}
