package turntable.proxy.ddl.table;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.proxy.ddl.edit.Editor;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.RoutineTypes;
import turntable.sql.bind.RowExpression;
import turntable.sql.parse.Parser;
import turntable.sql.schema.Access;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Partition;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Routine;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.NamedSchemas;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.TypeName;
import turntable.sql.type.PseudoType;

/**
 * Storage cannot call a stored function, so an index holds a copy of its body. That must be one
 * expression in SQL.
 */
public record InlinedCalls(Editor editor, Item table) {
  /** Deeper calls are taken for a recursion. */
  private static final int MAX_DEPTH = 4;

  /**
   * Each use of a parameter copies its argument, so nested calls grow exponentially. This many
   * parts take a few megabytes.
   */
  private static final int MAX_PARTS = 500_000;

  Expression in(Expression resolved) {
    return in(asCalls(resolved), 0, new AtomicInteger());
  }

  static Expression asCalls(Expression stored) {
    return Nodes.map(stored, Expression.Inlined.class, Expression.Inlined::call);
  }

  private Expression in(Expression resolved, int depth, AtomicInteger parts) {
    return Nodes.map(
        resolved,
        Expression.FunctionCall.class,
        call ->
            call.name().id() == 0
                ? call
                : counted(new Expression.Inlined(call, body(call, depth, parts), 0), parts));
  }

  private static Expression counted(Expression copy, AtomicInteger parts) {
    Nodes.bottomUp(
        copy,
        (_, _) -> {
          if (parts.incrementAndGet() > MAX_PARTS) {
            throw new SqlException(
                SqlState.STATEMENT_TOO_COMPLEX,
                "index expression is too large with the bodies of its functions");
          }
        });
    return copy;
  }

  private Expression body(Expression.FunctionCall call, int depth, AtomicInteger parts) {
    Item function = editor.get(call.name().id());
    Rights owner = new Rights(editor.entries(), table.access().owner());
    if (!owner.allows(function, Access.Privilege.EXECUTE)
        && new Constraints(editor).anyRow(table, "true")) {
      owner.require(function, Access.Privilege.EXECUTE);
    }
    editor.relyOn(function);
    Routine routine = function.routine();
    if (depth > MAX_DEPTH
        || routine.types().anyMatch(type -> PseudoType.of(type) != null)
        || !routine.settings().isEmpty()
        || routine.parameters().stream().anyMatch(each -> each.mode() != Routine.Mode.IN)
        || call.arguments().size() != routine.parameters().size()
        || call.arguments().stream().anyMatch(Expression.NamedArgument.class::isInstance)) {
      throw refusal();
    }
    Namespace names = editor.workspace().names();
    Relation inputs = RoutineTypes.inputsAsRow(function.name(), routine, names);
    Expression value =
        new Expression.Cast(
            valueOf(routine, inputs),
            TypeName.of(RoutineTypes.resolve(routine.result(), names)),
            0);
    if (routine.traits().strict() && !call.arguments().isEmpty()) {
      Expression given =
          Partition.all(
              inputs.definition().columns().stream()
                  .map(input ->
                      new Expression.Is(
                          Expression.ColumnId.own(input.id()), Expression.Tested.NULL, true, 0)));
      value = new Expression.CaseWhen(null, List.of(new Expression.Branch(given, value)), null, 0);
    }
    value = in(value, depth + 1, parts);
    if (!RowExpression.isFixed(RowExpression.of(value, false, inputs, names).value())) {
      throw refusal();
    }
    return Nodes.map(
        value,
        Expression.ColumnId.class,
        input ->
            new Expression.Cast(
                call.arguments().get(input.column() - 1),
                TypeName.of(inputs.definition().columns().get(input.column() - 1).type()),
                0));
  }

  /** Over the function's inputs. */
  private Expression valueOf(Routine routine, Relation inputs) {
    Query query = routine.parsed() == null ? null : routine.parsed().view().query().query();
    if (query == null && routine.language() == Routine.Language.SQL) {
      var statements = Parser.parse(routine.body());
      if (statements.size() == 1 && statements.getFirst().tree() instanceof Query written) {
        NamedSchemas.in(written).forEach(editor.rights()::requireUsable);
        query = editor.resolver().body(written, inputs).query();
      }
    }
    Expression value = query == null ? null : query.onlyExpression();
    if (value != null) {
      return value;
    }
    throw refusal();
  }

  private static SqlException refusal() {
    return SqlException.unsupported(
        "a stored function in an index, unless it is one immutable expression in SQL and gets each argument by its place,");
  }
}
