package turntable.sql.bind;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.plan.Expr;
import turntable.sql.schema.Namespace;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;

/**
 * NULLs that a definition casts to a row type, as dumps do. A stored tree cannot name such a type,
 * so it goes without the cast if the NULL's place gives it the same type.
 */
final class RowNulls {
  private static final ScopedValue<RowNulls> CURRENT = ScopedValue.newInstance();

  private final Namespace namespace;

  /** A cast may choose among stored functions. See {@link RowLiterals}. */
  private final Set<Object> kept = Collections.newSetFromMap(new IdentityHashMap<>());

  private final IdentityHashMap<Expression.Literal, SqlType> bared = new IdentityHashMap<>();
  private final Set<Object> converted = Collections.newSetFromMap(new IdentityHashMap<>());
  private boolean strayed;

  RowNulls(Object written, Resolution found, Namespace namespace) {
    this.namespace = namespace;
    Nodes.all(Expression.FunctionCall.class, written)
        .filter(call ->
            found.apply(call.name(), call.name()) instanceof QualifiedName name && name.id() != 0)
        .flatMap(call -> call.arguments().stream())
        .map(Expression.NamedArgument::valueOf)
        .forEach(kept::add);
  }

  /** For {@link Nodes#map}. */
  Object bare(Object node, Object copy) {
    if (node instanceof Query.Item(Expression.Cast cast, var alias)
        && alias == null
        && ((Query.Item) copy).value() instanceof Expression.Literal literal) {
      // The cast gave the column its name.
      return new Query.Item(literal, cast.type().name().name());
    }
    if (!kept.contains(node)
        && copy instanceof Expression.Cast(Expression.Literal literal, var name, _)
        && literal.kind() == Expression.LiteralKind.NULL
        && !JsonPaths.isType(name)) {
      SqlType type = TypeNames.resolve(name, namespace);
      if (type.named() instanceof NamedType.Row) {
        bared.put(literal, type);
        return literal;
      }
    }
    return copy;
  }

  boolean isEmpty() {
    return bared.isEmpty();
  }

  /** Binds the bare tree. Null unless that gives each NULL the type of its cast. */
  <T> @Nullable T ifTypesStay(Supplier<T> binding) {
    try {
      T bound = ScopedValue.where(CURRENT, this).call(binding::get);
      return !strayed && converted.containsAll(bared.keySet()) ? bound : null;
    } catch (SqlException _) {
      return null;
    }
  }

  static void noteConversion(Expr value, SqlType rowType) {
    if (CURRENT.isBound()) {
      CURRENT.get().note(Literals.sourceOf(value), rowType);
    }
  }

  private void note(Expression.@Nullable Literal literal, SqlType rowType) {
    if (literal != null && bared.containsKey(literal)) {
      converted.add(literal);
      strayed |= !rowType.equals(bared.get(literal));
    }
  }
}
