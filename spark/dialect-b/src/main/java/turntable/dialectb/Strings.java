package turntable.dialectb;

import static java.util.Objects.requireNonNull;

import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.function.ScalarFunction;
import turntable.sql.function.ScalarFunction.Intrinsic;
import turntable.sql.memory.Effort;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.plan.Expr;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;

/** Spark's string functions. */
final class Strings {
  private static final ScalarFunction.Body LIKE =
      (a, _) -> like((String) requireNonNull(a[0]), (String) requireNonNull(a[1]));

  private Strings() {}

  static Typed bind(String name, List<Typed> operands) {
    List<Expr> arguments = Typed.exprs(Coercions.widen(operands, Simple.STRING));
    return switch (name + "/" + arguments.size()) {
      case "||/2" ->
          Calls.strict(
              name,
              arguments,
              Simple.STRING,
              Intrinsic.NONE,
              a -> {
                Texts.checkLength((long) text(a, 0).length() + text(a, 1).length());
                return text(a, 0).concat(text(a, 1));
              });
      case "length/1" ->
          Calls.strict(
              name, arguments, Simple.INT, Intrinsic.NONE, a -> (long) Texts.length(text(a, 0)));
      case "replace/3" ->
          Calls.strict(
              name,
              arguments,
              Simple.STRING,
              Intrinsic.NONE,
              a -> replace(text(a, 0), text(a, 1), text(a, 2)));
      case "startswith/2" ->
          Calls.strict(
              name,
              arguments,
              Simple.BOOLEAN,
              Intrinsic.NONE,
              a -> text(a, 0).startsWith(text(a, 1)));
      case "like/2" -> {
        if (operands.getLast().text().indexOf('\\') >= 0) {
          throw SqlException.unsupported("an escape in a LIKE pattern on engine B");
        }
        // The kernel seeks by a pattern's prefix when the function has this name.
        yield Typed.condition(
            new Expr.Call(
                new ScalarFunction(
                    "~~",
                    List.of(SqlType.TEXT, SqlType.TEXT),
                    SqlType.BOOL,
                    ScalarFunction.Volatility.IMMUTABLE,
                    true,
                    Intrinsic.NONE,
                    LIKE),
                arguments));
      }
      default -> throw Coercions.unknownFunction(name, operands);
    };
  }

  private static String text(Object[] arguments, int index) {
    return (String) arguments[index];
  }

  private static String replace(String text, String search, String replacement) {
    if (search.isEmpty()) {
      return text;
    }
    StringBuilder out = new StringBuilder();
    Effort effort = new Effort();
    int copied = 0;
    for (int at = Texts.indexOf(text, search, 0);
        at >= 0;
        at = Texts.indexOf(text, search, copied)) {
      effort.add(at - copied + search.length() + replacement.length());
      Texts.checkLength((long) out.length() + at - copied + replacement.length());
      out.append(text, copied, at).append(replacement);
      copied = at + search.length();
    }
    Texts.checkLength((long) out.length() + text.length() - copied);
    return copied == 0 ? text : out.append(text, copied, text.length()).toString();
  }

  /** On a mismatch, only the last {@code %} needs to take one more character. */
  private static boolean like(String text, String pattern) {
    int at = 0;
    int next = 0;
    int afterWildcard = -1;
    int resume = 0;
    Effort effort = new Effort();
    while (at < text.length()) {
      effort.add(1);
      int wanted = next < pattern.length() ? pattern.charAt(next) : -1;
      if (wanted == '%') {
        afterWildcard = ++next;
        resume = at;
      } else if (wanted == '_' || wanted == text.charAt(at)) {
        at += wanted == '_' ? Character.charCount(text.codePointAt(at)) : 1;
        next++;
      } else if (afterWildcard < 0) {
        return false;
      } else {
        resume += Character.charCount(text.codePointAt(resume));
        at = resume;
        next = afterWildcard;
      }
    }
    while (next < pattern.length() && pattern.charAt(next) == '%') {
      next++;
    }
    return next == pattern.length();
  }
}
