package turntable.system.simulation;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.postgresql.PGNotification;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;

/** One session of a proxy. It logs in when it is first used, and again if it is ended. */
final class Client {
  record Answer(long count, List<String[]> rows) {
    long number() {
      return Long.parseLong(rows.getFirst()[0]);
    }
  }

  /** An error of a statement or of the login. */
  static final class Failure extends RuntimeException {
    final String state;

    Failure(SQLException cause) {
      super(cause.getMessage(), cause);
      // The checks allow this refusal no more often than the error that it stands for.
      state =
          String.valueOf(cause.getMessage()).contains("clean-up has passed the snapshot")
              ? Attempt.SNAPSHOT_TOO_OLD
              : String.valueOf(cause.getSQLState());
    }
  }

  private static final Pattern PARAMETER = Pattern.compile("\\$(\\d)");

  final Proxy proxy;
  private Connection connection;

  Client(Proxy proxy) {
    this.proxy = proxy;
  }

  void logOut() {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException e) {
      throw new Failure(e);
    }
  }

  /**
   * Sends each statement as a request of its own without waiting for answers, which the driver
   * cannot. Returns how many of them failed.
   */
  int pipeline(List<String> statements) {
    return pipeline(statements, () -> {});
  }

  /** {@code onAnswer} runs as soon as the first byte of an answer has come. */
  int pipeline(List<String> statements, Runnable onAnswer) {
    run("");
    try {
      PGStream stream =
          (PGStream)
              Proxy.field(
                  QueryExecutorBase.class,
                  connection.unwrap(BaseConnection.class).getQueryExecutor(),
                  "pgStream");
      for (String sql : statements) {
        byte[] text = (sql + '\0').getBytes(StandardCharsets.UTF_8);
        stream.sendChar('Q');
        stream.sendInteger4(Integer.BYTES + text.length);
        stream.send(text);
      }
      stream.flush();
      int _ = stream.peekChar();
      onAnswer.run();
      int failed = 0;
      for (int answered = 0; answered < statements.size(); ) {
        int type = stream.receiveChar();
        stream.skip(stream.receiveInteger4() - Integer.BYTES);
        if (type == 'G') {
          stream.sendChar('c');
          stream.sendInteger4(Integer.BYTES);
          stream.flush();
        }
        failed += type == 'E' ? 1 : 0;
        answered += type == 'Z' ? 1 : 0;
      }
      return failed;
    } catch (SQLException | IOException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The payloads that have come with its answers since the last call. */
  List<String> heard() {
    try {
      return Stream.of(
              connection.unwrap(BaseConnection.class).getQueryExecutor().getNotifications())
          .map(PGNotification::getParameter)
          .toList();
    } catch (SQLException e) {
      throw new Failure(e);
    }
  }

  /** From another thread. */
  void cancel() {
    try {
      proxy.cancel(connection);
    } catch (SQLException e) {
      throw new Failure(e);
    }
  }

  /** The parameters are written $1, $2 and so on. */
  Answer run(String sql, long... parameters) {
    return run(sql, parameters, false);
  }

  /** For several statements: the answer of the first that returns rows. */
  Answer runToRows(String sql, long... parameters) {
    return run(sql, parameters, true);
  }

  private Answer run(String sql, long[] parameters, boolean skipsCounts) {
    try {
      if (connection == null || connection.isClosed()) {
        connection = proxy.connect();
      }
      try (PreparedStatement statement =
          connection.prepareStatement(PARAMETER.matcher(sql).replaceAll("?"))) {
        int next = 1;
        for (var use = PARAMETER.matcher(sql); use.find(); next++) {
          statement.setLong(next, parameters[Integer.parseInt(use.group(1)) - 1]);
        }
        boolean hasRows = statement.execute();
        while (skipsCounts && !hasRows && statement.getUpdateCount() >= 0) {
          hasRows = statement.getMoreResults();
        }
        return hasRows
            ? rows(statement.getResultSet())
            : new Answer(statement.getUpdateCount(), List.of());
      }
    } catch (SQLException e) {
      throw new Failure(e);
    }
  }

  /** Sends the statements in one piece, with a BEGIN and a COMMIT. */
  Answer runInBlock(String statements) {
    try {
      return run("BEGIN; " + statements + "; COMMIT");
    } catch (Failure failure) {
      run("ROLLBACK");
      throw failure;
    }
  }

  private static Answer rows(ResultSet result) throws SQLException {
    List<String[]> rows = new ArrayList<>();
    while (result.next()) {
      String[] row = new String[result.getMetaData().getColumnCount()];
      for (int i = 0; i < row.length; i++) {
        row[i] = result.getString(i + 1);
      }
      rows.add(row);
    }
    return new Answer(rows.size(), rows);
  }
}
