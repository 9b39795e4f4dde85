package turntable.proxy.session;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.proxy.notify.Mailbox;
import turntable.proxy.transaction.TransactionState;
import turntable.sql.function.NotifyFunctions;

/** LISTEN, UNLISTEN and NOTIFY, as a session's statements and functions use them. */
public record Channels(TransactionState transaction, Mailbox mailbox, Nesting nesting)
    implements NotifyFunctions.Channels {
  public void listen(String channel) {
    transaction.openOutbox().listen(channel);
  }

  /** With null, to every channel. */
  public void unlisten(@Nullable String channel) {
    if (!mailbox.channels().isEmpty() || !transaction.outbox().isEmpty()) {
      transaction.openOutbox().unlisten(channel);
    }
  }

  @Override
  public void send(String channel, String payload) {
    nesting.countCall();
    transaction.openOutbox().send(channel, payload);
  }

  @Override
  public List<String> listenedTo() {
    return mailbox.channels();
  }
}
