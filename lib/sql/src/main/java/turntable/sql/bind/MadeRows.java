package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Expr;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.ColumnId;
import turntable.sql.syntax.Query;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * The nodes of one stored tree that become rows of a named type field by field, whether a cast or
 * only their place says so. Nodes are known by identity.
 */
public final class MadeRows {
  private final UnaryOperator<Object> twins;
  private final IdentityHashMap<Expr, Expression> sources = new IdentityHashMap<>();
  private final IdentityHashMap<Object, SqlType> types = new IdentityHashMap<>();
  private final Set<Long> madeAtRunTime = new HashSet<>();

  MadeRows(UnaryOperator<Object> twins) {
    this.twins = twins;
  }

  /** {@code inputs} is the row of a routine's parameters, if this is its body. */
  public static MadeRows inQuery(Query query, @Nullable Relation inputs, Namespace names) {
    return of(names, inputs, scope -> QueryBinder.bind(query, scope));
  }

  /** The arguments are those of {@link Resolver#expression}. */
  public static MadeRows inValue(
      Expression value, @Nullable Relation table, @Nullable SqlType type, Namespace names) {
    return of(names, null, root -> Resolver.bindValue(value, table, type, root));
  }

  public static MadeRows inTrigger(Expression condition, Relation table, Namespace names) {
    return of(names, null, root -> TriggerRows.over(table, root).condition(condition));
  }

  private static MadeRows of(Namespace names, @Nullable Relation row, Consumer<Scope> binder) {
    Resolution found = new Resolution();
    Binding binding = new Binding(names, List.of());
    binding.slots().report(found);
    Scope root = Scope.root(binding);
    binder.accept(row == null ? root : root.overRowOf(row));
    return found.madeRows();
  }

  /** Whether it is of a kind that states a row's fields, or those of an array's rows. */
  public static boolean mayBeOne(Expression node) {
    return switch (node) {
      case Expression.RowOf _ -> true;
      case ColumnId id -> id.column() == ColumnId.WHOLE;
      case Expression.Literal(var kind, String text, int _) ->
          kind == Expression.LiteralKind.STRING && text.contains("(");
      default -> false;
    };
  }

  void noteValue(Expression node, Expr value) {
    if (mayBeOne(node)) {
      sources.put(value, node);
    }
  }

  void noteConversion(Expr value, SqlType type) {
    Expression source = sources.get(value);
    if (source != null) {
      types.put(source, type);
    } else if (value.type().kind() == TypeKind.RECORD
        && !(value instanceof Expr.Call call && call.function().name().equals("array"))) {
      madeAtRunTime.add(requireNonNull(type.named()).entryId());
    }
  }

  /** The row type, or array of one, that a node is given; null for any other node. */
  public @Nullable SqlType typeOf(Object node) {
    return types.get(twins.apply(node));
  }

  /** The relations whose rows it makes of records that have their fields only at run time. */
  public Set<Long> madeAtRunTime() {
    return madeAtRunTime;
  }
}
