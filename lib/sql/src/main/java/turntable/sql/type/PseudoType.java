package turntable.sql.type;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A type that only a routine's parameter or result can have. */
public enum PseudoType {
  TRIGGER(2279),
  EVENT_TRIGGER(3838),
  ANYELEMENT(2283),
  ANYARRAY(2277),
  ANYNONARRAY(2776),
  ANYENUM(3500),
  ANYCOMPATIBLE(5077),
  ANYCOMPATIBLEARRAY(5078);

  private final long oid;

  PseudoType(long oid) {
    this.oid = oid;
  }

  public long oid() {
    return oid;
  }

  public static @Nullable PseudoType of(long oid) {
    return Stream.of(values()).filter(each -> each.oid == oid).findFirst().orElse(null);
  }

  public static @Nullable PseudoType named(String name) {
    return Stream.of(values())
        .filter(each -> each.toString().equals(name))
        .findFirst()
        .orElse(null);
  }

  public static boolean isTrigger(long oid) {
    return oid == TRIGGER.oid || oid == EVENT_TRIGGER.oid;
  }

  /** Whether each call gives it a type of its own. */
  public static boolean isPolymorphic(long oid) {
    return of(oid) != null && !isTrigger(oid);
  }

  /** The compatible types and the other polymorphic ones are resolved apart. */
  public static boolean isCompatible(@Nullable PseudoType type) {
    return type == ANYCOMPATIBLE || type == ANYCOMPATIBLEARRAY;
  }

  /** Whether a call's inputs of these types say which type this one is. */
  public static boolean followsFrom(long oid, List<Long> inputs) {
    return !isPolymorphic(oid)
        || inputs.stream()
            .anyMatch(
                input -> isPolymorphic(input) && isCompatible(of(input)) == isCompatible(of(oid)));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
