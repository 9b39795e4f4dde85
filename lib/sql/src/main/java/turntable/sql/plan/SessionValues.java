package turntable.sql.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.function.EventFunctions;
import turntable.sql.function.Functions;
import turntable.sql.function.PutOffError;
import turntable.sql.function.ScalarFunction;
import turntable.sql.schema.Relation;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * The calls in a statement, such as {@code current_user}, whose values only a proxy knows and which
 * are the same for every row. They become its last parameters, so that either engine can run it.
 *
 * @param calls empty unless that rids the statement of every call that needs the session
 * @param guarded those that must fail only if a row needs them. Each has a parameter for its error,
 *     and these come before the values.
 */
public record SessionValues(BoundStatement statement, List<Expr> calls, List<Expr> guarded) {
  private static final Set<String> STEADY =
      Set.of(
          EventFunctions.ROWS,
          "current_query",
          "version",
          "current_database",
          "current_catalog",
          "current_schema",
          "current_user",
          "current_role",
          "user",
          "session_user",
          "current_setting",
          "pg_backend_pid",
          "inet_client_addr",
          "inet_client_port",
          "inet_server_addr",
          "inet_server_port",
          "pg_trigger_depth",
          "currval",
          "lastval",
          "pg_get_serial_sequence");

  public static final Set<TypeKind> NAMES =
      Set.of(
          TypeKind.REGCLASS,
          TypeKind.REGTYPE,
          TypeKind.REGNAMESPACE,
          TypeKind.REGPROC,
          TypeKind.REGPROCEDURE);

  public SessionValues(BoundStatement statement, List<Expr> calls) {
    this(statement, calls, GuardedCalls.among(calls, statement.program()));
  }

  public static SessionValues of(BoundStatement statement) {
    List<Expr> calls = sessionCalls(statement);
    // A read that names objects stays in the proxy, which alone can show their names.
    boolean writes = statement.program() instanceof Program.Write;
    return new SessionValues(
        statement,
        statement.program().fires() == null
                && calls.stream().allMatch(call -> isSteady(call) || (writes && convertsName(call)))
            ? calls
            : List.of());
  }

  public static boolean needsSession(BoundStatement statement) {
    return !sessionCalls(statement).isEmpty();
  }

  /** The statement with the calls as its parameters from {@code first} on. */
  public BoundStatement asParameters(int first) {
    if (calls.isEmpty()) {
      return statement;
    }
    Program<Plan> program =
        statement.program().map(query -> replace(query, call -> asParameter(call, first)));
    List<SqlType> parameters =
        new ArrayList<>(statement.parameters().stream().limit(first).toList());
    guarded.forEach(_ -> parameters.add(SqlType.TEXT));
    calls.forEach(call -> parameters.add(call.type()));
    return statement.with(program, List.copyOf(parameters));
  }

  public int parameterCount() {
    return guarded.size() + calls.size();
  }

  private Expr asParameter(Expr call, int first) {
    Expr value = new Expr.Parameter(first + guarded.size() + calls.indexOf(call), call.type());
    return guarded.contains(call)
        ? new Expr.Call(
            Functions.scalar(PutOffError.FUNCTION, List.of(call.type(), SqlType.TEXT)),
            List.of(value, new Expr.Parameter(first + guarded.indexOf(call), SqlType.TEXT)))
        : value;
  }

  /** The values of those parameters. {@code run} gives the one row of a plan. */
  public List<@Nullable Object> compute(Function<Plan, @Nullable Object[]> run) {
    if (guarded.isEmpty()) {
      return Arrays.asList(run.apply(row(calls)));
    }
    @Nullable Object[] values = new Object[parameterCount()];
    for (int i = 0; i < calls.size(); i++) {
      Expr call = calls.get(i);
      try {
        values[guarded.size() + i] = run.apply(row(List.of(call)))[0];
      } catch (SqlException error) {
        String putOff = PutOffError.textOf(error);
        if (putOff == null || !guarded.contains(call)) {
          throw error;
        }
        values[guarded.indexOf(call)] = putOff;
      }
    }
    return Arrays.asList(values);
  }

  /** The sequences that the statement draws from. */
  public List<Relation> drawnFrom() {
    return statement.dependencies().stream()
        .filter(relation ->
            statement.program().queries().stream()
                .anyMatch(query -> Plans.anyExpression(query, node -> draws(node, relation))))
        .toList();
  }

  private static boolean draws(Expr node, Relation sequence) {
    return node instanceof Expr.Call(var function, var arguments)
        && function.equals(Functions.nextValue())
        && arguments.getFirst().equals(new Expr.Constant(sequence.id(), SqlType.INT8));
  }

  /** One row with the calls' values, computed from the statement's own parameters. */
  private static Plan row(List<Expr> calls) {
    return new Plan.Values(
        List.of(calls),
        IntStream.range(0, calls.size())
            .mapToObj(i -> new Column(i + 1, "value", calls.get(i).type()))
            .toList());
  }

  private static List<Expr> sessionCalls(BoundStatement statement) {
    if (statement.volatility().compareTo(ScalarFunction.Volatility.SESSION) < 0) {
      return List.of();
    }
    Set<Expr> calls = new LinkedHashSet<>();
    statement
        .program()
        .map(query ->
            replace(
                query,
                call -> {
                  calls.add(call);
                  return call;
                }));
    return List.copyOf(calls);
  }

  /** Changes each session call that is not inside another. */
  private static Plan replace(Plan plan, UnaryOperator<Expr> change) {
    return Plans.mapExpressions(
        Plans.mapChildren(plan, child -> replace(child, change)), expr -> replace(expr, change));
  }

  private static Expr replace(Expr expr, UnaryOperator<Expr> change) {
    return isSessionCall(expr)
        ? change.apply(expr)
        : Exprs.mapSubquery(
            Exprs.mapChildren(expr, child -> replace(child, change)),
            query -> replace(query, change));
  }

  public static boolean isSessionCall(Expr expr) {
    return expr instanceof Expr.Call call
        && (call.function().body() instanceof ScalarFunction.ProxyBody
            || call.function().volatility() == ScalarFunction.Volatility.SESSION
            || convertsName(call));
  }

  /** Whether it casts a literal of regclass or its kin to a text or a number. */
  private static boolean convertsName(Expr expr) {
    return expr instanceof Expr.Call(var cast, var operands)
        && cast.name().endsWith("cast")
        && !NAMES.contains(cast.result().kind())
        && operands.getFirst() instanceof Expr.Call(var read, var literal)
        && NAMES.contains(read.result().kind())
        && read.parameters().equals(List.of(SqlType.UNKNOWN))
        && literal.getFirst() instanceof Expr.Constant;
  }

  private static boolean isSteady(Expr expr) {
    Expr.Call call = (Expr.Call) expr;
    return STEADY.contains(call.function().name())
        && call.arguments().stream()
            .noneMatch(argument -> Exprs.any(argument, SessionValues::varies));
  }

  private static boolean varies(Expr expr) {
    return expr instanceof Expr.Reference
        || Exprs.subquery(expr) != null
        || (expr instanceof Expr.Call call
            && call.function().volatility() != ScalarFunction.Volatility.IMMUTABLE
            && !STEADY.contains(call.function().name())
            && call.type().kind() != TypeKind.REGCLASS);
  }
}
