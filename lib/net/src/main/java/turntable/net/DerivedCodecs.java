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
import java.util.function.Function;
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
      Map<String, Codec<Object>> constants = new HashMap<>();
      for (Object constant : type.getEnumConstants()) {
        constants.put(((Enum<?>) constant).name(), BasicCodecs.of((_, _) -> {}, _ -> constant));
      }
      return tagged(constants, value -> ((Enum<?>) value).name());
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
    return complete.getFirst();
  }

  private Codec<Object> sealed(Class<?> type, List<Codec<Object>> arguments) {
    Map<String, Codec<Object>> cases = new HashMap<>();
    leaves(type)
        .distinct()
        .forEach(leaf -> {
          if (cases.put(leaf.getSimpleName(), derive(leaf, arguments)) != null) {
            throw new IllegalArgumentException(
                type + " has two cases named " + leaf.getSimpleName());
          }
        });
    return tagged(cases, value -> value.getClass().getSimpleName());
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

  private static Codec<Object> tagged(
      Map<String, Codec<Object>> byName, Function<Object, String> nameOf) {
    Map<Integer, Codec<Object>> byTag = new HashMap<>();
    byName.forEach((name, codec) -> {
      if (byTag.put(name.hashCode(), codec) != null) {
        throw new IllegalArgumentException("the tag of " + name + " is taken; rename it");
      }
    });
    return BasicCodecs.of(
        (value, out) -> {
          String name = nameOf.apply(value);
          out.writeInt(name.hashCode());
          requireNonNull(byName.get(name)).write(value, out);
        },
        in -> {
          Codec<Object> codec = byTag.get(in.readInt());
          if (codec == null) {
            throw new IllegalArgumentException("a tag that is none of " + byName.keySet());
          }
          return codec.read(in);
        });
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
