package turntable.controlapi;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.net.codec.Codec;

/**
 * One kind of catalog entry in the RECORD space. Its entries are named {@code prefix/key}; their
 * bytes start with a format version.
 */
public final class RecordType<T> {
  private static final byte FORMAT = 2;

  private final String prefix;

  /** One for each format, from 1. Format 1 had no names of tables. */
  private final List<Codec<T>> codecs;

  RecordType(String prefix, Class<T> type) {
    this(prefix, format -> Codec.of(type, format));
  }

  RecordType(String prefix, IntFunction<Codec<T>> codecOfFormat) {
    this.prefix = prefix + "/";
    this.codecs = IntStream.rangeClosed(1, FORMAT).mapToObj(codecOfFormat).toList();
  }

  public Entry.Name name(String key) {
    return new Entry.Name(Entry.Space.RECORD, 0, prefix + key);
  }

  public boolean holds(Entry entry) {
    return entry.kind() == Entry.Kind.RECORD && entry.name().name().startsWith(prefix);
  }

  /** The key of a record whose kind is keyed by number. */
  public long number(Entry entry) {
    return Long.parseLong(entry.name().name().substring(prefix.length()));
  }

  public T read(Entry entry) {
    ByteBuf bytes = Unpooled.wrappedBuffer(entry.definition());
    byte format = bytes.readByte();
    if (format < 1 || format > FORMAT) {
      throw new IllegalStateException(
          entry.name().name()
              + " has format "
              + format
              + ", but this release reads only up to format "
              + FORMAT);
    }
    return codecs.get(format - 1).read(bytes);
  }

  public List<T> readAll(Stream<Entry> entries) {
    return entries.filter(this::holds).map(this::read).toList();
  }

  /** Rejected if the key is taken. */
  public EntryChange create(String key, long entryId, T value) {
    return new EntryChange.Create(entry(name(key), entryId, 0, value), Engine.A);
  }

  /** Rejected if the entry has changed since it was read. One transaction may stage several. */
  public EntryChange replace(Entry old, T value) {
    return new EntryChange.Replace(
        entry(old.name(), old.id(), old.definedAt(), value), old.definedAt());
  }

  private Entry entry(Entry.Name name, long id, long definedAt, T value) {
    ByteBuf bytes = Unpooled.buffer().writeByte(FORMAT);
    codecs.getLast().write(value, bytes);
    return new Entry(name, id, Entry.Kind.RECORD, definedAt, ByteBufUtil.getBytes(bytes));
  }
}
