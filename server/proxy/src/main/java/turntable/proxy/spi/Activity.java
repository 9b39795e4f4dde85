package turntable.proxy.spi;

import org.jspecify.annotations.Nullable;

/**
 * One row of pg_stat_activity. Times are microseconds since 1970, or 0 for none.
 *
 * @param awaitedLock PostgreSQL's name for the kind of lock that the session waits for
 */
public record Activity(
    int processId,
    String proxy,
    long databaseId,
    long userId,
    String user,
    String application,
    String clientAddress,
    int clientPort,
    long sessionStart,
    long transactionStart,
    long statementStart,
    long stateChange,
    String state,
    @Nullable String awaitedLock,
    String query) {
  public static final String ABORTED = "idle in transaction (aborted)";

  public Activity awaiting(@Nullable String lock) {
    return new Activity(
        processId,
        proxy,
        databaseId,
        userId,
        user,
        application,
        clientAddress,
        clientPort,
        sessionStart,
        transactionStart,
        statementStart,
        stateChange,
        state,
        lock,
        query);
  }
}
