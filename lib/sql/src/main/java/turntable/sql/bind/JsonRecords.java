package turntable.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Casts;
import turntable.sql.function.Functions;
import turntable.sql.function.JsonPopulation;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.FromItem;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * {@code json_to_record} and its kin, whose columns the query lists. Each becomes a cast of one
 * field of an object. {@code json_populate_record} and its kin take their columns from a record.
 */
final class JsonRecords {
  private static final Set<String> NAMES =
      Set.of("json_to_record", "json_to_recordset", "jsonb_to_record", "jsonb_to_recordset");

  private static final Set<String> POPULATING =
      Set.of(
          "json_populate_record",
          "json_populate_recordset",
          "jsonb_populate_record",
          "jsonb_populate_recordset");

  private JsonRecords() {}

  static boolean populates(String name) {
    return POPULATING.contains(name);
  }

  static boolean populatesSet(Expression.FunctionCall call) {
    String name = CallBinder.name(call);
    return populates(name) && name.endsWith("set");
  }

  static Expr populated(Expression.FunctionCall call, Scope scope) {
    return populatesSet(call)
        ? SetFunctions.inSelectList(() -> populatedSet(call, scope), scope)
        : populate(call, scope);
  }

  static Plan.FunctionScan populatedSet(Expression.FunctionCall call, Scope scope) {
    return SetFunctions.scan("unnest", List.of(populate(call, scope)), scope.binding());
  }

  /** A set comes as an array. */
  private static Expr populate(Expression.FunctionCall call, Scope scope) {
    Binding binding = scope.binding();
    String name = CallBinder.name(call);
    List<Expr> given = scope.bind(call.arguments());
    SqlType json = SqlType.of(name.startsWith("jsonb") ? TypeKind.JSONB : TypeKind.JSON);
    Expr document =
        given.size() == 2
            ? Coercions.attempt(binding, given.getLast(), json, Casts.Context.IMPLICIT)
            : null;
    if (document == null) {
      throw given.size() == 3 && json.kind() == TypeKind.JSON
          ? SqlException.unsupported("a third argument of " + name)
          : Functions.unresolvedFunction(name, Coercions.types(given), false);
    }
    SqlType type = given.getFirst().type();
    if (!CompositeBinder.isRecord(type)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH, "first argument of " + name + " must be a row type");
    }
    if (!(type.named() instanceof NamedType.Row row)) {
      throw SqlException.unsupported(name + " with a record of no named type");
    }
    binding
        .slots()
        .note(_ -> {
          throw SqlException.unsupported(name + " in a definition");
        });
    boolean set = populatesSet(call);
    return binding.call(
        new ScalarFunction(
            name,
            List.of(type, json),
            set ? type.asArray() : type,
            ScalarFunction.Volatility.SESSION,
            false,
            ScalarFunction.Intrinsic.NONE,
            new JsonPopulation(row, json.kind(), set)),
        List.of(given.getFirst(), document));
  }

  static boolean isOne(Expression expression) {
    return expression instanceof Expression.FunctionCall call
        && NAMES.contains(CallBinder.name(call));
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
    if (type.kind() == TypeKind.RECORD) {
      throw SqlException.unsupported(
          "a composite type in the column definition list of a JSON function");
    }
    if (json && type.array()) {
      throw SqlException.unsupported("an array of JSON in a column definition list");
    }
    Expr text =
        CallBinder.scalar(
            binding,
            json ? "pg_field_json" : type.array() ? "pg_field_array" : "pg_field_text",
            List.of(object, new Expr.Constant(name, SqlType.TEXT)));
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
