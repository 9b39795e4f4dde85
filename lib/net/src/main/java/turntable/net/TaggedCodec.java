package turntable.net;

import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The codec of an enum or a sealed type: the hash of a case's name, and then the case. Cases are
 * few, and a search of one array misses the processor's cache less often than a map does.
 */
final class TaggedCodec implements Codec<Object> {
  /** {@code key} is an enum's constant, or else the class of the case's values. */
  record Case(String name, Object key, Codec<Object> codec) {}

  private final boolean byClass;
  private final Object[] keys;
  private final int[] tags;
  private final Codec<?>[] codecs;
  private final List<String> names;

  TaggedCodec(Class<?> type, List<Case> cases) {
    byClass = !type.isEnum();
    keys = cases.stream().map(Case::key).toArray();
    names = cases.stream().map(Case::name).toList();
    tags = names.stream().mapToInt(String::hashCode).toArray();
    codecs = cases.stream().map(Case::codec).toArray(Codec<?>[]::new);
    if (names.stream().map(String::hashCode).distinct().count() < names.size()) {
      throw new IllegalArgumentException(type + " has two cases with one tag among " + names);
    }
  }

  @Override
  @SuppressWarnings({"unchecked", "ReferenceEquality"})
  public void write(Object value, ByteBuf out) {
    Object key = byClass ? value.getClass() : value;
    for (int i = 0; i < keys.length; i++) {
      if (keys[i] == key) {
        out.writeInt(tags[i]);
        ((Codec<Object>) codecs[i]).write(value, out);
        return;
      }
    }
    throw new IllegalArgumentException(key + " is none of " + names);
  }

  @Override
  public Object read(ByteBuf in) {
    int tag = in.readInt();
    for (int i = 0; i < tags.length; i++) {
      if (tags[i] == tag) {
        return codecs[i].read(in);
      }
    }
    throw new IllegalArgumentException("a tag that is none of " + names);
  }
}
