package turntable.table;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import turntable.sql.schema.Definition;

/**
 * Makes schemas. Tables with the same columns share their parts, which then stay in the processor's
 * cache.
 */
final class Schemas {
  private static final int MAX_KEPT = 1_000;

  private final Cache<Object, Schema> byColumns =
      Caffeine.newBuilder().maximumSize(MAX_KEPT).executor(Runnable::run).build();

  /** By the definition's identity. */
  private final LoadingCache<Definition.Table, Schema> recent =
      Caffeine.newBuilder()
          .weakKeys()
          .maximumSize(MAX_KEPT)
          .executor(Runnable::run)
          .build(this::make);

  Schema of(Definition.Table definition) {
    return recent.get(definition);
  }

  Schema make(Definition.Table definition) {
    Schema own = new Schema(definition);
    return byColumns.get(own.likeness(), _ -> own).sharedWith(definition);
  }
}
