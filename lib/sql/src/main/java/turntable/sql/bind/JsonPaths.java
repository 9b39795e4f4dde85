package turntable.sql.bind;

import java.util.List;
import turntable.sql.function.jsonpath.JsonPath;
import turntable.sql.plan.Expr;

/** A JSON path is a text here, but a mistake in a written one must not wait for a row. */
final class JsonPaths {
  private JsonPaths() {}

  static void check(String function, List<Expr> arguments) {
    if ((function.startsWith("jsonb_path_") || function.equals("@?") || function.equals("@@"))
        && arguments.get(1) instanceof Expr.Constant(String path, var _)) {
      var _ = JsonPath.parse(path);
    }
  }
}
