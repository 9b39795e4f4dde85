package turntable.proxy.command;

import turntable.proxy.transaction.PastReading;
import turntable.sql.syntax.Statement;

/** Which commands a session may run while it reads the past. */
final class PastCommands {
  private PastCommands() {}

  static void admit(Statement command, PastReading past) {
    switch (command) {
      case Statement.Prepare _,
          Statement.Execute _,
          Statement.Declare _,
          Statement.CopyTo _,
          Statement.Explain _,
          Statement.Do _ ->
          past.followSetting();
      case Statement.CallProcedure call when RoutineCommands.isStored(call) -> past.followSetting();
      case Statement.LockTable lock when lock.mode().equalsIgnoreCase("access share") ->
          past.followSetting();
      // These must work even once the moment has passed out of the retention.
      case Statement.TransactionControl _,
          Statement.SessionCommand _,
          Statement.CursorCommand _ -> {}
      default -> past.requireAbsent("run this command");
    }
  }
}
