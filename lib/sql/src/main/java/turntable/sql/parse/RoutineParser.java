package turntable.sql.parse;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Routine;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.RoutineChange;
import turntable.sql.syntax.RoutineChange.Kind;
import turntable.sql.syntax.RoutineChange.Option;
import turntable.sql.syntax.RoutineChange.Parameter;
import turntable.sql.syntax.RoutineChange.TypeOf;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.SchemaChange.OfRoutines;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.Statement;

/** Statements about functions and procedures. Their bodies are strings here. */
final class RoutineParser {
  private static final Set<String> AFTER_TYPE = Keywords.words(", ) default = order");

  private RoutineParser() {}

  static boolean atKind(Tokens in) {
    return in.at("function") || in.at("procedure") || in.at("routine") || in.at("aggregate");
  }

  private static Kind kind(Tokens in) {
    return Kind.valueOf(in.next().text().toUpperCase(Locale.ROOT));
  }

  static SchemaChange create(Tokens in, boolean orReplace) {
    boolean procedure = kind(in) == Kind.PROCEDURE;
    QualifiedName name = name(in);
    List<Parameter> parameters = new ArrayList<>(parameters(in));
    TypeOf result = null;
    boolean set = false;
    if (!procedure && !in.at("returns", "null") && in.accept("returns")) {
      set = in.at("table") || in.accept("setof");
      if (in.accept("table")) {
        parameters.addAll(
            in.parenthesizedList(
                t -> new Parameter(parameterName(t), Routine.Mode.TABLE, type(t), null)));
      } else {
        result = type(in);
      }
    }
    return new OfRoutines(
        new RoutineChange.Create(
            name, procedure, orReplace, parameters, result, set, options(in), parsedBody(in)));
  }

  private static RoutineChange.@Nullable Parsed parsedBody(Tokens in) {
    if (in.accept("return")) {
      return new RoutineChange.Parsed(
          Query.of(
              new Query.Select(
                  false,
                  List.of(),
                  List.of(new Query.Item(ExpressionParser.expression(in), null)),
                  List.of(),
                  null,
                  List.of(),
                  false,
                  null,
                  List.of())),
          false);
    }
    if (!in.accept("begin", "atomic")) {
      return null;
    }
    if (!in.at("end")
        && !in.at("return")
        && StatementParser.statement(in) instanceof Query query
        && in.accept(";", "end")) {
      return new RoutineChange.Parsed(query, true);
    }
    throw in.unsupported("BEGIN ATOMIC with anything but one query");
  }

  static QualifiedName name(Tokens in) {
    int position = in.position();
    return in.peek(1).is(".")
        ? in.qualifiedName()
        : new QualifiedName(null, parameterName(in), position);
  }

  private static String parameterName(Tokens in) {
    if (in.at(Token.Kind.WORD) && !Keywords.canNameFunction(in.peek().text())) {
      throw in.unexpected();
    }
    return in.label();
  }

  private static List<Parameter> parameters(Tokens in) {
    return in.accept("(", ")") ? List.of() : in.parenthesizedList(RoutineParser::parameter);
  }

  static Parameter parameter(Tokens in) {
    Routine.Mode mode = mode(in);
    int mark = in.mark();
    String name = "";
    TypeOf type = type(in);
    if (!AFTER_TYPE.contains(in.peek().symbol())) {
      in.reset(mark);
      name = parameterName(in);
      mode = mode == null ? mode(in) : mode;
      type = type(in);
    }
    return new Parameter(
        name,
        mode,
        type,
        in.acceptAny("default", "=").isEmpty() ? null : ExpressionParser.expression(in));
  }

  private static Routine.@Nullable Mode mode(Tokens in) {
    String word = in.accept("in", "out") ? "inout" : in.acceptAny("in", "out", "inout", "variadic");
    return word.isEmpty() ? null : Routine.Mode.valueOf(word.toUpperCase(Locale.ROOT));
  }

  static TypeOf type(Tokens in) {
    if (!atPercent(in, "type")) {
      return new RoutineChange.Named(TypeParser.type(in));
    }
    List<String> parts = new ArrayList<>();
    do {
      parts.add(in.at(Token.Kind.PARAMETER) ? "$" + in.next().text() : in.label());
    } while (in.accept("."));
    in.expect("%", "type");
    return new RoutineChange.SameAs(parts);
  }

  /** Whether a dotted name comes next, and then a percent sign and this word. */
  static boolean atPercent(Tokens in, String word) {
    int after = 1;
    while (in.peek(after).is(".")) {
      after += 2;
    }
    return in.peek(after).is("%") && in.peek(after + 1).is(word);
  }

