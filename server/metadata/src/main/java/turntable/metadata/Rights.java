package turntable.metadata;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Access;
import turntable.sql.schema.Access.Privilege;
import turntable.sql.schema.StoredObject;

/**
 * What one role may do, under one view of the entries. A role that was dropped has PUBLIC's rights
 * at most.
 */
public record Rights(Entries entries, long roleId) {
  public static long oldestAdministrator(Entries entries) {
    return entries
        .ofKind(Entry.Kind.ROLE)
        .filter(role -> role.role().administrator())
        .mapToLong(Item::id)
        .min()
        .orElseThrow();
  }

  public boolean administrator() {
    Item role = entries.byId(roleId);
    return role != null && role.role().administrator();
  }

  /** Whether this is that role, or one of its members at any depth. */
  public boolean memberOf(long groupId) {
    if (groupId == roleId) {
      return true;
    }
    Set<Long> seen = new HashSet<>();
    Deque<Long> pending = new ArrayDeque<>(List.of(roleId));
    while (!pending.isEmpty()) {
      Item role = entries.byId(pending.remove());
      if (role != null) {
        role.role().memberOf().stream().filter(seen::add).forEach(pending::add);
      }
    }
    return seen.contains(groupId);
  }

  public boolean actsAs(long otherRoleId) {
    return administrator() || memberOf(otherRoleId);
  }

  public boolean allows(Item object, Privilege privilege) {
    Access access = object.access();
    if (actsAs(access.owner())) {
      return true;
    }
    for (Access.Grant grant : access.grants()) {
      if (grant.privilege() == privilege
          && (grant.grantee() == Access.PUBLIC || memberOf(grant.grantee()))) {
        return true;
      }
    }
    return false;
  }

  public void require(Item object, Privilege privilege) {
    if (!allows(object, privilege)) {
      throw denied("permission denied for " + object.noun() + " " + object.name());
    }
  }

  /**
   * Checks all that a statement needs. What a view reads is checked against the view's owner. A
   * partition needs no right on its table.
   */
  public void requireAll(List<BoundStatement.Use> uses) {
    boolean administrator = administrator();
    requireNames(uses);
    for (BoundStatement.Use use : uses) {
      Item object = administrator && use.viaViewId() == 0 ? null : entries.byId(use.relationId());
      if (object == null || namesOnlyType(use, object) || dependsOnRows(use)) {
        continue;
      }
      Item view = entries.byId(use.viaViewId());
      if (isDraw(use)) {
        requireDraw(object);
      } else if (view == null || view.partition() == null) {
        (view == null ? this : new Rights(entries, view.access().owner()))
            .requireOnRows(object, use.privilege());
      }
    }
    requireWritable(uses);
  }

  /** No role writes a followed table, or locks its rows, which its source would not heed. */
  private void requireWritable(List<BoundStatement.Use> uses) {
    for (BoundStatement.Use use : uses) {
      Privilege wanted = use.privilege();
      boolean writes =
          wanted == Privilege.INSERT || wanted == Privilege.UPDATE || wanted == Privilege.DELETE;
      Item table = writes ? entries.byId(use.relationId()) : null;
      if (table != null) {
        table.requireNotFollowed();
      }
    }
  }

  /**
   * What it takes merely to name a statement's relations and types, as in a view that is being
   * defined.
   */
  public void requireNames(List<BoundStatement.Use> uses) {
    if (administrator()) {
      return;
    }
    for (BoundStatement.Use use : uses) {
      Item object = use.viaViewId() == 0 ? entries.byId(use.relationId()) : null;
      if (object != null) {
        require(requireNonNull(entries.byId(object.parent())), Privilege.USAGE);
      }
    }
  }

  /** What it takes to look a name up in a schema, if there is such a one. */
  public void requireUsable(String schemaName) {
    Item schema = entries.schema(schemaName);
    if (schema != null) {
      require(schema, Privilege.USAGE);
    }
  }

  /** Checks only a statement's calls: of stored functions, and of nextval. */
  public void requireCalls(List<BoundStatement.Use> uses) {
    for (BoundStatement.Use use : uses) {
      Item object = dependsOnRows(use) ? null : entries.byId(use.relationId());
      if (object != null && object.kind() == Entry.Kind.ROUTINE) {
        require(object, use.privilege());
      } else if (object != null && object.kind() == Entry.Kind.SEQUENCE && isDraw(use)) {
        requireDraw(object);
      }
    }
  }

  /** What the other methods leave until a write has its first row. */
  public void requireForChecks(List<BoundStatement.Use> uses) {
    uses.stream()
        .filter(Rights::isOfCheck)
        .flatMap(use -> Stream.ofNullable(entries.byId(use.relationId())))
        .forEach(routine -> require(routine, Privilege.EXECUTE));
  }

  /** Whether a write may be refused for some rows, as an index would compute a function of them. */
  public boolean lacksAnyForIndexes(List<BoundStatement.Use> uses) {
    for (BoundStatement.Use use : uses) {
      Item routine =
          use.viaViewId() == BoundStatement.Use.OF_INDEX ? entries.byId(use.relationId()) : null;
      if (routine != null && !allows(routine, Privilege.EXECUTE)) {
        return true;
      }
    }
    return false;
  }

  private static boolean dependsOnRows(BoundStatement.Use use) {
    return isOfCheck(use) || use.viaViewId() == BoundStatement.Use.OF_INDEX;
  }

  private static boolean isOfCheck(BoundStatement.Use use) {
    return use.viaViewId() == BoundStatement.Use.OF_CHECK;
  }

  private static boolean namesOnlyType(BoundStatement.Use use, Item object) {
    return use.privilege() == Privilege.USAGE && object.kind() != Entry.Kind.SEQUENCE;
  }

  private static boolean isDraw(BoundStatement.Use use) {
    return use.privilege() == Privilege.USAGE;
  }

  /** A function runs with its caller's rights, even inside a view. */
  private void requireDraw(Item sequence) {
    if (!allows(sequence, Privilege.UPDATE)) {
      require(sequence, Privilege.USAGE);
    }
  }

  private void requireOnRows(Item relation, Privilege privilege) {
    require(relation, privilege);
    if (isUnderPolicies(relation)) {
      throw SqlException.unsupported(
          "using table " + relation.name() + " under row security policies");
    }
  }

  /** There are no policies, so a role that row security applies to gets at no row. */
  private boolean isUnderPolicies(Item relation) {
    List<String> marks = relation.rel().options();
    return marks.contains(StoredObject.Rel.ROW_SECURITY)
        && !administrator()
        && (marks.contains(StoredObject.Rel.FORCED_ROW_SECURITY)
            || !memberOf(relation.access().owner()));
  }

  /** What a query that names the table needs, for those that show its rows in another way. */
  public void requireReader(Item table) {
    requireAll(List.of(new BoundStatement.Use(table.id(), 0, Privilege.SELECT)));
  }

  /** Whether {@link #requireReader} passes. */
  public boolean readsAllOf(Item table) {
    try {
      requireReader(table);
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  public void requireOwner(Item object) {
    Item owned =
        object.object() instanceof StoredObject.Index index
            ? requireNonNull(entries.byId(index.tableId()))
            : object;
    if (!actsAs(owned.access().owner())) {
      throw denied("must be owner of " + object.noun() + " " + object.name());
    }
  }

  public void requireAdministrator(String action) {
    if (!administrator()) {
      throw denied("must be an administrator to " + action);
    }
  }

  public static SqlException denied(String message) {
    return new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, message);
  }
}
