package turntable.sql.function;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.DomainCast;
import turntable.sql.bind.PartitionMoves;
import turntable.sql.bind.Requirement;
import turntable.sql.bind.VisibleRow;
import turntable.sql.function.AggregateFunction.Accumulator;
import turntable.sql.function.ScalarFunction.Intrinsic;
import turntable.sql.function.ScalarFunction.Volatility;
import turntable.sql.function.Signature.Concrete;
import turntable.sql.type.Environment;
import turntable.sql.type.NamedType;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * Resolves calls to PostgreSQL's functions and operators. The caller casts each argument to the
 * result's {@code parameters}. Resolving one call twice gives equal results. Comparisons are not
 * here: see {@link Casts#comparisonType}.
 */
public final class Functions {
  /** Where a function may be called. */
  public enum Kind {
    SCALAR,
    AGGREGATE,
    ORDERED_SET,
    TABLE
  }

  /** A parameter that can be given by name. {@code defaultText} is null if it is required. */
  public record NamedParameter(String name, @Nullable String defaultText) {}

  private record Match(Registry.Overload overload, Concrete types) {}

  private record Start(Registry.Aggregate aggregate, List<SqlType> types)
      implements Supplier<Accumulator> {
    @Override
    public Accumulator get() {
      return aggregate.start().apply(types);
    }
  }

  private record TableBody(Registry.Table table, List<SqlType> types)
      implements TableFunction.Body {
    @Override
    public Iterator<@Nullable Object[]> rows(@Nullable Object[] values, Environment environment) {
      Arguments arguments = new Arguments(values.clone(), types, environment);
      Iterator<?> rows =
          table.strict() && arguments.anyNull()
              ? Collections.emptyIterator()
              : table.rows().apply(arguments);
      return new Iterator<@Nullable Object[]>() {
        @Override
        public boolean hasNext() {
          return rows.hasNext();
        }

        @Override
        public @Nullable Object[] next() {
          return table.names().size() == 1 ? new Object[] {rows.next()} : (Object[]) rows.next();
        }
      };
    }
  }

  private record RowBody(List<String> names, List<SqlType> types, List<RowValue.TypeIds> ids)
      implements ScalarFunction.Body {
    @Override
    public Object apply(@Nullable Object[] arguments, Environment environment) {
      return new RowValue(names, types, ids, arguments);
    }
  }

  private record QuantifiedBody(ScalarFunction operator, boolean all)
      implements ScalarFunction.Body {
    @Override
    public @Nullable Object apply(@Nullable Object[] arguments, Environment environment) {
      if (!(arguments[1] instanceof List<?> array)) {
        return null;
      }
      boolean unknown = false;
      for (Object element : SqlArrays.flatten(array)) {
        Object answer =
            arguments[0] == null || element == null
                ? null
                : operator.body().apply(new Object[] {arguments[0], element}, environment);
        if (answer != null && (Boolean) answer != all) {
          return answer;
        }
        unknown |= answer == null;
      }
      return unknown ? null : all;
    }
  }

  private static final Registry REGISTRY = Library.build();

  /**
   * PostgreSQL also has these for a type that is missing here, which makes a call with only untyped
   * arguments ambiguous.
   */
  private static final Set<String> RIVALLED = Set.of("trunc/1", "age/1", "?|/2");

  private Functions() {}

  /** Null if no function has this name. */
  public static @Nullable Kind kind(String name) {
    return REGISTRY.named(name).values().stream().findFirst().map(Registry::kind).orElse(null);
  }

  static Set<Signature> signatures(String name) {
    return REGISTRY.named(name).keySet();
  }

  public static boolean takesNoArguments(String name) {
    return signatures(name).stream().anyMatch(each -> each.takes(0));
  }

  /** The names of all functions and operators. */
  public static Set<String> names() {
    return REGISTRY.names();
  }

  public static ScalarFunction scalar(String name, List<SqlType> arguments) {
    Match match = resolve(name, Kind.SCALAR, arguments, false);
    return ((Registry.Scalar) match.overload()).bind(name, match.types());
  }

  /** A prefix operator if there is one operand, else an infix one. */
  public static ScalarFunction operator(String symbol, List<SqlType> operands) {
    Match match = resolve(symbol, Kind.SCALAR, operands, true);
    return ((Registry.Scalar) match.overload()).bind(symbol, match.types());
  }

  public static AggregateFunction aggregate(String name, List<SqlType> arguments) {
    return aggregate(name, Kind.AGGREGATE, arguments);
  }

  /**
   * The result's parameters are the sorted value, then the direct arguments. Rows must come sorted.
   */
  public static AggregateFunction orderedSet(String name, SqlType sorted, List<SqlType> direct) {
    return aggregate(
        name, Kind.ORDERED_SET, Stream.concat(Stream.of(sorted), direct.stream()).toList());
  }

  private static AggregateFunction aggregate(String name, Kind kind, List<SqlType> arguments) {
    Match match = resolve(name, kind, arguments, false);
    Registry.Aggregate aggregate = (Registry.Aggregate) match.overload();
    List<SqlType> parameters = match.types().parameters();
    return new AggregateFunction(
        name,
        parameters,
        match.types().result(),
        aggregate.intrinsic(),
        new Start(aggregate, parameters));
  }

  public static TableFunction table(String name, List<SqlType> arguments) {
    Match match = resolve(name, Kind.TABLE, arguments, false);
    Registry.Table table = (Registry.Table) match.overload();
    List<SqlType> columns =
        Stream.concat(Stream.of(match.types().result()), table.laterColumns().stream()).toList();
    return new TableFunction(
        name,
        match.types().parameters(),
        table.names(),
        columns,
        new TableBody(table, match.types().parameters()));
  }

  /** Finds again any scalar function that this package gave out, from its name and types. */
  public static ScalarFunction exact(String name, List<SqlType> parameters, SqlType result) {
    if (name.equals("cast") || name.equals("assignment_cast")) {
      return requireNonNull(
          Casts.find(
              parameters.getFirst(),
              result,
              name.equals("cast") ? Casts.Context.EXPLICIT : Casts.Context.ASSIGNMENT));
    }
    if (name.equals(ComparisonCast.NAME)) {
      return requireNonNull(ComparisonCast.find(parameters.getFirst(), result));
    }
    if (name.equals(DomainCast.NAME)) {
      return DomainCast.to(result);
    }
    if (name.equals(VisibleRow.REQUIRE.name())) {
      return VisibleRow.REQUIRE;
    }
    if (name.equals(PartitionMoves.REQUIRE.name())) {
      return PartitionMoves.REQUIRE;
    }
    if (name.equals(Requirement.FUNCTION.name())) {
      return Requirement.FUNCTION;
    }
    if (name.equals(RowTests.IS_NULL.name())) {
      return RowTests.IS_NULL;
    }
    if (name.equals(RowTests.IS_NOT_NULL.name())) {
      return RowTests.IS_NOT_NULL;
    }
    if (name.equals("field")) {
      return field(result);
    }
    if (name.equals("row") || name.startsWith("row ")) {
      return rowNamed(name, parameters, result);
    }
    if (name.endsWith(" any") || name.endsWith(" all")) {
      return quantified(
          operator(
              name.substring(0, name.indexOf(' ')),
              List.of(parameters.getFirst(), parameters.getLast().element())),
          name.endsWith(" all"));
    }
    return name.equals("nextval") && parameters.size() > 1 ? nextValue() : scalar(name, parameters);
  }

  /**
   * The constructor of a record: {@code row}, followed by the fields' names unless they are the
   * default ones. A field that holds a table's rows also has the table's id there, because a plan's
   * hash and engine B's text leave it out of types.
   */
  public static ScalarFunction row(List<String> names, List<SqlType> types) {
    return row(names, types, SqlType.of(TypeKind.RECORD));
  }

  /** As {@link #row(List, List)}, for a row of a table or a view. */
  public static ScalarFunction row(List<String> names, List<SqlType> types, SqlType result) {
    String name =
        names.equals(RowValue.defaultNames(types.size()))
                && types.stream().noneMatch(type -> type.named() instanceof NamedType.Row)
            ? "row"
            : IntStream.range(0, names.size())
                .mapToObj(i ->
                    URLEncoder.encode(names.get(i), UTF_8)
                        + (types.get(i).named() instanceof NamedType.Row row
                            ? ":" + row.entryId()
                            : ""))
                .collect(Collectors.joining(" ", "row ", ""));
    List<SqlType> plain = types.stream().map(SqlType::plain).toList();
    return new ScalarFunction(
        name,
        types,
        result,
        Volatility.IMMUTABLE,
        false,
        Intrinsic.NONE,
        new RowBody(
            names,
            plain,
            plain.equals(types) ? List.of() : types.stream().map(RowValue.TypeIds::of).toList()));
  }

  private static ScalarFunction rowNamed(String name, List<SqlType> parameters, SqlType result) {
    if (name.equals("row")) {
      return row(RowValue.defaultNames(parameters.size()), parameters, result);
    }
    List<String> names = new ArrayList<>();
    List<SqlType> types = new ArrayList<>(parameters);
    String[] fields = name.split(" ", -1);
    for (int i = 0; i < types.size(); i++) {
      String[] parts = fields[i + 1].split(":", -1);
      names.add(URLDecoder.decode(parts[0], UTF_8));
      if (parts.length > 1 && types.get(i).named() == null) {
        types.set(i, types.get(i).as(new NamedType.Row(Long.parseLong(parts[1]), "")));
      }
    }
    return row(names, types, result);
  }

  /**
   * Takes one field, of this type, from a record. Its arguments are the record and the field's
   * index from zero.
   */
  public static ScalarFunction field(SqlType result) {
    return new ScalarFunction(
        "field",
        List.of(SqlType.of(TypeKind.RECORD), SqlType.INT4),
        result,
        Volatility.IMMUTABLE,
        true,
        Intrinsic.NONE,
        Functions::fieldValue);
  }

  public static boolean isRow(ScalarFunction function) {
    return function.body() instanceof RowBody;
  }

  private static @Nullable Object fieldValue(
      @Nullable Object[] arguments, Environment environment) {
    return ((List<?>) requireNonNull(arguments[0]))
        .get(((Long) requireNonNull(arguments[1])).intValue());
  }

  /** {@code value operator ANY (array)}, or ALL, named as in {@code ~~ any}. */
  public static ScalarFunction quantified(ScalarFunction operator, boolean all) {
    if (!operator.result().equals(SqlType.BOOL)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires operator to yield boolean");
    }
    List<SqlType> parameters =
        List.of(operator.parameters().getFirst(), operator.parameters().getLast().asArray());
    return new ScalarFunction(
        operator.name() + (all ? " all" : " any"),
        parameters,
        SqlType.BOOL,
        operator.volatility(),
        false,
        Intrinsic.NONE,
        new QuantifiedBody(operator, all));
  }

  /**
   * The nextval of a bound sequence. Its arguments are the id, origin, increment, minimum, maximum
   * and name.
   */
  public static ScalarFunction nextValue() {
    return Sequences.NEXT_VALUE;
  }

  /** The parameters of a function that takes named arguments; empty for the others. */
  public static List<NamedParameter> namedParameters(String name) {
    return switch (name) {
      case "make_interval" ->
          named("0", "years", "months", "weeks", "days", "hours", "mins", "secs");
      case "make_date" -> named(null, "year", "month", "day");
      case "make_time" -> named(null, "hour", "min", "sec");
      case "make_timestamp", "make_timestamptz" ->
          named(null, "year", "month", "mday", "hour", "min", "sec");
      case "jsonb_path_exists",
          "jsonb_path_match",
          "jsonb_path_query",
          "jsonb_path_query_array",
          "jsonb_path_query_first" ->
          Stream.of(named(null, "target", "path"), named("{}", "vars"), named("false", "silent"))
              .flatMap(List::stream)
              .toList();
      case "jsonb_set" ->
          Stream.concat(
                  named(null, "jsonb_in", "path", "replacement").stream(),
                  named("true", "create_if_missing").stream())
              .toList();
      default -> List.of();
    };
  }

  private static List<NamedParameter> named(@Nullable String defaultText, String... names) {
    return Stream.of(names).map(name -> new NamedParameter(name, defaultText)).toList();
  }

  private static Match resolve(String name, Kind kind, List<SqlType> arguments, boolean operator) {
    Map<Signature, Registry.Overload> overloads = REGISTRY.named(name);
    if (overloads.isEmpty() && Library.existsInPostgres(name)) {
      throw SqlException.unsupported((operator ? "operator " : "function ") + name);
    }
    List<Signature> best =
        kind(name) == kind ? Overloads.choose(overloads.keySet(), arguments, operator) : List.of();
    // PostgreSQL takes an untyped document before @@ for a text to search.
    boolean textSearch = name.equals("@@") && arguments.getFirst().equals(SqlType.UNKNOWN);
    if (textSearch || (best.isEmpty() && Library.lacksOverload(name, arguments))) {
      throw SqlException.unsupported(
          arguments.stream()
              .map(CommonTypes::name)
              .collect(
                  Collectors.joining(
                      ", ", (operator ? "operator " : "function ") + name + "(", ")")));
    }
    boolean rivalled =
        RIVALLED.contains(name + "/" + arguments.size())
            && arguments.stream().allMatch(SqlType.UNKNOWN::equals);
    if (best.size() != 1 || rivalled) {
      throw operator
          ? unresolvedOperator(name, arguments, !best.isEmpty())
          : unresolvedFunction(name, arguments, !best.isEmpty());
    }
    return new Match(
        requireNonNull(overloads.get(best.getFirst())), best.getFirst().instantiate(arguments));
  }

  /** PostgreSQL's error for a function or an operator that does not take these types. */
  public static SqlException missing(String name, List<SqlType> arguments) {
    return Character.isLetter(name.charAt(0))
        ? unresolvedFunction(name, arguments, false)
        : unresolvedOperator(name, arguments, false);
  }

  static SqlException unresolvedOperator(String symbol, List<SqlType> operands, boolean ambiguous) {
    String call =
        (operands.size() > 1 ? CommonTypes.name(operands.getFirst()) + " " : "")
            + symbol
            + " "
            + CommonTypes.name(operands.getLast());
    return unresolved(
        "operator " + (ambiguous ? "is not unique: " : "does not exist: ") + call,
        "operator",
        ambiguous);
  }

  static SqlException unresolvedFunction(String name, List<SqlType> arguments, boolean ambiguous) {
    String call =
        arguments.stream()
            .map(CommonTypes::name)
            .collect(Collectors.joining(", ", name + "(", ")"));
    return unresolved(
        "function " + call + (ambiguous ? " is not unique" : " does not exist"),
        "function",
        ambiguous);
  }

  private static SqlException unresolved(String message, String noun, boolean ambiguous) {
    String hint =
        ambiguous
            ? "Could not choose a best candidate " + noun + "."
            : "No " + noun + " matches the given name and argument types.";
    return new SqlException(
            ambiguous ? SqlState.AMBIGUOUS_FUNCTION : SqlState.UNDEFINED_FUNCTION, message)
        .with('H', hint + " You might need to add explicit type casts.");
  }
}
