package turntable.sql.schema;

import java.util.List;

/** Who may use an object. Its owner and administrators may do anything. Roles are named by id. */
public record Access(long owner, List<Grant> grants) {
  /** The grantee that stands for every role. */
  public static final long PUBLIC = 0;

  /** The owner of what belongs to administrators alone. */
  public static final long NO_ROLE = -1;

  public enum Privilege {
    SELECT,
    INSERT,
    UPDATE,
    DELETE,
    TRUNCATE,
    REFERENCES,
    TRIGGER,
    USAGE,
    CREATE,
    CONNECT,
    TEMPORARY,
    EXECUTE
  }

  public record Grant(long grantee, Privilege privilege) {}

  /**
   * What is granted on the objects of one kind that a role creates. {@code kind} is as in
   * pg_default_acl.
   */
  public record Default(long id, long role, String kind, List<Grant> grants) {}

  /** What was granted to the former owner passes to the new one. */
  public Access withOwner(long next) {
    return new Access(
        next,
        grants.stream()
            .map(grant -> grant.grantee() == owner ? new Grant(next, grant.privilege()) : grant)
            .distinct()
            .toList());
  }

  public static Access ownedBy(long owner) {
    return new Access(owner, List.of());
  }
}
