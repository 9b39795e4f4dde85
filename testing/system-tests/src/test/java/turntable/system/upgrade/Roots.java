package turntable.system.upgrade;

import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.platform.commons.support.ReflectionSupport;
import turntable.controlapi.RecordType;
import turntable.engineapi.PlanHash;
import turntable.net.Method;
import turntable.net.codec.Codec;
import turntable.table.format.Envelope;

/** Finds each type that the product encodes, from the constants that declare them. */
final class Roots {
  /** A type whose components have no tags, and its format as far as its constant shows that. */
  record Stored(Class<?> type, int format) {}

  private static final List<Field> CONSTANTS = constants();

  /** Those with tags. */
  static final Map<String, Class<?>> ALL = find();

  private Roots() {}

  private static List<Field> constants() {
    return new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("turntable")
            .stream()
            .flatMap(owner -> owner.getFields().stream())
            .filter(field -> field.getModifiers().contains(JavaModifier.STATIC))
            .filter(field ->
                Stream.of(Method.class, Codec.class, Envelope.class, RecordType.class)
                    .anyMatch(field.getRawType()::isEquivalentTo))
            .map(JavaField::reflect)
            .toList();
  }

  private static Map<String, Class<?>> find() {
    Map<String, Class<?>> roots = new TreeMap<>();
    CONSTANTS.forEach(field -> add(field, roots));
    return roots;
  }

  static Map<String, Stored> stored() throws ReflectiveOperationException {
    Map<String, Stored> roots = new TreeMap<>();
    for (Field field : CONSTANTS) {
      Object value = valueOf(field, null);
      // A plan is only hashed, and any build may change it.
      if (!(value instanceof Method)
          && !isTagged(value)
          && !field.getDeclaringClass().equals(PlanHash.class)) {
        Class<?> type = (Class<?>) argumentsOf(field)[0];
        int formats =
            value instanceof Codec
                ? 1
                : ((List<?>) valueOf(value.getClass().getDeclaredField("codecs"), value)).size();
        roots.put(Listing.nameOf(type), new Stored(type, formats));
      }
    }
    return roots;
  }

  private static Object valueOf(Field field, @Nullable Object owner) {
    return ReflectionSupport.tryToReadFieldValue(field, owner)
        .getOrThrow(IllegalStateException::new);
  }

  private static Type[] argumentsOf(Field field) {
    return ((ParameterizedType) field.getGenericType()).getActualTypeArguments();
  }

  private static boolean isTagged(Object value) {
    return Codec.tagged(Long.class).getClass().isInstance(value);
  }

  private static void add(Field field, Map<String, Class<?>> roots) {
    Object value = valueOf(field, null);
    Type[] types = argumentsOf(field);
    if (value instanceof Method<?, ?> method) {
      roots.put("request " + method.name(), (Class<?>) types[0]);
      roots.put("reply " + method.name(), (Class<?>) types[1]);
    } else if (isTagged(value)) {
      roots.put("bytes " + ((Class<?>) types[0]).getSimpleName(), (Class<?>) types[0]);
    }
  }
}
