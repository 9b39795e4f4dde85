package turntable.control.shapes;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobStore;
import turntable.controlapi.Gzip;
import turntable.controlapi.KnownShape;
import turntable.net.codec.Codec;

/**
 * Keeps the shape registry in the blob store, so that a controller on a new disk still knows last
 * month's statements.
 */
public final class ShapeArchive {
  private static final String PREFIX = "shapes/";
  private static final byte FORMAT = 4;
  private static final int LIST_LIMIT = 100;
  private static final Codec<Saved> CODEC = Codec.of(Saved.class, FORMAT);

  /**
   * Format 1 had the shapes alone, format 2 no declared types, and format 3 no tables in its runs.
   */
  record Saved(ShapeRegistry.Contents shapes, Usage.Contents usage) {}

  private final BlobStore store;
  private final ShapeRegistry registry;
  private final Usage usage;
  private final LongSupplier position;

  private List<String> merged = List.of();
  private long savedChanges;
  private volatile long savedNeeds;

  /** The small archive that lies beside the whole one, until that is next saved. */
  private @Nullable String needsOnly;

  ShapeArchive(BlobStore store, ShapeRegistry registry, Usage usage, LongSupplier position) {
    this.usage = usage;
    this.store = store;
    this.registry = registry;
    this.position = position;
  }

  /** Takes in whatever was saved and is not yet known here, perhaps by another controller. */
  synchronized void restore() {
    List<String> names = saved(store);
    if (!merged.containsAll(names)) {
      usage.restore(names.reversed().stream().flatMap(name -> restore(name).stream()).toList());
    }
    merged = names;
  }

  private Optional<Usage.Contents> restore(String name) {
    byte[] bytes =
        Gzip.expand(
            store.get(name, 0, Integer.parseInt(name.substring(name.lastIndexOf('-') + 1))));
    int format = bytes[0];
    ByteBuf body = Unpooled.wrappedBuffer(bytes).skipBytes(1);
    return switch (format) {
      case 1 -> {
        registry.restore(
            Codec.of(ShapeRegistry.Contents.class, format).read(body).markingRunsGivenUp());
        yield Optional.empty();
      }
      case 2, 3, FORMAT -> {
        Saved saved = Codec.of(Saved.class, format).read(body);
        registry.restore(format > 3 ? saved.shapes() : saved.shapes().markingRunsGivenUp());
        yield Optional.of(format == FORMAT ? saved.usage() : saved.usage().dismissingRows());
      }
      default ->
          throw new IllegalStateException(
              name
                  + " has format "
                  + format
                  + ", but this release reads only up to format "
                  + FORMAT);
    };
  }

  synchronized void saveIfChanged() {
    restore();
    long changes = registry.changes() + usage.changes();
    if (changes == savedChanges) {
      return;
    }
    String name = save(usage.keepOnly(registry));
    merged.forEach(store::delete);
    merged = List.of(name);
    needsOnly = null;
    savedChanges = changes;
  }

  /** Returns once all that needs engine A is saved. That part is small, and seldom grows. */
  void saveNeeds() {
    if (savedNeeds != registry.needsNoted()) {
      saveNewNeeds();
    }
  }

  private synchronized void saveNewNeeds() {
    restore();
    long noted = registry.needsNoted();
    if (noted == savedNeeds) {
      return;
    }
    String replaced = needsOnly;
    needsOnly = save(registry.contents(KnownShape::needsEngineA));
    merged = Stream.concat(merged.stream(), Stream.of(needsOnly)).toList();
    savedNeeds = noted;
    if (replaced != null) {
      store.delete(replaced);
    }
  }

  private String save(ShapeRegistry.Contents shapes) {
    byte[] bytes =
        Gzip.compress(
            new byte[] {FORMAT}, CODEC.toBytes(new Saved(shapes, usage.takeForSaving(shapes))));
    long at = position.getAsLong();
    String name =
        store.chooseName(() ->
            PREFIX + HexFormat.of().toHexDigits(at) + "-" + UUID.randomUUID() + "-" + bytes.length);
    store.put(name, bytes);
    return name;
  }

  public static boolean wasSavedBefore(String name, long position) {
    return name.startsWith(PREFIX)
        && name.compareTo(PREFIX + HexFormat.of().toHexDigits(position)) < 0;
  }

  public static List<String> saved(BlobStore store) {
    return store.list(PREFIX, LIST_LIMIT).stream().filter(name -> name.startsWith(PREFIX)).toList();
  }
}
