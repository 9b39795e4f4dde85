package turntable.sql.parse;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import turntable.sql.Conditions;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.Procedural;
import turntable.sql.syntax.Procedural.Line;
import turntable.sql.syntax.Procedural.Source;
import turntable.sql.syntax.Procedural.Sql;
import turntable.sql.syntax.Sourced;

/** The statements of PL/pgSQL that hold no others. Each stops before its semicolon. */
final class StepParser {
  private static final Set<String> OWN_WORDS =
      Keywords.words(
          "exit continue return raise assert perform execute get open fetch move close commit rollback");
  private static final Set<String> RAISE_OPTIONS =
      Keywords.words("errcode message detail hint column constraint datatype table schema");
  private static final Set<String> CURRENT_ITEMS = Keywords.words("row_count pg_context");
  private static final Set<String> STACKED_ITEMS =
      Keywords.words(
          "returned_sqlstate message_text column_name constraint_name pg_datatype_name table_name "
              + "schema_name pg_exception_detail pg_exception_hint pg_exception_context pg_context");

  private final BodyTokens body;
  private final Tokens in;
  private final BlockParser.Heading heading;

  StepParser(BodyTokens body, BlockParser.Heading heading) {
    this.body = body;
    this.in = body.in;
    this.heading = heading;
  }

  boolean atAssignment() {
    if (!body.atName()) {
      return false;
    }
    int mark = in.mark();
    body.dottedName();
    boolean assigns = in.at(":=") || in.at("=") || in.at("[");
    in.reset(mark);
    return assigns;
  }

  Line step(int number) {
    if (atAssignment()) {
      return new Line(number, "assignment", assignment());
    }
    if (!OWN_WORDS.contains(in.peek().symbol())) {
      return new Line(number, in.at("call") ? "CALL" : "SQL statement", sql());
    }
    String word = in.next().text();
    String second =
        switch (word) {
          case "return" -> in.acceptAny("next", "query");
          case "get" -> in.at("stacked") ? "stacked diagnostics" : "diagnostics";
          default -> "";
        };
    Procedural statement =
        switch (word) {
          case "exit", "continue" -> jump(word.equals("exit"));
          case "return" -> second.isEmpty() ? plainReturn() : returnRows(second);
          case "raise" -> in.at(";") ? new Procedural.RaiseAgain() : raise();
          case "assert" ->
              new Procedural.Assert(
                  body.expression(",", ";"), in.accept(",") ? body.expression(";") : null);
          case "perform" -> new Procedural.Perform(body.expression(";"));
          case "execute" -> execute();
          case "get" -> diagnostics();
          case "open" -> open();
          case "fetch", "move" -> fetch(word.equals("move"));
          case "close" -> new Procedural.Close(body.variable());
          default ->
              new Procedural.EndTransaction(
                  word.equals("commit"),
                  !in.accept("and", "no", "chain") && in.accept("and", "chain"));
        };
    return new Line(number, (word + " " + second).strip().toUpperCase(Locale.ROOT), statement);
  }

  private Procedural assignment() {
    Sourced<List<String>> target = in.sourced(_ -> body.target());
    List<String> subscripts = new ArrayList<>();
    while (in.accept("[")) {
      subscripts.add(body.until("]", ":"));
      in.refuse("assigning to a slice of an array", ":");
      in.expect("]");
    }
    in.refuse("assigning to a field of an array's element", ".");
    in.expectAny(":=", "=");
    String value = body.expressionText(";");
    return new Procedural.Assign(
        target.tree(),
        body.select(
            subscripts.isEmpty()
                ? value
                : RoutineForms.withElement(target.text(), subscripts, value)));
  }

  private Procedural sql() {
    StringBuilder text = new StringBuilder();
    List<List<String>> into = List.of();
    boolean strict = false;
    for (text.append(body.until("into", ";"));
        in.at("into");
        text.append(body.until("into", ";"))) {
      if (in.peek(-1).is("insert") || in.peek(-1).is("merge")) {
        in.next();
        text.append(" INTO ");
      } else if (into.isEmpty()) {
        in.next();
        strict = in.accept("strict");
        into = body.targets();
        text.append(' ');
      } else {
        throw body.error("INTO specified more than once");
      }
    }
    return new Procedural.Run(
        new Source(body.sql(text.toString().strip()), false, List.of()), into, strict);
  }

