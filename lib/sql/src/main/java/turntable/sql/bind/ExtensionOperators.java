package turntable.sql.bind;

import java.util.List;
import java.util.Set;
import turntable.sql.SqlException;
import turntable.sql.plan.Expr;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Routine;
import turntable.sql.type.Types;

/** The operators that pg_trgm has in PostgreSQL, and lacks here. */
final class ExtensionOperators {
  private static final Set<String> SYMBOLS =
      Set.of("%", "%>", "<%", "%>>", "<<%", "<->", "<->>", "<<->", "<->>>", "<<<->");

  private ExtensionOperators() {}

  static void refuse(String symbol, List<Expr> operands, Namespace names) {
    if (SYMBOLS.contains(symbol)
        && operands.size() == 2
        && operands.stream()
            .allMatch(each -> Coercions.isUntyped(each) || Types.category(each.type()) == 'S')
        && isOnPath(names)) {
      throw SqlException.unsupported("the operator " + symbol + " of pg_trgm");
    }
  }

  private static boolean isOnPath(Namespace names) {
    return names.searchPath().stream()
        .flatMap(schema -> names.routines(schema, "similarity").stream())
        .anyMatch(entry -> Routine.of(entry).language() == Routine.Language.C);
  }
}
