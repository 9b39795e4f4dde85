package turntable.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Plan;

/** One source of rows in FROM. */
public sealed interface FromItem {
  record Alias(String name, List<String> columns) {}

  record Named(QualifiedName name, @Nullable Alias alias) implements FromItem {}

  record Derived(Query query, boolean lateral, Alias alias) implements FromItem {}

  /** One function, or the several of ROWS FROM. */
  record FunctionRows(
      List<Expression> calls,
      boolean ordinality,
      @Nullable Alias alias,
      List<TypedColumn> definitions)
      implements FromItem {}

  /** One of a column definition list. */
  record TypedColumn(String name, TypeName type) {}

  /** A cross join is an inner join with no condition. */
  record Joined(
      Plan.JoinKind kind,
      FromItem left,
      FromItem right,
      boolean natural,
      List<String> using,
      @Nullable String usingAlias,
      @Nullable Expression on,
      @Nullable Alias alias)
      implements FromItem {}
}