  private static RoutineChange.Options options(Tokens in) {
    Map<Option, String> stated = new EnumMap<>(Option.class);
    List<RoutineChange.Setting> settings = new ArrayList<>();
    while (!in.atStatementEnd() && !in.at("begin") && !in.at("return") && !in.accept("restrict")) {
      if (in.at("set") || in.at("reset")) {
        settings.add(setting(in));
        continue;
      }
      int position = in.position();
      Map.Entry<Option, String> option = option(in);
      if (stated.put(option.getKey(), option.getValue()) != null) {
        throw Tokens.syntaxError("conflicting or redundant options", position);
      }
    }
    return new RoutineChange.Options(stated, settings);
  }

  private static Map.Entry<Option, String> option(Tokens in) {
    in.refuse("a window function of your own", "window");
    in.refuse("a function's SUPPORT or TRANSFORM", "support", "transform");

    if (in.accept("strict") || in.accept("returns", "null", "on", "null", "input")) {
      return Map.entry(Option.STRICT, "true");
    }
    if (in.accept("called", "on", "null", "input")) {
      return Map.entry(Option.STRICT, "false");
    }
    if (in.accept("security") || in.accept("external", "security")) {
      return Map.entry(
          Option.SECURITY, Boolean.toString(in.expectAny("definer", "invoker").equals("definer")));
    }
    if (in.accept("not", "leakproof")) {
      return Map.entry(Option.LEAKPROOF, "false");
    }
    String word =
        in.expectAny(
            "as",
            "language",
            "leakproof",
            "parallel",
            "cost",
            "rows",
            "immutable",
            "stable",
            "volatile");
    return switch (word) {
      case "as" -> Map.entry(Option.BODY, in.list(Tokens::string).getFirst());
      case "language" -> Map.entry(Option.LANGUAGE, language(in).name());
      case "leakproof" -> Map.entry(Option.LEAKPROOF, "true");
      case "parallel" -> Map.entry(Option.PARALLEL, in.expectAny("safe", "restricted", "unsafe"));
      case "cost", "rows" -> {
        String number = in.acceptAny("-", "+") + in.expect(Token.Kind.NUMBER).text();
        yield Map.entry(word.equals("cost") ? Option.COST : Option.ROWS, number);
      }
      default -> Map.entry(Option.VOLATILITY, word.toUpperCase(Locale.ROOT));
    };
  }

  private static Routine.Language language(Tokens in) {
    String name = in.at(Token.Kind.STRING) ? in.string() : in.name();
    return switch (name) {
      case "sql" -> Routine.Language.SQL;
      case "plpgsql" -> Routine.Language.PLPGSQL;
      case "c", "internal" -> throw in.unsupported("language " + name);
      default ->
          throw new SqlException(
              SqlState.UNDEFINED_OBJECT, "language \"" + name + "\" does not exist");
    };
  }

  private static RoutineChange.Setting setting(Tokens in) {
    if (in.next().is("reset")) {
      return new RoutineChange.Setting(SessionParser.settingOrAll(in), List.of());
    }
    int mark = in.mark();
    String name = SessionParser.settingOrAll(in);
    if (name != null && in.accept("from", "current")) {
      return new RoutineChange.Setting(name, null);
    }
    in.reset(mark);
    if (SessionParser.set(in) instanceof Statement.SetSetting set) {
      return new RoutineChange.Setting(set.name(), set.values());
    }
    throw in.unexpected();
  }

  static RoutineChange.Target target(Tokens in, Kind kind) {
    return new RoutineChange.Target(
        kind,
        name(in),
        kind == Kind.AGGREGATE
            ? AggregateParser.parameters(in)
            : in.at("(") ? parameters(in) : null);
  }

  static SchemaChange alter(Tokens in) {
    RoutineChange.Target target = target(in, kind(in));
    SchemaChange.Alteration move = UserTypeParser.move(in);
    if (move == null && target.kind() == Kind.AGGREGATE) {
      throw in.unexpected();
    }
    return new OfRoutines(
        move != null
            ? new RoutineChange.Alter(target, move)
            : new RoutineChange.SetOptions(target, options(in)));
  }

  static SchemaChange drop(Tokens in) {
    Kind kind = kind(in);
    boolean ifExists = SchemaParser.ifExists(in);
    return new OfRoutines(
        new RoutineChange.Drop(in.list(t -> target(t, kind)), ifExists, SchemaParser.cascade(in)));
  }

  static SchemaChange comment(Tokens in) {
    return new OfRoutines(
        new RoutineChange.Comment(target(in, kind(in)), SchemaParser.commentText(in)));
  }

  static Statement call(Tokens in) {
    Sourced<Expression> written = in.sourced(t -> CallParser.call(t, name(t)));
    Expression.FunctionCall call = (Expression.FunctionCall) written.tree();
    return new Statement.CallProcedure(call.name(), call.arguments(), written.text());
  }

  static Statement block(Tokens in) {
    Routine.Language language = in.accept("language") ? language(in) : null;
    String body = in.string();
    if (language == null && in.accept("language")) {
      language = language(in);
    }
    if (language == Routine.Language.SQL) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "language \"sql\" does not support inline code execution");
    }
    return new Statement.Do(body);
  }
}
