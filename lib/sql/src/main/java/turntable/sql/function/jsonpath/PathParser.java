package turntable.sql.function.jsonpath;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.jsonpath.Step.Condition;
import turntable.sql.plan.Expr;
import turntable.sql.type.Json;
import turntable.sql.type.Numerics;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeKind;

/**
 * Reads a path. Conditions and values share one grammar here, and each operator checks which it was
 * given.
 */
final class PathParser {
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          \\s*(?:(?<number>(?:(?:0|[1-9][0-9]*)(?:\\.[0-9]*)?|\\.[0-9]+)(?:[eE][+-]?[0-9]+)?)\
          |(?<variable>\\$(?=[^\\s?%$.\\[\\]{}()|&!=<>@#,*:+/\\\\-]))?(?:(?<string>"(?:[^"\\\\]|\\\\.)*+")|(?<word>[^\\s?%$.\\[\\]{}()|&!=<>@#,*:+/\\\\"-]+))\
          |&&|\\|\\||[=!<>]=|<>|\\*\\*|\\S|$)\
          """);
  private static final Map<String, Expr.Comparison> COMPARISONS =
      Map.of(
          "==",
          Expr.Comparison.EQUAL,
          "!=",
          Expr.Comparison.NOT_EQUAL,
          "<>",
          Expr.Comparison.NOT_EQUAL,
          "<",
          Expr.Comparison.LESS,
          "<=",
          Expr.Comparison.LESS_OR_EQUAL,
          ">",
          Expr.Comparison.GREATER,
          ">=",
          Expr.Comparison.GREATER_OR_EQUAL);
  private static final Set<String> METHODS =
      Set.of("type", "size", "double", "abs", "floor", "ceiling");

  private final Matcher token;
  private int filters;
  private int subscripts;

  private PathParser(String text) {
    token = TOKEN.matcher(text);
    token.lookingAt();
  }

  static JsonPath parse(String text) {
    if (text.isBlank()) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid input syntax for type jsonpath: \"" + text + '"');
    }
    PathParser in = new PathParser(text);
    boolean lax = in.accept("lax") || !in.accept("strict");
    Step root = in.junction(false);
    in.expect("");
    return new JsonPath(lax, root);
  }

  private Step junction(boolean and) {
    Step left = and ? negation() : junction(true);
    while (accept(and ? "&&" : "||")) {
      left = new Step.Junction(and, condition(left), condition(and ? negation() : junction(true)));
    }
    return left;
  }

  private Step negation() {
    if (accept("!")) {
      return new Step.Not(condition(at("(") ? primary() : exists()));
    }
    if (at("exists")) {
      return exists();
    }
    Step left = arithmetic(true);
    Expr.Comparison comparison = COMPARISONS.get(symbol());
    if (comparison != null) {
      next();
      return new Step.Comparison(comparison, value(left), value(arithmetic(true)));
    }
    if (accept("starts")) {
      expect("with");
      return new Step.StartsWith(
          value(left),
          token.group("variable") != null ? primary() : new Step.Constant(Json.string(string())));
    }
    return accept("like_regex")
        ? new Step.LikeRegex(value(left), string(), flags(accept("flag") ? string() : ""))
        : left;
  }

  private Step exists() {
    expect("exists");
    expect("(");
    Step operand = value(arithmetic(true));
    expect(")");
    return new Step.Exists(operand);
  }

  /** Unlike in SQL's own patterns, a dot stops at a line's end unless a flag says otherwise. */
  private String flags(String stated) {
    if (!stated.matches("[ismxq]*")) {
      throw syntaxError();
    }
    if (stated.contains("x") && !stated.contains("q")) {
      throw SqlException.unsupported("the flag x in a JSON path");
    }
    String lines =
        stated.contains("q")
            ? "q"
            : stated.contains("s")
                ? (stated.contains("m") ? "w" : "s")
                : stated.contains("m") ? "n" : "p";
    return stated.contains("i") ? lines + "i" : lines;
  }

  private Step arithmetic(boolean sums) {
    Step left = sums ? arithmetic(false) : signed();
    while (sums ? (at("+") || at("-")) : (at("*") || at("/") || at("%"))) {
      left = new Step.Arithmetic(next(), value(left), value(sums ? arithmetic(false) : signed()));
    }
    return left;
  }

  private Step signed() {
    if (at("+") || at("-")) {
      return new Step.Signed(next(), value(signed()));
    }
    Step step = primary();
    if (step instanceof Condition condition && accept("is")) {
      expect("unknown");
      return new Step.IsUnknown(condition);
    }
    while (at(".") || at("[") || at("?")) {
      step =
          switch (next()) {
            case "." -> member(step);
            case "[" -> elements(step);
            default -> filter(step);
          };
    }
    return step;
  }

  private Step primary() {
    if (token.group("variable") != null) {
      return new Step.Variable(name());
    }
    if (token.group("string") != null) {
      return new Step.Constant(Json.string(string()));
    }
    if (token.group("number") != null) {
      return new Step.Constant(new Json.Literal(Numerics.toText(Numerics.parse(next()))));
    }
    if (Set.of("true", "false", "null").contains(token.group().strip())) {
      return new Step.Constant(new Json.Literal(next()));
    }
    if (accept("$")) {
      return Step.Context.ROOT;
    }
    if (filters > 0 && accept("@")) {
      return Step.Context.CURRENT;
    }
    if (subscripts > 0 && accept("last")) {
      return Step.Context.LAST;
    }
    expect("(");
    Step inner = junction(false);
    expect(")");
    return inner;
  }

  private Step member(Step of) {
    if (accept("**")) {
      if (!accept("{")) {
        return new Step.Descendants(of, 0, Integer.MAX_VALUE);
      }
      int from = depth();
      int to = accept("to") ? depth() : from;
      expect("}");
      return new Step.Descendants(of, from, to);
    }
    if (accept("*")) {
      return new Step.Member(of, null);
    }
    if (token.group("variable") != null) {
      throw syntaxError();
    }
    String method = symbol();
    String key = name();
    if (!accept("(")) {
      return new Step.Member(of, key);
    }
    if (method.equals("keyvalue") || method.equals("datetime")) {
      throw SqlException.unsupported("." + method + "() in a JSON path");
    }
    if (!METHODS.contains(method)) {
      throw syntaxError();
    }
    expect(")");
    return new Step.Method(of, method);
  }

  private int depth() {
    if (accept("last")) {
      return Integer.MAX_VALUE;
    }
    if (!symbol().matches("\\d{1,9}")) {
      throw syntaxError();
    }
    return Integer.parseInt(next());
  }

  private Step elements(Step of) {
    List<Step.Range> ranges = new ArrayList<>();
    subscripts++;
    for (boolean more = !accept("*"); more; more = accept(",")) {
      Step from = value(arithmetic(true));
      ranges.add(new Step.Range(from, accept("to") ? value(arithmetic(true)) : from));
    }
    subscripts--;
    expect("]");
    return new Step.Elements(of, ranges);
  }

  private Step filter(Step of) {
    expect("(");
    filters++;
    Condition condition = condition(junction(false));
    filters--;
    expect(")");
    return new Step.Filter(of, condition);
  }

  private Condition condition(Step step) {
    if (step instanceof Condition condition) {
      return condition;
    }
    throw syntaxError();
  }

  private Step value(Step step) {
    if (step instanceof Condition) {
      throw syntaxError();
    }
    return step;
  }

  private String name() {
    String word = token.group("word");
    if (word == null) {
      return string();
    }
    next();
    return word;
  }

  private String string() {
    String quoted = token.group("string");
    if (quoted == null) {
      throw syntaxError();
    }
    next();
    try {
      return ((Json.Text) Json.parse(quoted, TypeKind.JSONB)).value();
    } catch (SqlException _) {
      throw SqlException.unsupported("a string in a JSON path that is not valid JSON");
    }
  }

  private String symbol() {
    return Texts.lower(token.group().strip());
  }

  private boolean at(String symbol) {
    return symbol().equals(symbol);
  }

  private String next() {
    String text = token.group().strip();
    token.region(token.end(), token.regionEnd()).lookingAt();
    return text;
  }

  private boolean accept(String symbol) {
    boolean found = at(symbol);
    if (found) {
      next();
    }
    return found;
  }

  private void expect(String symbol) {
    if (!accept(symbol)) {
      throw syntaxError();
    }
  }

  private SqlException syntaxError() {
    return at("\\")
        ? SqlException.unsupported("an escape outside quotes in a JSON path")
        : new SqlException(
            SqlState.SYNTAX_ERROR,
            "syntax error at "
                + (at("") ? "end" : "or near \"" + token.group().strip() + '"')
                + " of jsonpath input");
  }
}
