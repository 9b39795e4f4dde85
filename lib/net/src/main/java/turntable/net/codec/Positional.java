package turntable.net.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The layout of stored records: components in order, with no tags. */
final class Positional extends Derivation<Codec<Object>> {
  private final int version;

  Positional(int version) {
    this.version = version;
  }

  @Override
  protected Codec<Object> plain(Plain type) {
    return switch (type) {
      case BOOLEAN -> of((value, out) -> out.writeBoolean((Boolean) value), ByteBuf::readBoolean);
      case CHAR -> of((value, out) -> out.writeChar((Character) value), ByteBuf::readChar);
      case INT ->
          of(
              (value, out) -> writeSigned((Integer) value, out),
              in -> Math.toIntExact(readSigned(in)));
      case LONG -> of((value, out) -> writeSigned((Long) value, out), Positional::readSigned);
      case DOUBLE -> of((value, out) -> out.writeDouble((Double) value), ByteBuf::readDouble);
      case STRING ->
          of(
              (value, out) -> writeBytes(((String) value).getBytes(UTF_8), out),
              in -> in.readString(readLength(in), UTF_8));
      case BYTES -> of((value, out) -> writeBytes((byte[]) value, out), Positional::readBytes);
      case INTS ->
          of(
              (value, out) ->
                  writeLongs(Arrays.stream((int[]) value).asLongStream().toArray(), out),
              in -> Arrays.stream(readLongs(in)).mapToInt(Math::toIntExact).toArray());
      case LONGS -> of((value, out) -> writeLongs((long[]) value, out), Positional::readLongs);
    };
  }

  @Override
  protected Codec<Object> constants(Class<?> type) {
    Kinds kinds = Kinds.ofEnum(type);
    return of(
        (constant, out) -> out.writeInt(kinds.hash(kinds.indexOfKey(constant, version))),
        in -> kinds.key(kinds.indexOfHash(in.readInt())));
  }

  @Override
  protected Codec<Object> choice(
      Class<?> type, SequencedMap<Class<?>, Codec<Object>> alternatives) {
    Kinds kinds = Kinds.ofSealed(type, alternatives.keySet());
    List<Codec<Object>> codecs = new ArrayList<>(alternatives.values());
    return of(
        (value, out) -> {
          int index = kinds.indexOfKey(value.getClass(), version);
          codecs.get(index).write(value, out.writeInt(kinds.hash(index)));
        },
        in -> codecs.get(kinds.indexOfHash(in.readInt())).read(in));
  }

  @Override
  protected Codec<Object> record(Class<?> type, List<Component<Codec<Object>>> components) {
    return RecordClasses.POSITIONAL.make(
        type, components.stream().map(each -> component(type, each)).toList());
  }

  @SuppressWarnings("NullAway") // Only a nullable component is written or read as null.
  private Codec<Object> component(Class<?> owner, Component<Codec<Object>> component) {
    Codec<Object> codec = component.type();
    if (component.since() > version) {
      return of((_, _) -> {}, _ -> component.nullable() ? null : List.of());
    }
    if (!component.nullable()) {
      String name = owner.getSimpleName() + "." + component.name();
      return of((value, out) -> codec.write(requireNonNull(value, name), out), codec::read);
    }
    return of(
        (value, out) -> {
          out.writeBoolean(value != null);
          if (value != null) {
            codec.write(value, out);
          }
        },
        in -> isPresent(in) ? codec.read(in) : null);
  }

  private static boolean isPresent(ByteBuf in) {
    byte flag = in.readByte();
    if (flag != 0 && flag != 1) {
      throw new IllegalArgumentException("a flag is " + flag);
    }
    return flag == 1;
  }

  @Override
  protected Codec<Object> recursion(Class<?> type, Supplier<Codec<Object>> whole) {
    return of((value, out) -> whole.get().write(value, out), in -> whole.get().read(in));
  }

  private static Codec<Object> of(
      BiConsumer<Object, ByteBuf> writer, Function<ByteBuf, Object> reader) {
    return new Halves(writer, reader);
  }

  /** A record, because the compiler trusts its fields not to change. */
  private record Halves(BiConsumer<Object, ByteBuf> writer, Function<ByteBuf, Object> reader)
      implements Codec<Object> {
    @Override
    public void write(Object value, ByteBuf out) {
      writer.accept(value, out);
    }

    @Override
    public Object read(ByteBuf in) {
      return reader.apply(in);
    }
  }

  @Override
  protected Codec<Object> list(Codec<Object> element) {
    return of(
        (value, out) -> {
          writeSigned(((List<?>) value).size(), out);
          for (Object each : (List<?>) value) {
            element.write(each, out);
          }
        },
        in -> {
          Object[] elements = new Object[readLength(in)];
          for (int i = 0; i < elements.length; i++) {
            elements[i] = element.read(in);
          }
          return List.of(elements);
        });
  }

  @Override
  protected Codec<Object> map(Codec<Object> keys, Codec<Object> values) {
    return of(
        (value, out) -> {
          writeSigned(((Map<?, ?>) value).size(), out);
          ((Map<?, ?>) value)
              .forEach((key, each) -> {
                keys.write(key, out);
                values.write(each, out);
              });
        },
        in -> {
          Map<Object, Object> entries = new LinkedHashMap<>();
          for (int left = readLength(in); left > 0; left--) {
            entries.put(keys.read(in), values.read(in));
          }
          return Collections.unmodifiableMap(entries);
        });
  }

  private static void writeBytes(byte[] bytes, ByteBuf out) {
    writeSigned(bytes.length, out);
    out.writeBytes(bytes);
  }

  private static byte[] readBytes(ByteBuf in) {
    byte[] bytes = new byte[readLength(in)];
    in.readBytes(bytes);
    return bytes;
  }

  private static void writeLongs(long[] values, ByteBuf out) {
    writeSigned(values.length, out);
    for (long value : values) {
      writeSigned(value, out);
    }
  }

  private static long[] readLongs(ByteBuf in) {
    long[] values = new long[readLength(in)];
    for (int i = 0; i < values.length; i++) {
      values[i] = readSigned(in);
    }
    return values;
  }

  /** Each element takes at least a byte, so a damaged length cannot make us allocate much. */
  private static int readLength(ByteBuf in) {
    long length = readSigned(in);
    if (length < 0 || length > in.readableBytes()) {
      throw new IllegalArgumentException("a length of " + length + " runs past the message");
    }
    return (int) length;
  }

  private static void writeSigned(long value, ByteBuf out) {
    long rest = (value << 1) ^ (value >> 63);
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      out.writeByte((int) rest | 0x80);
    }
    out.writeByte((int) rest);
  }

  private static long readSigned(ByteBuf in) {
    long bits = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.readByte();
      bits |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
  }
}
