package turntable.sql.bind;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Expr;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Spelling;
import turntable.sql.type.SqlType;

/** Finds the types that the literals of one text take from their places, as it is bound. */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
final class Literals {

  /** One statement may take several bindings. */
  private static final ScopedValue<Literals> CURRENT = ScopedValue.newInstance();

  /** Views, defaults and checks are bound along with the text, and have literals too. */
  private final Set<Object> own = Collections.newSetFromMap(new IdentityHashMap<>());

  private final IdentityHashMap<Expr, Expression.Literal> values = new IdentityHashMap<>();
  private final IdentityHashMap<Expression.Literal, List<SqlType>> types = new IdentityHashMap<>();

  private Literals() {}

  /** Those of the tree that {@code binding} converts, each with its types in order of use. */
  static IdentityHashMap<Expression.Literal, List<SqlType>> of(Object tree, Runnable binding) {
    Literals literals = new Literals();
    literals.own.addAll(Spelling.parts(tree));
    ScopedValue.where(CURRENT, literals).run(binding);
    return literals.types;
  }

  private static @Nullable Literals current() {
    return CURRENT.isBound() ? CURRENT.get() : null;
  }

  static void noteValue(Expression.Literal literal, Expr value) {
    if (current() instanceof Literals found && found.own.contains(literal)) {
      found.values.put(value, literal);
    }
  }

  /** The literal of the text that gave this value, if one did. */
  static Expression.@Nullable Literal sourceOf(Expr value) {
    return current() instanceof Literals found ? found.values.get(value) : null;
  }

  /** The value need not be a literal. */
  static void noteConversion(Expr value, SqlType type) {
    if (current() instanceof Literals found
        && found.values.get(value) instanceof Expression.Literal literal
        && !value.type().equals(type)) {
      List<SqlType> known = found.types.computeIfAbsent(literal, _ -> new ArrayList<>());
      if (!known.contains(type.unmodified())) {
        known.add(type.unmodified());
      }
    }
  }
}
