package turntable.proxy.session;

import java.net.InetSocketAddress;
import turntable.proxy.notify.Mailbox;
import turntable.sql.SqlException;

/** All that a session knows of whoever sends its statements. */
public interface Client extends Mailbox.Reader {
  InetSocketAddress address();

  /** Whether it connected to the port that a machine's proxies share. */
  default boolean cameToEndpoint() {
    return false;
  }

  /** True while another proxy, which has offered the session to this one, may still serve it. */
  default boolean isAwaited() {
    return false;
  }

  /** How many of its messages have arrived. */
  long received();

  /** How many of those have been taken up, the present one included. */
  long taken();

  void notice(String severity, SqlException notice);
}
