package turntable.proxy.drift;

import java.util.OptionalLong;
import turntable.proxy.dispatch.Statement;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;

/** The table that a statement writes. */
final class Targets {
  private Targets() {}

  static OptionalLong of(Statement statement) {
    return statement.bound().program() instanceof Program.Write<Plan> write
        ? OptionalLong.of(statement.bound().relations().get(write.target()).id())
        : OptionalLong.empty();
  }
}
