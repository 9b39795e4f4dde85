package turntable.sql.bind;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Expr;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Spelling;
import turntable.sql.type.SqlType;

/** Finds the types that the literals of one text take from their places, as it is bound. */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
final class Literals {
  /** {@code type} is the first that it is converted to. */
  record Typed(Expression.Literal literal, SqlType type) {
    boolean isString() {
      return literal.kind() == Expression.LiteralKind.STRING;
    }

    String text() {
      return literal.text();
    }
  }

  /** One statement may take several bindings. */
  private static final ScopedValue<Literals> CURRENT = ScopedValue.newInstance();

  /** Views, defaults and checks are bound along with the text, and have literals too. */
  private final Set<Object> own = Collections.newSetFromMap(new IdentityHashMap<>());

  private final IdentityHashMap<Expr, Expression.Literal> values = new IdentityHashMap<>();
  private final Map<Integer, Typed> byPosition = new TreeMap<>();

  private Literals() {}

  /** By position, those of the tree that {@code binding} converts. */
  static Map<Integer, Typed> of(Object tree, Runnable binding) {
    Literals literals = new Literals();
    literals.own.addAll(Spelling.parts(tree));
    ScopedValue.where(CURRENT, literals).run(binding);
    return literals.byPosition;
  }

  private static @Nullable Literals current() {
    return CURRENT.isBound() ? CURRENT.get() : null;
  }

  static void noteValue(Expression.Literal literal, Expr value) {
    if (current() instanceof Literals found && found.own.contains(literal)) {
      found.values.put(value, literal);
    }
  }

  /** The value need not be a literal. */
  static void noteConversion(Expr value, SqlType type) {
    if (current() instanceof Literals found
        && found.values.get(value) instanceof Expression.Literal literal
        && !value.type().equals(type)) {
      found.byPosition.putIfAbsent(literal.position(), new Typed(literal, type));
    }
  }
}
