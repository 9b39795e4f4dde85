package turntable.lake;

import java.util.AbstractMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * A file's facts in a tenth of the room, for a snapshot that is only described and then stored.
 * Each use unpacks them.
 */
public final class PackedFacts extends AbstractMap<Integer, List<Fact>> {
  private final byte[] bytes;
  private final Function<byte[], Map<Integer, List<Fact>>> unpacking;

  public PackedFacts(byte[] bytes, Function<byte[], Map<Integer, List<Fact>>> unpacking) {
    this.bytes = bytes;
    this.unpacking = unpacking;
  }

  public byte[] bytes() {
    return bytes;
  }

  @Override
  public Set<Map.Entry<Integer, List<Fact>>> entrySet() {
    return unpacking.apply(bytes).entrySet();
  }
}
