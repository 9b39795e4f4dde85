package turntable.proxy.command;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.retry.Effect;
import turntable.proxy.execution.Answer;
import turntable.proxy.execution.Call;
import turntable.proxy.session.Session;
import turntable.proxy.session.StatementContext;
import turntable.proxy.spi.Procedure;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** One CALL of a registered procedure. */
final class ProcedureCall {
  private final Session session;
  private final Procedure procedure;
  private final List<Expression> arguments;

  ProcedureCall(Session session, Statement.CallProcedure call) {
    Procedure found =
        "turntable".equals(call.name().schema())
            ? session.services().procedures().get(call.name().name())
            : null;
    if (found == null || found.parameters().size() != call.arguments().size()) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          "procedure "
              + call.name()
              + " with "
              + call.arguments().size()
              + " arguments does not exist");
    }
    this.session = session;
    this.procedure = found;
    this.arguments = call.arguments();
  }

  @Nullable List<Field> fields() {
    List<String> names = procedure.columnNames();
    return names.isEmpty()
        ? null
        : IntStream.range(0, names.size())
            .mapToObj(i -> Field.of(names.get(i), procedure.columnTypes().get(i)))
            .toList();
  }

  /** The declared types, with those left open taken from the arguments that are bare parameters. */
  List<SqlType> parameters(List<SqlType> declared) {
    List<SqlType> types = new ArrayList<>(declared);
    for (int i = 0; i < arguments.size(); i++) {
      if (arguments.get(i) instanceof Expression.Placeholder parameter) {
        while (types.size() < parameter.number()) {
          types.add(SqlType.UNKNOWN);
        }
        if (types.get(parameter.number() - 1).equals(SqlType.UNKNOWN)) {
          types.set(parameter.number() - 1, procedure.parameters().get(i));
        }
      }
    }
    return types;
  }

  Answer run(List<SqlType> types, Call call) {
    StatementContext context = new StatementContext(session);
    session
        .roles()
        .rights(context.session().entries())
        .requireAdministrator("call turntable." + procedure.name());
    session.transaction().requireUntouched("CALL turntable." + procedure.name(), call.place());
    session.transaction().modes().requireWritable("CALL");
    List<@Nullable Object> values = new ArrayList<>();
    for (int i = 0; i < arguments.size(); i++) {
      SqlType type = procedure.parameters().get(i);
      if (arguments.get(i) instanceof Expression.Placeholder parameter) {
        Object value = call.parameters().get(parameter.number() - 1);
        values.add(
            value == null
                ? null
                : Types.codec(type)
                    .fromText(
                        Types.codec(types.get(parameter.number() - 1)).toText(value, context),
                        context));
      } else {
        values.add(context.evaluate(arguments.get(i), procedure.name(), type));
      }
    }
    List<@Nullable Object[]> rows = procedure.body().call(values, context.session());
    Effect.notePossible();
    List<Field> fields = fields();
    return fields == null ? Answer.done("CALL") : Answer.of(fields, rows, call, context, "CALL");
  }
}
