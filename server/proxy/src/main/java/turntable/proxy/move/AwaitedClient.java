package turntable.proxy.move;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import turntable.proxy.notify.Notification;
import turntable.proxy.session.Client;
import turntable.proxy.wire.Connection;
import turntable.sql.SqlException;

/**
 * The client of a session that has been offered to this proxy. Its socket comes later, or never.
 */
record AwaitedClient(InetSocketAddress address, CompletableFuture<Connection> connection)
    implements Client {
  @Override
  public boolean isAwaited() {
    return !connection.isDone();
  }

  @Override
  public long received() {
    return connection.resultNow().received();
  }

  @Override
  public long taken() {
    return connection.resultNow().taken();
  }

  @Override
  public void notice(String severity, SqlException notice) {
    connection.resultNow().replies().notice(severity, notice);
  }

  @Override
  public void abort(SqlException reason) {
    var _ = connection.thenAccept(arrived -> arrived.abort(reason));
  }

  @Override
  public void whenIdle(Runnable delivery) {
    var _ = connection.thenAccept(arrived -> arrived.tellBetweenTransactions(delivery));
  }

  @Override
  public void hear(int processId, List<Notification> notifications) {
    connection.resultNow().replies().notifications(processId, notifications);
  }
}
