package turntable.proxy.command;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.net.RpcException;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.proxy.session.Session;
import turntable.proxy.transaction.Conflicts;
import turntable.proxy.wire.ConnectionEnded;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Effort;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.Definition;
import turntable.sql.schema.EqualNulls;
import turntable.sql.schema.Namespace;
import turntable.sql.show.Definitions;

/** Keeps bad input, outages and our own bugs apart in what a client is told. */
public final class Errors {
  private static final Logger LOG = LoggerFactory.getLogger(Errors.class);

  private static final Set<SqlState> SHOW_VALUES =
      Set.of(SqlState.NOT_NULL_VIOLATION, SqlState.CHECK_VIOLATION, SqlState.UNIQUE_VIOLATION);

  private Errors() {}

  public static SqlException forClient(Throwable failure) {
    return switch (failure) {
      case SqlException error -> error;
      case Effort.Stopped stopped -> forClient(stopped.reason());
      case ConnectionEnded ended -> throw ended;
      case StalePlanException _ -> Conflicts.definitionChanged();
      case RerunException rerun ->
          new SqlException(
              SqlState.SERIALIZATION_FAILURE, "could not serialize access: " + rerun.getMessage());
      case RpcException outage ->
          new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "the cluster did not answer in time: " + outage.getMessage());
      case StackOverflowError _ ->
          new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
      case OutOfMemoryError _ -> new SqlException(SqlState.OUT_OF_MEMORY, "out of memory");
      default -> {
        LOG.error("A statement failed unexpectedly", failure);
        yield new SqlException(SqlState.INTERNAL_ERROR, "internal error: " + failure);
      }
    };
  }

  /** Adds to an engine's error what only a proxy knows, for a client or a routine's handler. */
  public static SqlException asSeenBy(Session session, SqlException error) {
    return PartitionErrors.reworded(
        withoutHiddenValues(withFunctionNames(error, session), session), session);
  }

  /** An engine has only the bodies of the stored functions in a key. */
  private static SqlException withFunctionNames(SqlException error, Session session) {
    String detail = error.fields().get('D');
    Item table = error.state() == SqlState.UNIQUE_VIOLATION ? tableOf(error, session) : null;
    if (detail == null || table == null || table.kind() != Entry.Kind.TABLE) {
      return error;
    }
    Definition.Table definition = table.table();
    for (Definition.Key key : definition.uniqueKeys()) {
      if (key.name().equals(error.fields().get('n')) && key.computed() != null) {
        String inlined = heading(key, definition, Namespace.ofTypes(definition.columns()));
        if (detail.startsWith(inlined)) {
          Namespace names = session.names(session.transaction().entries(), List.of());
          return error.with(
              'D', heading(key, definition, names) + detail.substring(inlined.length()));
        }
      }
    }
    return error;
  }

  private static String heading(Definition.Key key, Definition.Table table, Namespace names) {
    return key.index().parts().stream()
        .map(EqualNulls::asDeclared)
        .map(part ->
            part.expression() == null
                ? Identifiers.quote(table.column(part.columnId()).name())
                : Definitions.ofKey(part.expression().expression(), table, names))
        .collect(Collectors.joining(", ", "Key (", ")="));
  }

  /**
   * An engine knows no roles, so it puts a row's values in each violation of a constraint. They
   * stay only for a role that could have read them.
   */
  private static SqlException withoutHiddenValues(SqlException error, Session session) {
    if (!SHOW_VALUES.contains(error.state()) || !error.fields().containsKey('D')) {
      return error;
    }
    Entries entries = session.transaction().entries();
    Rights rights = session.roles().rights(entries);
    Item table = tableOf(error, session);
    return rights.administrator()
            || (table != null && table.kind() == Entry.Kind.TABLE && rights.readsAllOf(table))
        ? error
        : error.without('D');
  }

  static @Nullable Item tableOf(SqlException violation, Session session) {
    return session
        .scope()
        .find(
            session.transaction().entries(),
            violation.fields().getOrDefault('s', ""),
            violation.fields().getOrDefault('t', ""));
  }
}