  private Procedural execute() {
    Sql text = body.expression("into", "using", ";");
    List<List<String>> into = List.of();
    List<Sql> using = List.of();
    boolean strict = false;
    while (!in.at(";")) {
      if (into.isEmpty() && in.accept("into")) {
        strict = in.accept("strict");
        into = body.targets();
      } else if (using.isEmpty() && in.accept("using")) {
        using = in.list(_ -> body.expression(",", "into", ";"));
      } else {
        throw in.unexpected();
      }
    }
    return new Procedural.Run(new Source(text, true, using), into, strict);
  }

  /** A query, or EXECUTE and a string. */
  Source source(String end) {
    return in.accept("execute")
        ? new Source(
            body.expression("using", end),
            true,
            in.accept("using") ? in.list(_ -> body.expression(",", end)) : List.of())
        : new Source(body.sql(body.until(end)), false, List.of());
  }

  private Procedural jump(boolean exit) {
    String label = in.at(";") || in.at("when") ? null : in.label();
    BodyTokens.Level level =
        body.levels()
            .filter(each -> label == null ? each.loop() : label.equals(each.label()))
            .findFirst()
            .orElseThrow(() ->
                body.error(
                    label != null
                        ? "there is no label \""
                            + label
                            + "\" attached to any block or loop enclosing this statement"
                        : exit
                            ? "EXIT cannot be used outside a loop, unless it has a label"
                            : "CONTINUE cannot be used outside a loop"));
    if (!exit && !level.loop()) {
      throw body.error("block label \"" + label + "\" cannot be used in CONTINUE");
    }
    return new Procedural.Jump(exit, label, in.accept("when") ? body.expression(";") : null);
  }

  private Procedural plainReturn() {
    return new Procedural.Return(
        valueIf(heading.returnsValue() && !heading.returnsSet(), "RETURN"));
  }

