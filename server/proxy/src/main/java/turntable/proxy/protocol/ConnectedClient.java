package turntable.proxy.protocol;

import java.net.InetSocketAddress;
import java.util.List;
import turntable.proxy.notify.Notification;
import turntable.proxy.session.Client;
import turntable.proxy.wire.Connection;
import turntable.sql.SqlException;

/** A client at the other end of a socket. */
record ConnectedClient(Connection connection) implements Client {
  @Override
  public InetSocketAddress address() {
    return connection.line().peer();
  }

  @Override
  public boolean cameToEndpoint() {
    return connection.line().toEndpoint();
  }

  @Override
  public long received() {
    return connection.received();
  }

  @Override
  public long taken() {
    return connection.taken();
  }

  @Override
  public void notice(String severity, SqlException notice) {
    connection.replies().notice(severity, notice);
  }

  @Override
  public void abort(SqlException reason) {
    connection.abort(reason);
  }

  @Override
  public void whenIdle(Runnable delivery) {
    connection.tellBetweenTransactions(delivery);
  }

  @Override
  public void hear(int processId, List<Notification> notifications) {
    connection.replies().notifications(processId, notifications);
  }
}
