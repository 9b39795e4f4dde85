package turntable.sql.show;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.bind.FunctionNames;
import turntable.sql.bind.RoutineTypes;
import turntable.sql.function.AggregateFunction;
import turntable.sql.function.Casts;
import turntable.sql.function.Functions;
import turntable.sql.function.RoutineOverloads;
import turntable.sql.function.ScalarFunction;
import turntable.sql.function.TableFunction;
import turntable.sql.parse.Identifiers;
import turntable.sql.plan.WindowCall;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Routine;
import turntable.sql.show.Shown.Form;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.WindowSpec;
import turntable.sql.type.NamedType;
import turntable.sql.type.PseudoType;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeKind;

/** Calls of every kind of function, with their windows. */
record CallPrinter(ExpressionPrinter expressions) {
  private static final Set<String> KEYWORDS =
      Set.of(
          "current_date",
          "current_timestamp",
          "localtime",
          "localtimestamp",
          "current_user",
          "current_role",
          "session_user",
          "user",
          "current_catalog",
          "current_schema");
  private static final Map<String, String> TRIMS =
      Map.of("btrim", "BOTH", "ltrim", "LEADING", "rtrim", "TRAILING");

  private record Signature(List<SqlType> parameters, SqlType result) {}

  private Shown routine(Expression.FunctionCall call) {
    Style style = expressions.style();
    Relation entry = requireNonNull(style.namespace().find(call.name().id()));
    Routine routine = Routine.of(entry);
    if (style.infers()
        && ((routine.types().anyMatch(PseudoType::isPolymorphic)
                && call.arguments().size() != routine.signature().size())
            || routine.parameters().stream()
                .anyMatch(each -> each.mode() == Routine.Mode.VARIADIC))) {
      throw Shown.unhandled();
    }
    List<Shown> arguments = new ArrayList<>();
    List<Expression> written =
        style.mode() == Style.Mode.EXACT && style.isOverloaded(entry)
            ? StatedArguments.of(call, routine, style.namespace())
            : call.arguments();
    List<Shown> given = expressions.show(written);
    for (Shown argument : given) {
      SqlType type =
          style.infers()
              ? concrete(routine.signature().get(arguments.size()), routine, given)
              : null;
      // A row needs no cast to its own type.
      arguments.add(
          type == null || (type.named() instanceof NamedType.Row && !argument.isUntyped())
              ? argument
              : style.convert(argument, type));
    }
    return new Shown(
        style.routineName(entry) + "(" + asWritten(arguments) + ")",
        style.infers() ? concrete(routine.result(), routine, given) : SqlType.TEXT,
        Form.CALL);
  }

  private SqlType concrete(long declared, Routine routine, List<Shown> arguments) {
    return RoutineOverloads.concrete(
        declared(declared),
        routine.signature().stream().map(this::declared).toList(),
        Style.types(arguments));
  }

  private RoutineOverloads.Declared declared(long type) {
    return PseudoType.isPolymorphic(type)
        ? new RoutineOverloads.Declared(null, PseudoType.of(type))
        : new RoutineOverloads.Declared(
            RoutineTypes.resolve(type, expressions.style().namespace()), null);
  }

  Shown call(Expression.FunctionCall call) {
    if (call.name().id() != 0) {
      return routine(call);
    }
    String name = call.name().name();
    boolean infers = expressions.style().infers();
    if (infers && (name.startsWith("jsonb_path_") || name.equals("overlaps"))) {
      // PostgreSQL's own take other types.
      throw Shown.unhandled();
    }
    List<Shown> written = expressions.show(call.arguments());
    Signature signature =
        infers
            ? signature(call, Style.types(written))
            : new Signature(Collections.nCopies(written.size() + 1, SqlType.TEXT), SqlType.TEXT);
    int typed = Math.min(written.size(), FunctionNames.firstOfAnyType(name));
    List<Shown> arguments =
        IntStream.range(0, written.size())
            .mapToObj(i ->
                i < typed
                    ? expressions.style().convert(written.get(i), signature.parameters().get(i))
                    : written.get(i))
            .toList();
    // The parser gives a schema to the calls that stand for special syntax.
    String special =
        call.name().schema() == null
            ? null
            : special(
                call,
                IntStream.range(0, typed)
                    .mapToObj(i ->
                        expressions.style().typed(written.get(i), signature.parameters().get(i)))
                    .toList());
    if (special != null) {
      return new Shown(special, signature.result(), arguments.isEmpty() ? Form.CLOSED : Form.CALL);
    }
    String order =
        call.order().isEmpty()
            ? ""
            : !call.withinGroup()
                ? order(call.order())
                : ExpressionPrinter.order(
                    call.order(),
                    key ->
                        expressions.key(
                            expressions
                                .style()
                                .convert(expressions.show(key), signature.parameters().getLast())));
    return new Shown(
        expressions.style().builtInName(call.name())
            + "("
            + (call.distinct() ? "DISTINCT " : "")
            + (call.star() ? "*" : asWritten(arguments))
            + (call.withinGroup() ? ") WITHIN GROUP (" : order.isEmpty() ? "" : " ")
            + order
            + ")"
            + (call.filter() == null
                ? ""
                : " FILTER (WHERE " + expressions.as(call.filter(), SqlType.BOOL) + ")")
            + (call.over() == null ? "" : " OVER " + window(call.over())),
        signature.result(),
        Form.CALL);
  }

