package turntable.sql.parse;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * A statement with its literals lifted into parameters, so that statements which differ only in
 * them share a plan. A literal is lifted only where a parameter means just the same. Errors may
 * differ, so whenever binding {@code key} throws, or {@link #values} gives null, bind the original
 * text instead.
 *
 * @param literals for each parameter, the text of its literal
 */
public record Shape(Key key, List<String> literals, List<Span> spans) {
  /** Where a literal stands in the text, with its quotes or its sign. */
  public record Span(int start, int end) {}

  /** {@code types} are the declared types: a number's own, and UNKNOWN for a string. */
  public record Key(String text, List<SqlType> types) {}

  /**
   * Null unless the text is one query or write, without parameters of its own and of moderate size.
   */
  public static @Nullable Shape of(String text) {
    return LiteralLifter.lift(text, LiteralLifter.Reach.INSERTED_LIST);
  }

  /**
   * With the arguments of the call that ends the text lifted. That is only right for a stored
   * function, since a built-in one may need a constant.
   */
  public static @Nullable Shape ofCall(String text) {
    return LiteralLifter.lift(text, LiteralLifter.Reach.ARGUMENTS);
  }

  /**
   * The parameters' values, given the types that binding gave them; null if they cannot stand for
   * the literals.
   */
  public @Nullable List<Object> values(List<SqlType> types, Environment environment) {
    return values(literals, types, environment);
  }

  /** The same for the literals of another text of this shape. */
  public static @Nullable List<Object> values(
      List<String> literals, List<SqlType> types, Environment environment) {
    List<Object> values = new ArrayList<>(literals.size());
    for (int i = 0; i < literals.size(); i++) {
      SqlType type = types.get(i);
      // An interval literal is read by its column's modifier, which a parameter does not have.
      if (type.kind() == TypeKind.INTERVAL) {
        return null;
      }
      try {
        values.add(Types.codec(type).fromText(literals.get(i), environment));
      } catch (SqlException _) {
        return null;
      }
    }
    return values;
  }
}
