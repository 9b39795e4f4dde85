package turntable.net.codec;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.net.codec.Field.Form;

/**
 * Maps each type to Protocol Buffers' wire format. Whatever has parts is a group, because a nested
 * message starts with its length, which would take a second pass.
 */
final class Tagged extends Derivation<Tagged.Type> {
  record Type(Form form, @Nullable Payload parts) {}

  @Override
  protected Type plain(Plain type) {
    return new Type(Form.valueOf(type.name()), null);
  }

  @Override
  protected Type list(Type element) {
    return new Type(Form.LIST, new Elements(Field.numbered("an element", 1, element)));
  }

  private record Elements(Field each) implements Payload {
    @Override
    public void write(Object list, CodedOutputStream out) throws IOException {
      for (Object value : ((List<?>) list).toArray()) {
        each.write(value, out);
      }
    }

    @Override
    public Object read(FieldReader in) throws IOException {
      List<Object> values = new ArrayList<>(2);
      while (in.isAt(each.tag())) {
        values.add(each.readFound(in));
      }
      in.requireEnd();
      return values.size() == 1 ? List.of(values.getFirst()) : List.copyOf(values);
    }
  }

  @Override
  protected Type map(Type key, Type value) {
    return new Type(
        Form.MAP,
        new Pairs(Field.numbered("a key", 1, key), Field.numbered("a key's value", 2, value)));
  }

  private record Pairs(Field keys, Field values) implements Payload {
    @Override
    public void write(Object map, CodedOutputStream out) throws IOException {
      for (Map.Entry<?, ?> entry : ((Map<?, ?>) map).entrySet()) {
        keys.write(entry.getKey(), out);
        values.write(entry.getValue(), out);
      }
    }

    @Override
    public Object read(FieldReader in) throws IOException {
      Map<Object, Object> entries = new LinkedHashMap<>();
      while (in.isAt(keys.tag())) {
        entries.put(keys.readFound(in), values.read(in));
      }
      in.requireEnd();
      return Collections.unmodifiableMap(entries);
    }
  }

  @Override
  protected Type constants(Class<?> type) {
    return new Type(Form.CONSTANT, new Hashed(Kinds.ofEnum(type)));
  }

  private record Hashed(Kinds kinds) implements Payload {
    @Override
    public void write(Object key, CodedOutputStream out) throws IOException {
      out.writeFixed32NoTag(kinds.hash(kinds.indexOfKey(key)));
    }

    @Override
    public Object read(FieldReader in) throws IOException {
      return kinds.key(kinds.indexOfHash(in.stream.readFixed32()));
    }
  }

  @Override
  protected Type choice(Class<?> type, SequencedMap<Class<?>, Type> alternatives) {
    Kinds kinds = Kinds.ofSealed(type, alternatives.keySet());
    return new Type(
        Form.GROUP,
        new Choice(
            kinds,
            Field.numbered(
                "the kind of " + type.getSimpleName(),
                1,
                new Type(Form.CONSTANT, new Hashed(kinds))),
            alternatives.entrySet().stream()
                .map(each -> Field.numbered(each.getKey().getSimpleName(), 2, each.getValue()))
                .toArray(Field[]::new)));
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Choice(Kinds kinds, Field kind, Field[] alternatives) implements Payload {
    @Override
    public void write(Object value, CodedOutputStream out) throws IOException {
      kind.write(value.getClass(), out);
      alternatives[kinds.indexOfKey(value.getClass())].write(value, out);
    }

    @Override
    public Object read(FieldReader in) throws IOException {
      return alternatives[kinds.indexOfKey(kind.read(in))].read(in);
    }
  }

  @Override
  protected Type record(Class<?> type, List<Component<Type>> components) {
    List<Payload> fields =
        components.stream()
            .<Payload>map(each ->
                Field.component(
                    type.getSimpleName() + "." + each.name(),
                    each.tag(),
                    each.type(),
                    each.nullable()))
            .toList();
    return new Type(Form.GROUP, RecordClasses.TAGGED.make(type, fields));
  }

  @Override
  protected Type recursion(Class<?> type, Supplier<Type> whole) {
    return new Type(Form.GROUP, new Enclosing(whole));
  }

  private record Enclosing(Supplier<Type> whole) implements Payload {
    @Override
    public void write(Object value, CodedOutputStream out) throws IOException {
      requireNonNull(whole.get().parts()).write(value, out);
    }

    @Override
    public Object read(FieldReader in) throws IOException {
      return requireNonNull(whole.get().parts()).read(in);
    }
  }
}
