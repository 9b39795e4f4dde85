package turntable.proxy.system;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import turntable.proxy.spi.SessionInfo;
import turntable.sql.function.Arguments;
import turntable.sql.function.SessionFunction;
import turntable.sql.schema.Definition;
import turntable.sql.type.ObjectNames;
import turntable.sql.type.TypeKind;

/**
 * Chooses the definitions that a function shows. As in PostgreSQL, constraints and views are those
 * of the transaction's snapshot, and the rest are the newest. A read-only transaction may be a
 * dump, whose texts must all agree with the catalogs' rows, so it gets the rest from its snapshot
 * too.
 */
record SnapshotFunctions(SessionFunctions newest)
    implements SessionFunction.Evaluator, ObjectNames {
  @Override
  public @Nullable Object call(SessionFunction function, Arguments a) {
    return switch (function) {
      case CONSTRAINT_DEFINITION -> atSnapshot().call(function, a);
      case VIEW_DEFINITION ->
          (isReadOnly() || !Objects.equals(view(a, newest), view(a, atSnapshot()))
                  ? atSnapshot()
                  : newest)
              .call(function, a);
      case DEFAULT_ACCESS,
          EXPRESSION,
          INDEX_DEFINITION,
          TRIGGER_DEFINITION,
          RULE_DEFINITION,
          PARTITION_KEY,
          PARTITION_CONDITION,
          FUNCTION_ARGUMENTS,
          FUNCTION_IDENTITY,
          FUNCTION_RESULT,
          FUNCTION_BODY,
          FUNCTION_DEFINITION -> {
        Object then = isReadOnly() ? atSnapshot().call(function, a) : null;
        yield then != null ? then : newest.call(function, a);
      }
      default -> newest.call(function, a);
    };
  }

  /** A relation's name is the newest, as it is by that name that a statement finds it. */
  @Override
  public @Nullable String nameOf(TypeKind kind, long oid) {
    String then =
        kind != TypeKind.REGCLASS && isReadOnly() ? names(atSnapshot()).nameOf(kind, oid) : null;
    return then != null ? then : names(newest).nameOf(kind, oid);
  }

  @Override
  public long oidOf(TypeKind kind, String name) {
    return names(newest).oidOf(kind, name);
  }

  @Override
  public List<Long> ancestors(long oid) {
    return names(newest).ancestors(oid);
  }

  private boolean isReadOnly() {
    return "on".equals(newest.directory().session().setting("transaction_read_only"));
  }

  private SessionFunctions atSnapshot() {
    SessionInfo then = newest.directory().session().atSnapshot();
    return new SessionFunctions(
        new Directory(then, then.entries(), newest.directory().layouts()),
        newest.catalog(),
        newest.startTime());
  }

  private static RegisteredNames names(SessionFunctions functions) {
    return new RegisteredNames(functions.directory());
  }

  private static Definition.@Nullable View view(Arguments a, SessionFunctions functions) {
    RelationInfo relation = names(functions).relation(a.get(0));
    return relation == null ? null : relation.view();
  }
}
