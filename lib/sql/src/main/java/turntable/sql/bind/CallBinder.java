package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Casts;
import turntable.sql.function.Functions;
import turntable.sql.function.ScalarFunction;
import turntable.sql.function.Variadics;
import turntable.sql.parse.RoutineForms;
import turntable.sql.plan.Expr;
import turntable.sql.schema.Namespace;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.FunctionCall;
import turntable.sql.syntax.Expression.Literal;
import turntable.sql.syntax.Expression.LiteralKind;
import turntable.sql.syntax.Expression.NamedArgument;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.TypeName;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Tells the kinds of function apart, and binds calls of the scalar ones. */
final class CallBinder {
  private static final Set<String> BUILT_IN_SCHEMAS = Set.of("pg_catalog", "information_schema");

  private CallBinder() {}

  static Expr bind(FunctionCall call, Scope scope) {
    if (RoutineForms.SCHEMA.equals(call.name().schema())) {
      return FormBinder.bind(call, scope);
    }
    RoutineCalls.Bound routine = RoutineCalls.find(call, scope);
    if (routine != null) {
      return RoutineCalls.value(routine, scope);
    }
    String name = name(call);
    if (WindowBinder.isWindowFunction(name)) {
      return WindowBinder.function(name, call, scope);
    }
    Functions.Kind kind = Functions.kind(name);
    if (kind == Functions.Kind.AGGREGATE || kind == Functions.Kind.ORDERED_SET) {
      return call.over() != null
          ? WindowBinder.aggregate(name, kind, call, scope)
          : AggregateBinder.bind(name, kind, call, scope);
    }
    Expr result =
        kind == Functions.Kind.TABLE
            ? SetFunctions.inSelectList(call, scope)
            : plain(name, kind != null, call, scope);
    rejectAggregateSyntax(call);
    return result;
  }

  /** {@code value.name} where there is no such field means {@code name(value)}, if that exists. */
  static @Nullable Expr asField(String name, Expression value, Scope scope) {
    Namespace names = scope.binding().slots().namespace();
    if (names.searchPath().stream().anyMatch(schema -> !names.routines(schema, name).isEmpty())) {
      throw SqlException.unsupported("calling a stored function as if it were a field");
    }
    if (Functions.kind(FunctionNames.inLibrary(name)) == null && !Types.exists(name)) {
      return null;
    }
    try {
      return bind(FunctionCall.of(name, List.of(value), value.position()), scope);
    } catch (SqlException e) {
      if (e.state() == SqlState.UNDEFINED_FUNCTION
          || (e.state() == SqlState.FEATURE_NOT_SUPPORTED && Types.exists(name))) {
        return null;
      }
      throw e;
    }
  }

  /** The name under which the function library knows the function. */
  static String name(FunctionCall call) {
    QualifiedName name = call.name();
    return name.schema() == null || BUILT_IN_SCHEMAS.contains(name.schema())
        ? FunctionNames.inLibrary(name.name())
        : name.toString();
  }

  private static Expr plain(String name, boolean exists, FunctionCall call, Scope scope) {
    Binding binding = scope.binding();
    Expr drawn = SequenceCalls.bind(call, scope);
    if (drawn != null) {
      return drawn;
    }
    if (!exists && call.arguments().stream().anyMatch(NamedArgument.class::isInstance)) {
      throw Functions.missing(name, List.of());
    }
    if (!call.arguments().isEmpty()
        && call.arguments().getLast() instanceof NamedArgument last
        && last.isVariadic()
        && Functions.kind(Variadics.nameFor(name)) != null) {
      List<Expr> all = scope.bind(call.arguments().subList(0, call.arguments().size() - 1));
      all.add(scope.bind(last.value()));
      if (!all.getLast().type().array()) {
        throw new SqlException(SqlState.DATATYPE_MISMATCH, "VARIADIC argument must be an array");
      }
      return scalar(binding, Variadics.nameFor(name), all);
    }
    List<Expr> arguments =
        JsonPaths.arguments(name, positional(name, call, scope.binding()), scope);
    if (!exists && arguments.size() == 1 && binding.fieldsOf(arguments.getFirst()) != null) {
      // f(row) is another way to write row.f.
      Field field =
          Range.ofFields(null, CompositeBinder.namedFields(arguments.getFirst(), binding))
              .find(name, call.position());
      if (field != null) {
        Range range = scope.wholeRange(call.arguments().getFirst());
        binding.slots().note(found -> found.field(call, field, range));
        return field.value();
      }
    }
    if (JsonRecords.populatesOne(name)) {
      return JsonRecords.populated(name, arguments, binding);
    }
    if (name.equals("pg_typeof")
        && arguments.size() == 1
        && (arguments.getFirst().type().named() != null
            || arguments.getFirst().type().equals(SqlType.REFCURSOR)
            || (arguments.getFirst() instanceof Expr.Constant literal
                && Coercions.isUntyped(literal)))) {
      return namedTypeOf(arguments.getFirst(), binding);
    }
    if (!exists
        && arguments.size() == 1
        && Types.exists(name)
        && !arguments.getFirst().type().plain().equals(SqlType.of(TypeKind.RECORD))) {
      Expr operand = arguments.getFirst();
      SqlType taken = FunctionNames.preferredSource(name);
      if (taken != null && operand instanceof Expr.Parameter && Coercions.isUntyped(operand)) {
        operand = Coercions.exact(binding, operand, taken);
      }
      Expr cast =
          Coercions.attempt(binding, operand, Types.named(name, List.of()), Casts.Context.EXPLICIT);
      if (cast != null) {
        return cast;
      }
    }
    if (!exists && arguments.size() == 1 && isDeclaredType(call.name(), binding)) {
      SqlType type =
          TypeNames.resolve(new TypeName(call.name(), List.of(), null, false), binding, true);
      Expr operand = arguments.getFirst();
      // A cast that needs a function of its own cannot be written so.
      if (!(type.named() instanceof NamedType.Row)
          && (Coercions.isUntyped(operand)
              || Types.category(operand.type()) == 'S'
              || Types.category(type) == 'S'
              || operand.type().unmodified().equals(type.unmodified()))) {
        binding.slots().note(found -> found.cast(call, type));
        return Coercions.convert(binding, operand, type, Casts.Context.EXPLICIT);
      }
    }
    if (name.equals("format_type")
        && !arguments.isEmpty()
        && arguments.getFirst() instanceof Expr.Constant(Long oid, var _)
        && oid != 0
        && Types.ofOid(oid.intValue()) == null) {
      arguments =
          Stream.concat(Stream.of(typeId(oid.toString(), binding)), arguments.stream().skip(1))
              .toList();
    }
    return scalar(binding, name, withoutGuesses(name, arguments, binding));
  }

