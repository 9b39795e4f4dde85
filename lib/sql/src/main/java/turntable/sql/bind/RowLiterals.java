package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import turntable.sql.SqlException;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Routine;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Nodes;
import turntable.sql.type.NamedType;
import turntable.sql.type.PseudoType;

/**
 * Literals that a definition casts to a row type, as arguments of a stored function. A stored tree
 * cannot name such a type, and need not: it has the function's id, and so the parameter's type.
 */
final class RowLiterals {
  private final Namespace namespace;
  private final Set<Object> types = Collections.newSetFromMap(new IdentityHashMap<>());

  RowLiterals(Object written, Namespace namespace) {
    this.namespace = namespace;
    Nodes.all(Expression.FunctionCall.class, written)
        .flatMap(call -> call.arguments().stream())
        .map(Expression.NamedArgument::valueOf)
        .filter(this::isOne)
        .forEach(cast -> types.add(((Expression.Cast) cast).type()));
  }

  static SqlException refusal() {
    return SqlException.unsupported(
        "naming a composite or row type in a view, a default or a check");
  }

  boolean isTypeOfOne(Object node) {
    return types.contains(node);
  }

  /** Takes those casts out of a call that has been resolved. */
  Object bare(Object resolved) {
    if (!(resolved instanceof Expression.FunctionCall call)
        || call.arguments().stream()
            .map(Expression.NamedArgument::valueOf)
            .noneMatch(this::isOne)) {
      return resolved;
    }
    if (call.name().id() == 0
        || Routine.of(requireNonNull(namespace.find(call.name().id()))).signature().stream()
            .anyMatch(type -> PseudoType.of(type) != null || type == RoutineTypes.RECORD)) {
      throw refusal();
    }
    return Nodes.map(call, (_, copy) -> isOne(copy) ? ((Expression.Cast) copy).operand() : copy);
  }

  private boolean isOne(Object node) {
    return node instanceof Expression.Cast(Expression.Literal _, var type, _)
        && !JsonPaths.isType(type)
        && TypeNames.resolve(type, namespace).named() instanceof NamedType.Row;
  }
}
