package turntable.net;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds codecs from declarations. Alternatives are tagged by name, so their order in the source
 * does not matter.
 */
final class DerivedCodecs {
  private record Instance(Class<?> type, List<Codec<Object>> arguments) {}

  private final Map<Instance, Codec<Object>> started = new HashMap<>();
  private final int version;

  DerivedCodecs(int version) {
    this.version = version;
  }

  Codec<Object> derive(Type type, Map<String, Codec<Object>> variables) {
    return switch (type) {
      case TypeVariable<?> variable ->
          requireNonNull(variables.get(variable.getName()), variable.getName());
      case ParameterizedType generic ->
          derive(
              (Class<?>) generic.getRawType(),
              Arrays.stream(generic.getActualTypeArguments())
                  .map(each -> derive(each, variables))
                  .toList());
      case Class<?> plain -> derive(plain, List.of());
      default -> throw new IllegalArgumentException("no codec for " + type);
    };
  }

  private Codec<Object> derive(Class<?> type, List<Codec<Object>> arguments) {
    Codec<Object> known = BasicCodecs.find(type, arguments);
    if (known != null) {
      return known;
    }
    if (type.isEnum()) {
      return new TaggedCodec(
          type,
          Arrays.stream(type.getEnumConstants())
              .map(constant ->
                  new TaggedCodec.Case(
                      ((Enum<?>) constant).name(),
                      constant,
                      BasicCodecs.of((_, _) -> {}, _ -> constant)))
              .toList());
    }
    Instance instance = new Instance(type, arguments);
    if (started.containsKey(instance)) {
      return started.get(instance);
    }
    // A type may contain itself, so its codec is handed out before it is complete.
    List<Codec<Object>> complete = new ArrayList<>(1);
    started.put(
        instance,
        BasicCodecs.of(
            (value, out) -> complete.getFirst().write(value, out),
            in -> complete.getFirst().read(in)));
    complete.add(type.isRecord() ? record(type, arguments) : sealed(type, arguments));
    started.put(instance, complete.getFirst());
    return complete.getFirst();
  }

  private Codec<Object> sealed(Class<?> type, List<Codec<Object>> arguments) {
    return new TaggedCodec(
        type,
        leaves(type)
            .distinct()
            .map(leaf -> new TaggedCodec.Case(leaf.getSimpleName(), leaf, derive(leaf, arguments)))
            .toList());
  }

  private static Stream<Class<?>> leaves(Class<?> type) {
    if (type.isRecord() || type.isEnum()) {
      return Stream.of(type);
    }
    if (!type.isSealed()) {
      throw new IllegalArgumentException("no codec for " + type);
    }
    return Arrays.stream(type.getPermittedSubclasses()).flatMap(DerivedCodecs::leaves);
  }

  private Codec<Object> record(Class<?> type, List<Codec<Object>> arguments) {
    Map<String, Codec<Object>> variables = new HashMap<>();
    for (int i = 0; i < type.getTypeParameters().length; i++) {
      variables.put(type.getTypeParameters()[i].getName(), arguments.get(i));
    }
    List<Codec<Object>> components = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      Since since = component.getAnnotation(Since.class);
      boolean nullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
      if (since != null && since.value() > version) {
        components.add(absent(nullable));
        continue;
      }
      Codec<Object> codec = derive(component.getGenericType(), variables);
      components.add(
          nullable
              ? optional(codec)
              : required(codec, type.getSimpleName() + "." + component.getName()));
    }
    return RecordCodecs.of(type, List.copyOf(components));
  }

  @SuppressWarnings("NullAway") // Only a record's own codec calls it.
  private static Codec<Object> optional(Codec<Object> codec) {
    return BasicCodecs.of(
        (value, out) -> {
          out.writeBoolean(value != null);
          if (value != null) {
            codec.write(value, out);
          }
        },
        in -> in.readBoolean() ? codec.read(in) : null);
  }

  @SuppressWarnings("NullAway") // Only a record's own codec calls it.
  private static Codec<Object> absent(boolean nullable) {
    return BasicCodecs.of((_, _) -> {}, _ -> nullable ? null : List.of());
  }

  private static Codec<Object> required(Codec<Object> codec, String name) {
    return BasicCodecs.of(
        (value, out) -> codec.write(requireNonNull(value, name), out), codec::read);
  }
}