  private static boolean isDeclaredType(QualifiedName name, Binding binding) {
    Namespace names = binding.slots().namespace();
    return (name.schema() == null ? names.searchPath() : List.of(name.schema()))
        .stream().anyMatch(schema -> names.findType(schema, name.name()) != null);
  }

  /** The id is read as text, which takes the statement to where the type's name is known. */
  private static Expr typeId(String oid, Binding binding) {
    return Coercions.exact(
        binding, new Expr.Constant(oid, SqlType.UNKNOWN), SqlType.of(TypeKind.REGTYPE));
  }

  private static Expr namedTypeOf(Expr value, Binding binding) {
    Expr id = typeId(Integer.toUnsignedString(Types.oid(value.type())), binding);
    return value instanceof Expr.Constant
        ? id
        : new Expr.Case(List.of(new Expr.When(new Expr.IsNull(value), id)), id, id.type());
  }

  /** An argument of any type says nothing of a parameter's, so the statement will fail. */
  private static List<Expr> withoutGuesses(String name, List<Expr> arguments, Binding binding) {
    List<Expr> checked = new ArrayList<>(arguments);
    for (int i = FunctionNames.firstOfAnyType(name); i < checked.size(); i++) {
      if (checked.get(i) instanceof Expr.Parameter parameter && Coercions.isUntyped(parameter)) {
        binding.parameters().useUntyped(parameter.index());
        checked.set(i, Coercions.nullOf(SqlType.TEXT));
      }
    }
    return checked;
  }

  static Expr scalar(Binding binding, String name, List<Expr> arguments) {
    return apply(binding, Functions.scalar(name, Coercions.types(arguments)), arguments);
  }

  static Expr apply(Binding binding, ScalarFunction function, List<Expr> arguments) {
    return binding.call(function, Coercions.arguments(binding, arguments, function.parameters()));
  }

  static void rejectAggregateSyntax(FunctionCall call) {
    String clause =
        call.star()
            ? call.name().name() + "(*)"
            : call.distinct()
                ? "DISTINCT"
                : call.withinGroup()
                    ? "WITHIN GROUP"
                    : !call.order().isEmpty()
                        ? "ORDER BY"
                        : call.filter() != null ? "FILTER" : call.over() != null ? "OVER" : null;
    if (clause != null) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          clause + " specified, but " + call.name().name() + " is not an aggregate function");
    }
  }

  /**
   * Puts named arguments in their places, and fills in defaults. A parameter of type void, as JDBC
   * sends for a result, is no argument.
   */
  static List<Expression> positional(String name, FunctionCall call, Binding binding) {
    List<Functions.NamedParameter> parameters = Functions.namedParameters(name);
    List<Expression> arguments = new ArrayList<>();
    Map<String, Expression> named = new HashMap<>();
    for (Expression argument : call.arguments()) {
      if (argument instanceof Expression.Placeholder parameter
          && binding.parameters().isVoid(parameter.number())) {
        continue;
      }
      if (argument instanceof NamedArgument(var key, var value, var _) && !parameters.isEmpty()) {
        if (named.put(key, value) != null) {
          throw new SqlException(
              SqlState.SYNTAX_ERROR, "argument name \"" + key + "\" used more than once");
        }
      } else if (named.isEmpty()) {
        arguments.add(argument);
      } else {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "positional argument cannot follow named argument");
      }
    }
    for (int i = arguments.size(); i < parameters.size(); i++) {
      Expression value = named.remove(parameters.get(i).name());
      String fallback = parameters.get(i).defaultText();
      if (value == null && fallback == null) {
        break;
      }
      arguments.add(
          value != null
              ? value
              : new Literal(LiteralKind.STRING, requireNonNull(fallback), call.position()));
    }
    if (!named.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          "function " + name + " with these argument names does not exist");
    }
    return arguments;
  }
}
