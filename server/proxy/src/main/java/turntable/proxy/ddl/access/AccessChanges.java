package turntable.proxy.ddl.access;

import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.dispatch.commit.RoomExemption;
import turntable.sql.syntax.AccessChange;
import turntable.sql.syntax.Statement;

/** Applies a statement about roles or rights. */
public final class AccessChanges {
  private static final int SHORT_OPTION = 256;

  private AccessChanges() {}

  /** Returns the command tag. */
  public static String apply(AccessChange change, Editor editor) {
    if (takesAway(change)) {
      RoomExemption.around(editor.workspace()::stage, () -> run(change, editor));
    } else {
      run(change, editor);
    }
    return switch (change) {
      case AccessChange.CreateRole _ -> "CREATE ROLE";
      case AccessChange.AlterRole _, AccessChange.AlterRoleSetting _ -> "ALTER ROLE";
      case AccessChange.DropRole _ -> "DROP ROLE";
      case AccessChange.GrantByDefault _ -> "ALTER DEFAULT PRIVILEGES";
      case AccessChange.GrantRole grant -> grant.revoke() ? "REVOKE ROLE" : "GRANT ROLE";
      case AccessChange.Grant grant -> grant.revoke() ? "REVOKE" : "GRANT";
      case AccessChange.GrantOnRoutines on -> on.grant().revoke() ? "REVOKE" : "GRANT";
    };
  }

  /** Even these can make an entry larger, if only by storing it in a newer format. */
  private static boolean takesAway(AccessChange change) {
    return switch (change) {
      case AccessChange.Grant grant -> grant.revoke();
      case AccessChange.GrantRole grant -> grant.revoke();
      case AccessChange.GrantOnRoutines on -> on.grant().revoke();
      case AccessChange.DropRole _ -> true;
      case AccessChange.GrantByDefault by -> by.grant().revoke();
      case AccessChange.AlterRole alter ->
          alter.options().stream().allMatch(AccessChanges::isShort);
      case AccessChange.CreateRole _, AccessChange.AlterRoleSetting _ -> false;
    };
  }

  /** A password that is given as a verifier is stored as it is. */
  private static boolean isShort(Statement.Option option) {
    return !option.name().equals("in role")
        && option.values().stream().allMatch(value -> value.length() <= SHORT_OPTION);
  }

  private static void run(AccessChange change, Editor editor) {
    Roles roles = new Roles(editor);
    switch (change) {
      case AccessChange.CreateRole create -> roles.create(create);
      case AccessChange.AlterRole alter -> roles.alter(alter);
      case AccessChange.AlterRoleSetting alter -> roles.alterSetting(alter);
      case AccessChange.DropRole drop -> roles.drop(drop);
      case AccessChange.GrantByDefault by -> new DefaultGrants(editor).apply(by);
      case AccessChange.GrantRole grant -> roles.grant(grant);
      case AccessChange.Grant grant -> new Grants(editor).apply(grant);
      case AccessChange.GrantOnRoutines grant -> new Grants(editor).apply(grant);
    }
  }
}
