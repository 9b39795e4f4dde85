package turntable.sql.function;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * An overload's name and declared types, written as {@code substr(text, int4): text}. Besides the
 * names in pg_type, a type may be polymorphic: {@code any}, {@code anyelement}, {@code
 * anynonarray}, {@code anyenum}, {@code anyarray}, {@code anycompatible} or {@code
 * anycompatiblearray}. A last parameter that ends in {@code ...} takes one or more arguments.
 */
record Signature(String name, List<Slot> parameters, boolean variadic, Slot result) {
  /** Any other function takes a catalog's vector as an array that starts at 0. */
  private static final Set<String> KEEP_VECTORS = Set.of("min", "max", "trim_array");

  /** A declared type. */
  sealed interface Slot {}

  record Fixed(SqlType type) implements Slot {}

  enum Polymorphic implements Slot {
    ANY,
    ANYELEMENT,
    ANYNONARRAY,
    ANYENUM,
    ANYARRAY,
    ANYCOMPATIBLE,
    ANYCOMPATIBLEARRAY
  }

  /** The types of one call. */
  record Concrete(List<SqlType> parameters, SqlType result) {}

  static Signature parse(String text) {
    int open = text.indexOf('(');
    int close = text.indexOf(')');
    boolean variadic = text.startsWith("...", close - 3);
    String list = text.substring(open + 1, variadic ? close - 3 : close);
    List<Slot> parameters = new ArrayList<>();
    if (!list.isEmpty()) {
      for (String word : list.split(",", -1)) {
        parameters.add(slot(word.strip()));
      }
    }
    return new Signature(
        text.substring(0, open),
        parameters,
        variadic,
        slot(text.substring(close + "): ".length())));
  }

  static Slot slot(String name) {
    if (name.startsWith("any")) {
      return Polymorphic.valueOf(Texts.upper(name));
    }
    return new Fixed(
        name.endsWith("[]")
            ? Types.named(name.substring(0, name.length() - 2), List.of()).asArray()
            : Types.named(name, List.of()));
  }

  boolean takes(int count) {
    return variadic ? count >= parameters.size() : count == parameters.size();
  }

  Slot parameter(int index) {
    return parameters.get(Math.min(index, parameters.size() - 1));
  }

  /** Whether every argument converts implicitly, and the polymorphic ones agree. */
  boolean accepts(List<SqlType> arguments) {
    for (int i = 0; i < arguments.size(); i++) {
      SqlType argument = arguments.get(i);
      boolean fits =
          argument.kind() == TypeKind.UNKNOWN
              || switch (parameter(i)) {
                case Fixed(SqlType type) -> Casts.isImplicit(argument, type);
                case Polymorphic.ANY, Polymorphic.ANYELEMENT, Polymorphic.ANYCOMPATIBLE -> true;
                case Polymorphic.ANYNONARRAY -> !argument.array();
                case Polymorphic.ANYENUM ->
                    !argument.array() && argument.named() instanceof NamedType.Enumeration;
                case Polymorphic.ANYARRAY, Polymorphic.ANYCOMPATIBLEARRAY -> argument.array();
              };
      if (!fits) {
        return false;
      }
    }
    SqlType element = elementType(arguments);
    return element != null
        && (element.kind() == TypeKind.ENUM || !parameters.contains(Polymorphic.ANYENUM));
  }

  /**
   * The one type behind the polymorphic parameters: UNKNOWN if no argument tells, null if they
   * disagree.
   */
  private @Nullable SqlType elementType(List<SqlType> arguments) {
    List<SqlType> seen = new ArrayList<>();
    for (int i = 0; i < arguments.size(); i++) {
      SqlType argument =
          arguments.get(i).array()
              ? arguments.get(i).unmodified()
              : arguments.get(i).ownUnmodified();
      if (parameter(i) instanceof Polymorphic slot
          && slot != Polymorphic.ANY
          && argument.kind() != TypeKind.UNKNOWN) {
        seen.add(isArray(slot) ? argument.element() : argument);
      }
    }
    SqlType element;
    if (parameters.contains(Polymorphic.ANYCOMPATIBLE)
        || parameters.contains(Polymorphic.ANYCOMPATIBLEARRAY)) {
      element = CommonTypes.find(seen);
    } else if (seen.isEmpty()) {
      element = SqlType.UNKNOWN;
    } else {
      element = seen.stream().distinct().count() == 1 ? seen.getFirst() : null;
    }
    return element != null && element.array() && parameters.stream().anyMatch(Signature::isArray)
        ? null
        : element;
  }

  private static boolean isArray(Slot slot) {
    return slot == Polymorphic.ANYARRAY || slot == Polymorphic.ANYCOMPATIBLEARRAY;
  }

  Concrete instantiate(List<SqlType> arguments) {
    if (KEEP_VECTORS.contains(name) && arguments.getFirst().isVector()) {
      SqlType vector = arguments.getFirst();
      return new Concrete(
          arguments.size() == 1 ? List.of(vector) : List.of(vector, SqlType.INT4), vector);
    }
    SqlType element = requireNonNull(elementType(arguments));
    List<SqlType> types = new ArrayList<>();
    for (int i = 0; i < arguments.size(); i++) {
      types.add(concrete(parameter(i), element, arguments.get(i)));
    }
    return new Concrete(List.copyOf(types), concrete(result, element, SqlType.UNKNOWN));
  }

  static SqlType concrete(Slot slot, SqlType element, SqlType argument) {
    if (slot instanceof Fixed(SqlType type)) {
      return type;
    }
    if (slot == Polymorphic.ANY) {
      return argument.kind() == TypeKind.UNKNOWN
          ? SqlType.TEXT
          : argument.isVector() ? argument : argument.unmodified();
    }
    if (element.kind() == TypeKind.UNKNOWN) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "could not determine polymorphic type because input has type unknown");
    }
    return isArray(slot) ? element.asArray() : element;
  }
}
