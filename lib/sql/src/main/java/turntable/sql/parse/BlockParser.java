package turntable.sql.parse;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.Conditions;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.parse.BodyTokens.Known;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.Procedural;
import turntable.sql.syntax.Procedural.Line;
import turntable.sql.syntax.Procedural.Sql;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.RoutineChange;

/** PL/pgSQL's blocks, declarations, choices and loops. */
public final class BlockParser {
  /**
   * What a body's grammar depends on.
   *
   * @param variables the names that it starts with
   * @param returnsValue whether RETURN, or in a set RETURN NEXT, takes an expression
   */
  public record Heading(
      String name,
      Collection<String> variables,
      boolean returnsSet,
      boolean returnsValue,
      boolean procedure) {}

  private final BodyTokens body;
  private final Tokens in;
  private final StepParser steps;

  private BlockParser(String text, Heading heading) {
    body = new BodyTokens(text);
    in = body.in;
    steps = new StepParser(body, heading);
    body.enter(heading.name(), false);
    Set.copyOf(heading.variables()).forEach(name -> body.declare(name, Known.PLAIN));
  }

  public static Procedural.Body parse(String text, Heading heading) {
    try {
      return new BlockParser(text, heading).whole();
    } catch (SqlException error) {
      // The place is in the body, and not in the statement that the client sent.
      throw error.without('P');
    }
  }

  private Procedural.Body whole() {
    String conflict = "error";
    while (in.accept("#")) {
      in.refuse("this option of PL/pgSQL", "print_strict_params", "option");
      in.expect("variable_conflict");
      conflict = in.expectAny("error", "use_variable", "use_column");
    }
    Line block = new Line(body.line(), "statement block", block(label()));
    in.accept(";");
    if (!in.at(Token.Kind.END)) {
      throw in.unexpected();
    }
    return new Procedural.Body(
        block,
        conflict,
        Nodes.all(Procedural.Diagnostic.class, block)
            .anyMatch(wanted -> wanted.item().equals("row_count")));
  }

  private @Nullable String label() {
    if (!in.accept("<<")) {
      return null;
    }
    String label = body.newName();
    in.expect(">>");
    return label;
  }

  private void endLabel(@Nullable String label) {
    if (in.peek().isLabel()) {
      String stated = in.label();
      if (!stated.equals(label)) {
        throw body.error(
            "end label \""
                + stated
                + (label == null
                    ? "\" specified for unlabeled block"
                    : "\" differs from block's label \"" + label + '"'));
      }
    }
  }

  private Procedural block(@Nullable String label) {
    body.enter(label, false);
    List<Procedural.Declaration> declarations = new ArrayList<>();
    for (boolean declaring = in.accept("declare"); declaring && !in.at("begin"); ) {
      if (!in.accept("declare")) {
        declarations.add(declaration());
        in.expect(";");
      }
    }
    in.expect("begin");
    List<Line> lines = lines();
    List<Procedural.Handler> handlers = new ArrayList<>();
    if (in.accept("exception")) {
      body.enter(null, false);
      body.declare("sqlstate", new Known(true, null));
      body.declare("sqlerrm", new Known(true, null));
      do {
        handlers.add(handler());
      } while (in.at("when"));
      body.leave();
    }
    in.expect("end");
    endLabel(label);
    body.leave();
    return new Procedural.Block(label, declarations, lines, handlers);
  }

