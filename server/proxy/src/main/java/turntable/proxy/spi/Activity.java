package turntable.proxy.spi;

/** One row of pg_stat_activity. Times are microseconds since 1970, or 0 for none. */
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
    String query) {}
