package turntable.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodType;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The codecs of the JDK's own types. Integers and lengths take seven bits a byte. */
final class BasicCodecs {
  private static final Map<Class<?>, Codec<Object>> PLAIN =
      Map.of(
          Boolean.class,
              of((value, out) -> out.writeBoolean((Boolean) value), ByteBuf::readBoolean),
          Character.class, of((value, out) -> out.writeChar((Character) value), ByteBuf::readChar),
          Integer.class,
              of(
                  (value, out) -> writeSigned((Integer) value, out),
                  in -> Math.toIntExact(readSigned(in))),
          Long.class, of((value, out) -> writeSigned((Long) value, out), BasicCodecs::readSigned),
          Double.class, of((value, out) -> out.writeDouble((Double) value), ByteBuf::readDouble),
          String.class,
              of(
                  (value, out) -> writeBytes(((String) value).getBytes(UTF_8), out),
                  in -> in.readString(readLength(in), UTF_8)),
          byte[].class, of((value, out) -> writeBytes((byte[]) value, out), BasicCodecs::readBytes),
          int[].class,
              of(
                  (value, out) ->
                      writeLongs(Arrays.stream((int[]) value).asLongStream().toArray(), out),
                  in -> Arrays.stream(readLongs(in)).mapToInt(Math::toIntExact).toArray()),
          long[].class,
              of((value, out) -> writeLongs((long[]) value, out), BasicCodecs::readLongs));

  private BasicCodecs() {}

  static @Nullable Codec<Object> find(Class<?> type, List<Codec<Object>> arguments) {
    if (type == List.class) {
      return list(arguments.getFirst());
    }
    return type == Map.class
        ? map(arguments.get(0), arguments.get(1))
        : PLAIN.get(MethodType.methodType(type).wrap().returnType());
  }

  static Codec<Object> of(BiConsumer<Object, ByteBuf> writer, Function<ByteBuf, Object> reader) {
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

  private static Codec<Object> list(Codec<Object> element) {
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

  private static Codec<Object> map(Codec<Object> keys, Codec<Object> values) {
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
