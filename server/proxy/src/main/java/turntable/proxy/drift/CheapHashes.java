package turntable.proxy.drift;

import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plans;

/**
 * Leaves password hashes out of a witness check. Each is made to be slow, cannot be stopped, and is
 * the same code on both engines.
 */
final class CheapHashes {
  private CheapHashes() {}

  static BoundStatement in(BoundStatement statement) {
    return statement.with(
        statement.program().map(query -> Plans.rewriteExpressions(query, CheapHashes::cheap)),
        statement.parameters());
  }

  static boolean areNeededBy(BoundStatement statement) {
    return statement.program().queries().stream()
        .anyMatch(query -> Plans.anyExpression(query, CheapHashes::isHash));
  }

  private static boolean isHash(Expr node) {
    return node instanceof Expr.Call call && call.function().name().endsWith("/crypt");
  }

  private static Expr cheap(Expr node) {
    return isHash(node) ? new Expr.Coalesce(((Expr.Call) node).arguments(), node.type()) : node;
  }
}
