package turntable.proxy.session;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.net.RpcException;
import turntable.proxy.dispatch.StalePlanException;
import turntable.proxy.wire.ConnectionEnded;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Keeps bad input, outages and our own bugs apart in what a client is told. */
final class Errors {
  private static final Logger LOG = LoggerFactory.getLogger(Errors.class);

  private Errors() {}

  static SqlException forClient(Throwable failure) {
    return switch (failure) {
      case SqlException error -> error;
      case ConnectionEnded ended -> throw ended;
      case StalePlanException _ -> definitionChanged();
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

  static SqlException definitionChanged() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access due to a concurrent schema change");
  }
}
