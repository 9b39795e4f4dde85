package turntable.proxy.command;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.proxy.execution.Answer;
import turntable.proxy.execution.Call;
import turntable.proxy.execution.CallerSnapshot;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.planning.Planned;
import turntable.proxy.routine.RoutineRunner;
import turntable.proxy.session.StatementContext;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.proxy.transaction.TransactionState;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.SqlException;
import turntable.sql.parse.RoutineForms;
import turntable.sql.plan.Expr;
import turntable.sql.plan.RoutineCall;
import turntable.sql.syntax.Statement;
import turntable.sql.type.RowShape;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;

/** DO, and CALL of a stored procedure. */
record RoutineCommands(CommandContext context) {
  /** The others are Turntable's own. */
  static boolean isStored(Statement.CallProcedure call) {
    return !"turntable".equals(call.name().schema());
  }

  Answer run(Statement.Do block, PlaceInTransaction place) {
    RoutineRunner routines = context.routines();
    if (!routines.isInside()) {
      // Its expressions are bound, and their rights checked, without read points of their own.
      TransactionState transaction = context.session().transaction();
      transaction.work();
      transaction.view().pinNow();
      transaction.view().confirmedEntries();
    }
    return routines.asStatement(
        place,
        mayCommit -> {
          routines.runBlock(block.body(), mayCommit);
          return Answer.done("DO");
        });
  }

  Planned plan(Statement.CallProcedure call, List<SqlType> declared) {
    try {
      return context
          .planning()
          .plan(Planned.Recipe.of(RoutineForms.procedureCall(call.text()), declared));
    } catch (SqlException error) {
      throw error.without('P');
    }
  }

  @Nullable List<Field> fields(Statement.CallProcedure call, List<SqlType> types) {
    return fieldsOf(RoutineRunner.procedureIn(requireNonNull(plan(call, types).plan())));
  }

  private static @Nullable List<Field> fieldsOf(Expr.Call procedure) {
    RowShape outputs = ((RoutineCall) procedure.function().body()).fields();
    return outputs == null
        ? null
        : IntStream.range(0, outputs.size())
            .mapToObj(i -> Field.of(outputs.names().get(i), outputs.types().get(i)))
            .toList();
  }

  Answer run(Statement.CallProcedure written, List<SqlType> types, Call call) {
    Planned statement = plan(written, types);
    CachedPlan plan = context.executor().authorize(statement, PlaceInTransaction.FOLLOWED).plan();
    Expr.Call procedure = RoutineRunner.procedureIn(plan);
    @Nullable Object[] arguments =
        CallerSnapshot.around(
            List.of(plan.bound()),
            context.session().host(),
            null,
            environment ->
                RoutineRunner.argumentsOf(
                    procedure, statement.arguments(call.parameters()), environment));
    RowValue outputs =
        context
            .routines()
            .asStatement(
                call.place(),
                mayCommit -> context.routines().callProcedure(procedure, arguments, mayCommit));
    List<Field> fields = fieldsOf(procedure);
    return fields == null
        ? Answer.done("CALL")
        : Answer.of(
            fields,
            Collections.singletonList(
                outputs == null ? new Object[fields.size()] : outputs.toArray()),
            call,
            new StatementContext(context.session()),
            "CALL");
  }
}
