package turntable.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Casts;
import turntable.sql.function.JsonRecordFunctions;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.FromItem;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * {@code json_to_record} and its kin, whose columns the query lists. Each becomes a cast of one
 * field of an object.
 */
final class JsonRecords {
  private static final Set<String> NAMES =
      Set.of("json_to_record", "json_to_recordset", "jsonb_to_record", "jsonb_to_recordset");

  private JsonRecords() {}

  static boolean isOne(Expression expression) {
    return expression instanceof Expression.FunctionCall call
        && NAMES.contains(CallBinder.name(call));
  }

  static boolean populatesOne(String function) {
    return function.equals("json_populate_record") || function.equals("jsonb_populate_record");
  }

  static boolean populatesSet(String function) {
    return function.equals("json_populate_recordset")
        || function.equals("jsonb_populate_recordset");
  }

  static Expr populated(String function, List<Expr> arguments, Binding binding) {
    SqlType json = jsonOf(function, arguments, binding);
    return CallBinder.apply(
        binding, JsonRecordFunctions.populating(arguments.getFirst().type(), json), arguments);
  }

  static Plan populatedRows(String function, List<Expr> arguments, Binding binding) {
    jsonOf(function, arguments, binding);
    Plan objects =
        SetFunctions.scan(
            "pg_" + function.replace("populate", "to"), arguments.subList(1, 2), binding);
    Expr object = new Expr.Reference(objects.output().getFirst());
    Expr row = populated(function, List.of(arguments.getFirst(), object), binding);
    return binding.project(objects, List.of(new Field(function, row)));
  }

  /** The type of JSON that a call takes, once its arguments are found to suit. */
  private static SqlType jsonOf(String function, List<Expr> arguments, Binding binding) {
    SqlType json = SqlType.of(function.startsWith("jsonb") ? TypeKind.JSONB : TypeKind.JSON);
    if (arguments.size() != 2
        || Coercions.attempt(binding, arguments.getLast(), json, Casts.Context.IMPLICIT) == null) {
      throw arguments.size() == 3
          ? SqlException.unsupported("the third argument of " + function)
          : new SqlException(
              SqlState.UNDEFINED_FUNCTION, "function " + function + " does not take these types");
    }
    SqlType base = arguments.getFirst().type();
    if (base.array() || !(base.named() instanceof NamedType.Row)) {
      throw base.kind() == TypeKind.RECORD && !base.array()
          ? SqlException.unsupported(function + " on a record of no composite or row type")
          : new SqlException(
              SqlState.DATATYPE_MISMATCH, "first argument of " + function + " must be a row type");
    }
    return json;
  }

  static SqlException needsDefinitions() {
    return new SqlException(
        SqlState.SYNTAX_ERROR,
        "a column definition list is required for functions returning \"record\"");
  }

  static Plan rows(FromItem.FunctionRows item, Scope scope) {
    if (item.calls().size() > 1 || !isOne(item.calls().getFirst())) {
      throw SqlException.unsupported("a column definition list for this function");
    }
    if (item.definitions().isEmpty()) {
      throw needsDefinitions();
    }
    if (item.ordinality()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "WITH ORDINALITY cannot be used with a column definition list");
    }
    Binding binding = scope.binding();
    Expression.FunctionCall call = (Expression.FunctionCall) item.calls().getFirst();
    Plan objects =
        SetFunctions.scan("pg_" + CallBinder.name(call), scope.bind(call.arguments()), binding);
    Expr object = new Expr.Reference(objects.output().getFirst());
    List<Field> fields = new ArrayList<>();
    for (FromItem.TypedColumn column : item.definitions()) {
      if (fields.stream().anyMatch(field -> field.name().equals(column.name()))) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN,
            "column name \"" + column.name() + "\" specified more than once");
      }
      fields.add(
          new Field(
              column.name(),
              field(
                  object,
                  column.name(),
                  TypeNames.resolve(column.type(), binding, false),
                  binding)));
    }
    return binding.project(objects, fields);
  }

  private static Expr field(Expr object, String name, SqlType type, Binding binding) {
    boolean json = type.kind() == TypeKind.JSON || type.kind() == TypeKind.JSONB;
    if (json && type.array()) {
      throw SqlException.unsupported("an array of JSON in a column definition list");
    }
    boolean rows = type.named() instanceof NamedType.Row;
    Expr text =
        CallBinder.scalar(
            binding,
            json || rows ? "pg_field_json" : type.array() ? "pg_field_array" : "pg_field_text",
            List.of(object, new Expr.Constant(name, SqlType.TEXT)));
    if (rows) {
      text = binding.call(JsonRecordFunctions.asRows(type), List.of(text));
    }
    return Coercions.assign(
        binding,
        Coercions.convert(
            binding,
            Coercions.readByFields(binding, text, type),
            type.unmodified(),
            Casts.Context.EXPLICIT),
        name,
        type);
  }
}
