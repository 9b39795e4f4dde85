package turntable.proxy.ddl;

import turntable.sql.syntax.AccessChange;

/** Applies a statement about roles or rights. */
public final class AccessChanges {
  private AccessChanges() {}

  /** Returns the command tag. */
  public static String apply(AccessChange change, Editor editor) {
    Roles roles = new Roles(editor);
    return switch (change) {
      case AccessChange.CreateRole create -> {
        roles.create(create);
        yield "CREATE ROLE";
      }
      case AccessChange.AlterRole alter -> {
        roles.alter(alter);
        yield "ALTER ROLE";
      }
      case AccessChange.AlterRoleSetting alter -> {
        roles.alterSetting(alter);
        yield "ALTER ROLE";
      }
      case AccessChange.DropRole drop -> {
        roles.drop(drop);
        yield "DROP ROLE";
      }
      case AccessChange.GrantRole grant -> {
        roles.grant(grant);
        yield grant.revoke() ? "REVOKE ROLE" : "GRANT ROLE";
      }
      case AccessChange.Grant grant -> {
        new Grants(editor).apply(grant);
        yield grant.revoke() ? "REVOKE" : "GRANT";
      }
    };
  }
}