  private Procedural.Declaration declaration() {
    int line = body.line();
    String name = body.newName();
    if (in.accept("alias", "for")) {
      List<String> target = body.dottedName();
      Known known = body.find(target);
      if (known == null) {
        throw new SqlException(
            SqlState.UNDEFINED_OBJECT,
            "variable \"" + String.join(".", target) + "\" does not exist");
      }
      body.declare(name, known);
      return new Procedural.Alias(name, target);
    }
    String scroll = steps.scroll();
    if (in.accept("cursor")) {
      List<Procedural.Variable> parameters =
          in.at("(")
              ? in.parenthesizedList(_ ->
                  new Procedural.Variable(body.newName(), false, type(), false, null, line, false))
              : List.of();
      body.enter(name, false);
      parameters.forEach(each -> body.declare(each.name(), Known.PLAIN));
      body.leave();
      in.expectAny("for", "is");
      Procedural.Cursor cursor =
          new Procedural.Cursor(name, scroll, parameters, body.sql(body.until(";")));
      body.declare(name, new Known(false, cursor));
      return cursor;
    }
    boolean constant = in.accept("constant");
    RoutineChange.TypeOf type = type();
    boolean collated = TableParser.collation(in) != null;
    boolean notNull = in.accept("not", "null");
    Sql initial = in.acceptAny(":=", "=", "default").isEmpty() ? null : body.expression(";");
    if (notNull && initial == null) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED,
          "variable \"" + name + "\" must have a default value, since it's declared NOT NULL");
    }
    body.declare(name, new Known(constant, null));
    return new Procedural.Variable(name, constant, type, notNull, initial, line, collated);
  }

  private RoutineChange.TypeOf type() {
    if (!RoutineParser.atPercent(in, "rowtype")) {
      return RoutineParser.type(in);
    }
    QualifiedName table = in.qualifiedName();
    in.expect("%", "rowtype");
    return new RoutineChange.RowsOf(table);
  }

  private Procedural.Handler handler() {
    in.expect("when");
    List<String> conditions = new ArrayList<>();
    do {
      conditions.addAll(
          in.accept("others")
              ? List.of(Procedural.Handler.OTHERS)
              : Conditions.codesOf(steps.condition()));
    } while (in.accept("or"));
    in.expect("then");
    return new Procedural.Handler(conditions, lines());
  }

  private List<Line> lines() {
    in.descend();
    List<Line> lines = new ArrayList<>();
    while (steps.atAssignment()
        || Stream.of("end", "exception", "when", "else", "elsif", "elseif").noneMatch(in::at)) {
      if (!in.accept("null")) {
        lines.add(line());
      }
      in.expect(";");
    }
    in.ascend();
    return lines;
  }

  private Line line() {
    int number = body.line();
    String label = label();
    if (in.at("declare") || in.at("begin")) {
      return new Line(number, "statement block", block(label));
    }
    if (label != null || in.at("loop") || in.at("while") || in.at("for") || in.at("foreach")) {
      return loop(number, label);
    }
    if (in.accept("if")) {
      return new Line(number, "IF", conditional());
    }
    return in.accept("case") ? new Line(number, "CASE", choice()) : steps.step(number);
  }

  private Procedural conditional() {
    List<Procedural.Branch> branches = new ArrayList<>();
    do {
      branches.add(branch(body.expression("then")));
    } while (!in.acceptAny("elsif", "elseif").isEmpty());
    List<Line> otherwise = in.accept("else") ? lines() : List.of();
    in.expect("end", "if");
    return new Procedural.Choose(null, branches, otherwise);
  }

  private Procedural choice() {
    Sql operand = in.at("when") ? null : body.expression("when");
    List<Procedural.Branch> branches = new ArrayList<>();
    while (in.accept("when")) {
      String test = body.expressionText("then");
      branches.add(
          branch(
              body.select(
                  operand == null
                      ? test
                      : Identifiers.quote(Procedural.Choose.OPERAND) + " IN (" + test + ")")));
    }
    List<Line> otherwise = in.accept("else") ? lines() : null;
    in.expect("end", "case");
    return new Procedural.Choose(operand, branches, otherwise);
  }

  private Procedural.Branch branch(Sql condition) {
    in.expect("then");
    return new Procedural.Branch(condition, lines());
  }

  private Line loop(int number, @Nullable String label) {
    body.enter(label, true);
    Procedural.Turns turns =
        switch (in.at("loop") ? "" : in.expectAny("while", "for", "foreach")) {
          case "while" -> new Procedural.While(body.expression("loop"));
          case "for" -> forTurns();
          case "foreach" -> eachElement();
          default -> new Procedural.While(null);
        };
    in.expect("loop");
    List<Line> lines = lines();
    in.expect("end", "loop");
    endLabel(label);
    body.leave();
    String name =
        switch (turns) {
          case Procedural.While each -> each.condition() == null ? "LOOP" : "WHILE";
          case Procedural.Count _ -> "FOR with integer loop variable";
          case Procedural.EachRow each ->
              each.query().dynamic() ? "FOR over EXECUTE statement" : "FOR over SELECT rows";
          case Procedural.EachFetched _ -> "FOR over cursor";
          case Procedural.EachElement _ -> "FOREACH over array";
        };
    return new Line(number, name, new Procedural.Loop(label, turns, lines));
  }

  private Procedural.Turns eachElement() {
    List<List<String>> targets = body.targets();
    int slice = in.accept("slice") ? Math.clamp(in.signedInteger(), 0, Integer.MAX_VALUE) : 0;
    in.expect("in", "array");
    return new Procedural.EachElement(targets, slice, body.expression("loop"));
  }

  /** Only what follows IN tells whether the loop declares its variable. */
  private Procedural.Turns forTurns() {
    body.refuseReservedWord();
    int start = in.mark();
    List<List<String>> names = in.list(_ -> body.dottedName());
    in.expect("in");
    int source = in.mark();
    Known cursor = body.atName() ? body.find(body.dottedName()) : null;
    in.reset(source);
    body.until("..", "loop");
    boolean counts = in.at("..");
    if (!counts && (cursor == null || cursor.cursor() == null)) {
      in.reset(start);
      List<List<String>> targets = body.targets();
      in.expect("in");
      return new Procedural.EachRow(targets, steps.source("loop"));
    }
    in.reset(source);
    if (names.size() > 1 || names.getFirst().size() > 1) {
      throw body.error(
          (counts ? "integer" : "cursor") + " FOR loop must have only one target variable");
    }
    String variable = names.getFirst().getFirst();
    Procedural.Turns turns =
        counts ? count(variable) : new Procedural.EachFetched(variable, steps.open());
    body.declare(variable, Known.PLAIN);
    return turns;
  }

  private Procedural.Turns count(String variable) {
    boolean reverse = in.accept("reverse");
    Sql first = body.expression("..");
    in.expect("..");
    Sql last = body.expression("by", "loop");
    return new Procedural.Count(
        variable, reverse, first, last, in.accept("by") ? body.expression("loop") : null);
  }
}