  /** Values that may stay untyped. */
  static String asWritten(List<Shown> values) {
    return Layout.list(
        values,
        value ->
            !value.isUntyped()
                ? value.text()
                : value.form() == Form.NULL ? "NULL::unknown" : Identifiers.literal(value.text()));
  }

  private Signature signature(Expression.FunctionCall call, List<SqlType> types) {
    String name = FunctionNames.inLibrary(call.name().name());
    Functions.Kind kind = Functions.kind(name);
    if (call.over() != null && kind != Functions.Kind.AGGREGATE) {
      return ofWindowFunction(name, types);
    }
    if (kind == Functions.Kind.ORDERED_SET && call.order().size() == 1) {
      AggregateFunction function =
          Functions.orderedSet(
              name, expressions.show(call.order().getFirst().value()).type(), types);
      // The sorted value goes last, as it is written.
      List<SqlType> parameters = new ArrayList<>(function.parameters());
      Collections.rotate(parameters, -1);
      return new Signature(parameters, function.result());
    }
    if (kind == Functions.Kind.AGGREGATE) {
      AggregateFunction function = Functions.aggregate(name, types);
      return new Signature(function.parameters(), function.result());
    }
    if (kind == Functions.Kind.TABLE) {
      TableFunction function = Functions.table(name, types);
      return new Signature(
          function.parameters(),
          function.columnTypes().size() == 1
              ? function.columnTypes().getFirst()
              : SqlType.of(TypeKind.RECORD));
    }
    ScalarFunction function = Functions.scalar(name, types);
    return new Signature(function.parameters(), function.result());
  }

  private static Signature ofWindowFunction(String name, List<SqlType> types) {
    return switch (name) {
      case "row_number", "rank", "dense_rank" -> new Signature(List.of(), SqlType.INT8);
      case "percent_rank", "cume_dist" -> new Signature(List.of(), SqlType.FLOAT8);
      case "ntile" -> new Signature(List.of(SqlType.INT4), SqlType.INT4);
      default -> {
        SqlType value =
            Casts.commonType(
                    types.size() > 2
                        ? List.of(types.getFirst(), types.getLast())
                        : types.subList(0, 1),
                    name)
                .unmodified();
        yield new Signature(List.of(value, SqlType.INT4, value), value);
      }
    };
  }

  private @Nullable String special(Expression.FunctionCall call, List<Shown> arguments) {
    String name = call.name().name();
    if (arguments.isEmpty()) {
      return KEYWORDS.contains(name) ? Texts.upper(name) : null;
    }
    String first = arguments.getFirst().text();
    String last = arguments.getLast().text();
    Style style = expressions.style();
    return switch (name) {
      case "extract" ->
          call.arguments().getFirst() instanceof Expression.Literal field
              ? "EXTRACT(" + (style.infers() ? field.text() : first) + " FROM " + last + ")"
              : null;
      case "timezone" ->
          "("
              + style.operand(arguments.getLast())
              + " AT TIME ZONE "
              + style.operand(arguments.getFirst())
              + ")";
      case "position" -> "POSITION((" + last + ") IN (" + first + "))";
      case "substring" ->
          arguments.size() > 2
                  && (!style.infers() || arguments.getLast().type().equals(SqlType.TEXT))
              ? null
              : "SUBSTRING("
                  + first
                  + " FROM "
                  + arguments.get(1).text()
                  + (arguments.size() > 2 ? " FOR " + last : "")
                  + ")";
      case "btrim", "ltrim", "rtrim" ->
          "TRIM("
              + TRIMS.get(name)
              + (arguments.size() > 1 ? " " + last : "")
              + " FROM "
              + first
              + ")";
      default -> null;
    };
  }

  String window(WindowSpec spec) {
    if (spec.bare()) {
      return Identifiers.quote(requireNonNull(spec.base()));
    }
    StringJoiner parts = new StringJoiner(" ", "(", ")");
    if (spec.base() != null) {
      parts.add(Identifiers.quote(spec.base()));
    }
    if (!spec.partition().isEmpty()) {
      parts.add(
          "PARTITION BY " + Layout.list(expressions.show(spec.partition()), expressions::key));
    }
    if (!spec.order().isEmpty()) {
      parts.add(order(spec.order()));
    }
    WindowSpec.Frame frame = spec.frame();
    if (frame != null) {
      SqlType offsets = frame.unit() == WindowCall.Unit.RANGE ? SqlType.INTERVAL : SqlType.INT8;
      parts.add(
          frame.unit()
              + " BETWEEN "
              + bound(frame.start(), offsets)
              + " AND "
              + bound(frame.end(), offsets));
      if (frame.exclusion() != WindowCall.Exclusion.NO_OTHERS) {
        parts.add("EXCLUDE " + frame.exclusion().name().replace('_', ' '));
      }
    }
    return parts.toString();
  }

  private String order(List<Query.Ordering> order) {
    return ExpressionPrinter.order(order, value -> expressions.key(expressions.show(value)));
  }

  private String bound(WindowSpec.Bound bound, SqlType type) {
    return (bound.offset() == null ? "" : expressions.as(bound.offset(), type) + " ")
        + bound.edge().name().replace('_', ' ');
  }
}
