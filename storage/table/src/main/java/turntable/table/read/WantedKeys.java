package turntable.table.read;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import turntable.table.cache.FileStore;
import turntable.table.format.Segment;
import turntable.table.layer.Layer;
import turntable.table.layer.MemoryLayer;
import turntable.table.layer.Run;

/**
 * Tells where some layers next have rows that a scan may want, from manifests alone. The ranges
 * that it is asked about must not go back.
 */
final class WantedKeys {
  private final FileStore store;
  private final List<? extends Layer> layers;
  private final Pruner pruner;

  /** Each layer's latest stretch, which serves until the scan has passed it. */
  private final Map<Integer, Optional<KeyRange>> stretches = new HashMap<>();

  WantedKeys(FileStore store, List<? extends Layer> layers, Pruner pruner) {
    this.store = store;
    this.layers = layers;
    this.pruner = pruner;
  }

  /**
   * The first key of the first stretch that has not ended before {@code rest}, which reaches to the
   * end of the scan. It may lie before {@code rest}.
   */
  Object @Nullable [] firstIn(KeyRange rest) {
    Object[] first = null;
    for (int i = 0; i < layers.size(); i++) {
      Optional<KeyRange> stretch = stretches.get(i);
      if (stretch == null || (stretch.isPresent() && rest.isBelow(stretch.get().high()))) {
        stretch = Optional.ofNullable(nextStretch(layers.get(i), rest));
        stretches.put(i, stretch);
      }
      if (stretch.isPresent()
          && (first == null || rest.order().compare(stretch.get().low(), first) < 0)) {
        first = stretch.get().low();
      }
    }
    return first;
  }

  /** Whether there may be such a row from the start of {@code rest} to this key. */
  boolean anyUpTo(KeyRange rest, Object[] key) {
    Object[] first = firstIn(rest);
    return first != null && rest.order().compare(first, key) <= 0;
  }

  private @Nullable KeyRange nextStretch(Layer layer, KeyRange rest) {
    return switch (LayerReader.requireKey(layer, pruner.schema())) {
      case MemoryLayer memory -> {
        Object[] key = memory.firstKeyIn(rest);
        yield key == null ? null : new KeyRange(rest.order(), key, true, key, true);
      }
      case Run run when run.isForeign() ->
          rest.overlaps(run.root()) ? KeyRange.of(rest.order(), run.root()) : null;
      case Run run -> {
        Segment file = store.dataFiles(run.root(), rest, pruner).get();
        yield file == null ? null : KeyRange.of(rest.order(), file);
      }
    };
  }
}
