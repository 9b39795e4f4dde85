package turntable.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement about roles and their privileges. */
public sealed interface AccessChange extends Statement {
  /**
   * Options arrive by their keywords, such as {@code login}, {@code nosuperuser} and {@code
   * password}, which has no value for PASSWORD NULL. CREATE USER starts with {@code login}.
   */
  record CreateRole(String name, List<Statement.Option> options) implements AccessChange {}

  record AlterRole(String name, List<Statement.Option> options) implements AccessChange {}

  /** ALTER ROLE SET or RESET. A null setting means ALL, and no values means the default. */
  record AlterRoleSetting(String role, @Nullable String setting, List<String> values)
      implements AccessChange {}

  record DropRole(List<String> names, boolean ifExists) implements AccessChange {}

  enum Scope {
    TABLE,
    SEQUENCE,
    SCHEMA,
    DATABASE,
    ALL_TABLES_IN_SCHEMA,
    ALL_SEQUENCES_IN_SCHEMA,
    ROUTINES
  }

  /**
   * GRANT or REVOKE. Privileges are keywords in lower case, or just {@code all}; a grantee may be
   * {@code public}.
   */
  record Grant(
      boolean revoke,
      List<String> privileges,
      Scope scope,
      List<QualifiedName> objects,
      List<String> grantees)
      implements AccessChange {}

  /** On these routines, or else on all of that kind in the schemas that {@code grant} lists. */
  record GrantOnRoutines(Grant grant, RoutineChange.Kind kind, List<RoutineChange.Target> routines)
      implements AccessChange {}

  /**
   * ALTER DEFAULT PRIVILEGES. The objects of {@code grant} are schemas. With no roles, it is for
   * the current one.
   */
  record GrantByDefault(List<String> roles, Grant grant) implements AccessChange {}

  record GrantRole(boolean revoke, List<String> roles, List<String> grantees)
      implements AccessChange {}
}
