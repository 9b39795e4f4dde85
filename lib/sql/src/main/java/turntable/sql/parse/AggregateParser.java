package turntable.sql.parse;

import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Routine;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.RoutineChange;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.type.Texts;

/** CREATE AGGREGATE, and the list of types by which other statements name an aggregate. */
final class AggregateParser {
  private AggregateParser() {}

  static SchemaChange create(Tokens in, boolean orReplace) {
    QualifiedName name = RoutineParser.name(in);
    if (in.peek(2).is("=")) {
      throw in.unsupported("CREATE AGGREGATE with BASETYPE");
    }
    List<RoutineChange.Parameter> parameters = parameters(in);
    RoutineChange.TypeOf state = null;
    String initial = null;
    QualifiedName transition = null;
    QualifiedName finish = null;
    String parallel = "unsafe";
    in.expect("(");
    do {
      String option = in.label();
      switch (in.accept("=") ? option : "") {
        case "stype" -> state = RoutineParser.type(in);
        case "initcond" ->
            initial = in.at(Token.Kind.STRING) ? in.string() : Long.toString(in.signedInteger());
        case "sfunc" -> transition = RoutineParser.name(in);
        case "finalfunc" -> finish = RoutineParser.name(in);
        case "parallel" -> parallel = in.expectAny("safe", "restricted", "unsafe");
        default -> throw in.unsupported("an aggregate's " + Texts.upper(option));
      }
    } while (in.accept(","));
    in.expect(")");
    if (state == null || transition == null) {
      throw new SqlException(
          SqlState.INVALID_FUNCTION_DEFINITION,
          "aggregate " + (state == null ? "stype" : "sfunc") + " must be specified");
    }
    return new SchemaChange.OfRoutines(
        new RoutineChange.CreateAggregate(
            name, orReplace, parameters, state, initial, transition, finish, parallel));
  }

  static List<RoutineChange.Parameter> parameters(Tokens in) {
    return in.accept("(", "*", ")") ? List.of() : in.parenthesizedList(AggregateParser::parameter);
  }

  private static RoutineChange.Parameter parameter(Tokens in) {
    RoutineChange.Parameter parameter = in.at("order") ? null : RoutineParser.parameter(in);
    if (parameter == null || in.at("order")) {
      throw in.unsupported("an ordered-set aggregate of your own");
    }
    if (parameter.mode() != null && parameter.mode() != Routine.Mode.IN) {
      throw in.unsupported("an aggregate's " + parameter.mode() + " parameter");
    }
    if (parameter.defaultValue() != null) {
      throw in.unexpected();
    }
    return parameter;
  }
}
