package turntable.proxy.routine;

import org.jspecify.annotations.Nullable;
import turntable.proxy.session.SessionRoles;
import turntable.sql.syntax.Statement;

/** The commands that change what a session later runs or hears, which confined code may not. */
final class LastingCommands {
  private LastingCommands() {}

  static void admit(Statement command, SessionRoles roles) {
    String action = actionOf(command);
    if (action != null) {
      roles.requireUnconfined(action);
    }
  }

  private static @Nullable String actionOf(Statement command) {
    return switch (command) {
      case Statement.Declare cursor when cursor.hold() -> "create a cursor WITH HOLD";
      case Statement.Close _ -> "execute CLOSE";
      case Statement.Prepare _ -> "execute PREPARE";
      case Statement.Deallocate _ -> "execute DEALLOCATE";
      case Statement.Discard _ -> "execute DISCARD";
      case Statement.Listen _ -> "execute LISTEN";
      case Statement.Unlisten _ -> "execute UNLISTEN";
      default -> null;
    };
  }
}
