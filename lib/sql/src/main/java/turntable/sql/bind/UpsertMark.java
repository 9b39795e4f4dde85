package turntable.sql.bind;

import java.util.List;
import java.util.Set;
import turntable.sql.plan.Column;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.Query;
import turntable.sql.type.SqlType;

/**
 * {@code xmax = 0} in the RETURNING of an INSERT, by which clients tell an inserted row from an
 * updated one. There are no transaction ids to show, so only a comparison with zero is taken.
 */
final class UpsertMark {
  private static final String NAME = "xmax";
  private static final Set<String> HARMLESS_CASTS = Set.of("text", "int4", "int8");

  private UpsertMark() {}

  /** Whether the items name it, and do no more with it than that. */
  static boolean isTestedIn(List<Query.Item> items) {
    long uses =
        items.isEmpty()
            ? 0
            : Nodes.all(Expression.ColumnName.class, items).filter(UpsertMark::isMark).count();
    return uses > 0
        && uses == Nodes.all(Expression.Infix.class, items).filter(UpsertMark::isTest).count();
  }

  private static boolean isTest(Expression.Infix test) {
    // An id has no order until it has been cast.
    return (Set.of("=", "<>").contains(test.operator())
            || (test.operator().equals(">") && test.left() instanceof Expression.Cast))
        && ((isMark(test.left()) && isZero(test.right()))
            || (isZero(test.left()) && isMark(test.right())));
  }

  private static boolean isMark(Expression value) {
    return value instanceof Expression.Cast cast
        ? HARMLESS_CASTS.contains(cast.type().name().name()) && isMark(cast.operand())
        : value instanceof Expression.ColumnName name && name.parts().getLast().equals(NAME);
  }

  private static boolean isZero(Expression value) {
    return value instanceof Expression.Literal literal && literal.text().equals("0");
  }

  static Column column(Binding binding) {
    return binding.column(NAME, SqlType.INT4);
  }

  /** The changes, with the mark as their extra column. */
  static Plan added(Plan changes, boolean updated, Binding binding) {
    List<Plan.Assignment> all = Plans.passOn(changes.output());
    all.add(binding.assignment(NAME, Coercions.int4(updated ? 1 : 0)));
    return new Plan.Project(changes, all);
  }
}
