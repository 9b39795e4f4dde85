package turntable.proxy.session;

import java.util.ArrayList;
import java.util.List;
import turntable.sql.SqlException;

/**
 * A session's notices. While a write has rows that it has computed and not yet written, they are
 * held back: PostgreSQL would never get to them if one of those rows failed.
 */
public final class Notices {
  /** About a lot's worth of long ones. */
  private static final int MOST_HELD_CHARACTERS = 1 << 20;

  private static final int CHARACTERS_AROUND_EACH = 100;

  private record Notice(String severity, SqlException content) {}

  private final Client client;
  private final Nesting nesting;
  private final Runnable beforeEach;
  private final List<Notice> held = new ArrayList<>(0);
  private int holders;
  private long characters;
  private long sent;

  /** {@code beforeEach} throws if the client must not hear it. */
  Notices(Client client, Nesting nesting, Runnable beforeEach) {
    this.beforeEach = beforeEach;
    this.client = client;
    this.nesting = nesting;
  }

  public void send(String severity, SqlException notice) {
    beforeEach.run();
    if (holders == 0) {
      client.notice(severity, notice);
      return;
    }
    held.add(new Notice(severity, notice));
    characters +=
        CHARACTERS_AROUND_EACH
            + notice.getMessage().length()
            + notice.fields().values().stream().mapToLong(String::length).sum();
    if (characters > MOST_HELD_CHARACTERS) {
      nesting.flushWrites();
      sendHeld();
    }
  }

  public void hold() {
    holders++;
  }

  public void release() {
    if (--holders == 0) {
      sendHeld();
    }
  }

  /** Stands between the notices so far and the later ones. */
  public long mark() {
    return sent + held.size();
  }

  public void dropAfter(long mark) {
    held.subList(Math.clamp(mark - sent, 0, held.size()), held.size()).clear();
  }

  private void sendHeld() {
    List<Notice> due = List.copyOf(held);
    held.clear();
    characters = 0;
    sent += due.size();
    due.forEach(each -> client.notice(each.severity(), each.content()));
  }
}