  private Procedural returnRows(String word) {
    if (!heading.returnsSet()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "cannot use RETURN " + word.toUpperCase(Locale.ROOT) + " in a non-SETOF function");
    }
    return word.equals("query")
        ? new Procedural.ReturnQuery(source(";"))
        : new Procedural.ReturnNext(valueIf(heading.returnsValue(), "RETURN NEXT"));
  }

  private @Nullable Sql valueIf(boolean wanted, String statement) {
    if (!wanted && !in.at(";")) {
      throw new SqlException(
          heading.procedure() ? SqlState.SYNTAX_ERROR : SqlState.DATATYPE_MISMATCH,
          statement
              + " cannot have a parameter in "
              + (heading.procedure() ? "a procedure" : "this function"));
    }
    return wanted ? body.expression(";") : null;
  }

  /** A condition's name, or an SQLSTATE. */
  String condition() {
    if (!in.accept("sqlstate")) {
      String name = in.label();
      var _ = Conditions.codesOf(name);
      return name;
    }
    String code = in.string();
    if (!Conditions.isCode(code)) {
      throw body.error("invalid SQLSTATE code");
    }
    return code;
  }

  private Procedural raise() {
    String level = in.acceptAny("debug", "log", "info", "notice", "warning", "exception");
    List<String> format = in.at(Token.Kind.STRING) ? aroundArguments(in.string()) : List.of();
    String condition = format.isEmpty() && !in.at("using") ? condition() : null;
    List<Sql> arguments =
        !format.isEmpty() && in.accept(",")
            ? in.list(_ -> body.expression(",", "using", ";"))
            : List.of();
    if (!format.isEmpty() && format.size() != arguments.size() + 1) {
      throw body.error(
          "too "
              + (format.size() > arguments.size() ? "few" : "many")
              + " parameters specified for RAISE");
    }
    Map<String, Sql> options = new LinkedHashMap<>();
    for (boolean more = in.accept("using"); more; more = in.accept(",")) {
      String option = in.label();
      if (!RAISE_OPTIONS.contains(option)) {
        throw body.error("unrecognized RAISE statement option");
      }
      in.expectAny("=", ":=");
      if (options.put(option, body.expression(",", ";")) != null) {
        throw body.error("RAISE option already specified: " + option.toUpperCase(Locale.ROOT));
      }
    }
    return new Procedural.Raise(
        level.isEmpty() ? "exception" : level, condition, format, arguments, options);
  }

  private static List<String> aroundArguments(String format) {
    List<String> parts = new ArrayList<>();
    StringBuilder part = new StringBuilder();
    for (int i = 0; i < format.length(); i++) {
      if (format.charAt(i) != '%') {
        part.append(format.charAt(i));
      } else if (format.startsWith("%%", i)) {
        part.append(format.charAt(++i));
      } else {
        parts.add(part.toString());
        part.setLength(0);
      }
    }
    parts.add(part.toString());
    return parts;
  }

  private Procedural diagnostics() {
    boolean stacked = in.acceptAny("current", "stacked").equals("stacked");
    in.expect("diagnostics");
    return new Procedural.GetDiagnostics(
        stacked,
        in.list(_ -> {
          List<String> target = body.target();
          in.expectAny("=", ":=");
          if (!(stacked ? STACKED_ITEMS : CURRENT_ITEMS).contains(in.peek().symbol())) {
            throw body.error("unrecognized GET DIAGNOSTICS item");
          }
          return new Procedural.Diagnostic(target, in.label());
        }));
  }

  String scroll() {
    return in.accept("no", "scroll") ? "NO SCROLL" : in.accept("scroll") ? "SCROLL" : "";
  }

  Procedural.Open open() {
    List<String> name = body.variable();
    Procedural.Cursor cursor = requireNonNull(body.find(name)).cursor();
    if (cursor == null) {
      String scroll = scroll();
      in.expect("for");
      return new Procedural.Open(name, scroll, source(";"), List.of());
    }
    List<String> parameters = cursor.parameters().stream().map(Procedural.Variable::name).toList();
    Map<Integer, Sql> arguments = new TreeMap<>();
    if (in.accept("(")) {
      do {
        int place = arguments.size();
        if (in.peek(1).is(":=")) {
          place = parameters.indexOf(in.label());
          in.next();
        }
        if (place < 0
            || place >= parameters.size()
            || arguments.put(place, body.expression(",", ")")) != null) {
          throw body.error("too many arguments for cursor \"" + cursor.name() + '"');
        }
      } while (in.accept(","));
      in.expect(")");
    }
    if (arguments.size() < parameters.size()) {
      throw body.error("not enough arguments for cursor \"" + cursor.name() + '"');
    }
    return new Procedural.Open(name, cursor.scroll(), null, List.copyOf(arguments.values()));
  }

  private Procedural fetch(boolean move) {
    boolean nameOnly =
        in.peek(1).is(";")
            || in.peek(1).is("into")
            || in.peek(1).is(".")
            || in.at("from")
            || in.at("in");
    String word =
        nameOnly
            ? "next"
            : in.acceptAny(
                "next", "prior", "first", "last", "absolute", "relative", "forward", "backward");
    boolean counted =
        switch (word) {
          case "next", "prior", "first", "last" -> false;
          case "forward", "backward" ->
              !in.at("from") && !in.at("in") && !in.peek(1).is(";") && !in.peek(1).is("into");
          default -> true;
        };
    Sql count =
        !counted
            ? body.select(word.equals("last") ? "-1" : "1")
            : in.accept("all") ? null : body.expression("from", "in");
    if (in.acceptAny("from", "in").isEmpty() && !nameOnly) {
      throw body.error("expected FROM or IN");
    }
    List<String> cursor = body.variable();
    if (!move) {
      in.expect("into");
      if (counted && !word.equals("absolute") && !word.equals("relative")) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED, "FETCH statement cannot return multiple rows");
      }
    }
    return new Procedural.Fetch(
        cursor, SessionParser.direction(word), count, move ? List.of() : body.targets());
  }
}
