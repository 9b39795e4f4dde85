package turntable.proxy.plan;

import java.util.ArrayList;
import java.util.List;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * Those of a statement's literals whose values may change.
 *
 * @param readAtEachRun the calls that read one, such as {@code 'now'::date} or {@code
 *     't'::regclass}
 * @param hasLabels whether one is an enum's label
 */
public record Literals(List<Expr.Call> readAtEachRun, boolean hasLabels) {
  static Literals of(Program<Plan> program) {
    List<Expr.Call> calls = new ArrayList<>(0);
    boolean[] labels = {false};
    for (Plan query : program.queries()) {
      boolean _ =
          Plans.anyExpression(
              query,
              node -> {
                if (node instanceof Expr.Call call
                    && call.function().parameters().equals(List.of(SqlType.UNKNOWN))) {
                  calls.add(call);
                }
                labels[0] |= node instanceof Expr.Constant && node.type().kind() == TypeKind.ENUM;
                return false;
              });
    }
    return new Literals(List.copyOf(calls), labels[0]);
  }
}
