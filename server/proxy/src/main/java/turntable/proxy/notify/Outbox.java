package turntable.proxy.notify;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;

/** A transaction's LISTEN, UNLISTEN and NOTIFY, which take effect if it commits. */
public final class Outbox {
  /** They all go into one entry of the log. */
  private static final long MAX_BYTES = 8 << 20;

  /** What a savepoint goes back to. */
  public record Mark(int notifications, int changes, long bytes) {}

  /** With no channel, it ends all listening. */
  private record Change(@Nullable String channel, boolean listens) {
    static final long BYTES = 128;
  }

  private static final Mark START = new Mark(0, 0, 0);

  private final Mailbox mailbox;
  private final Charge memory;
  private final SequencedSet<Notification> notifications = new LinkedHashSet<>(0);
  private final List<Change> changes = new ArrayList<>(0);

  public Outbox(Mailbox mailbox, MemoryAccount account) {
    this.mailbox = mailbox;
    this.memory = account.open("the transaction's notifications");
  }

  /** For the start of each transaction. */
  public void begin() {
    mailbox.noteBusy();
  }

  public boolean isEmpty() {
    return notifications.isEmpty() && changes.isEmpty();
  }

  public void listen(String channel) {
    charge(Change.BYTES);
    changes.add(new Change(channel, true));
  }

  /** With null, to every channel. */
  public void unlisten(@Nullable String channel) {
    charge(Change.BYTES);
    changes.add(new Change(channel, false));
  }

  /** One that the transaction has sent already is dropped. */
  public void send(String channel, String payload) {
    Notification notification = Notification.checked(channel, payload);
    if (!notifications.contains(notification)) {
      charge(notification.bytes());
      notifications.add(notification);
    }
  }

  private void charge(long bytes) {
    if (memory.bytes() + bytes > MAX_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can send at most " + (MAX_BYTES >> 20) + " MB of notifications");
    }
    memory.add(bytes);
  }

  public Mark mark() {
    return new Mark(notifications.size(), changes.size(), memory.bytes());
  }

  public void undoTo(Mark mark) {
    while (notifications.size() > mark.notifications()) {
      notifications.removeLast();
    }
    changes.subList(mark.changes(), changes.size()).clear();
    memory.remove(memory.bytes() - mark.bytes());
  }

  public void clear() {
    if (!isEmpty()) {
      undoTo(START);
    }
  }

  /** What the commit must announce, if anything. */
  public Optional<byte[]> message() {
    return notifications.isEmpty()
        ? Optional.empty()
        : Optional.of(Notification.Sent.CODEC.toBytes(mailbox.sign(List.copyOf(notifications))));
  }

  /**
   * Runs the transaction's commit, which gives its position or 0. New channels are opened before
   * that, so that they miss nothing that follows it and no step after it can fail.
   *
   * @param now gives a newly confirmed position
   */
  public void commit(LongSupplier now, LongSupplier commit) {
    List<String> before = mailbox.channels();
    Set<String> after = new LinkedHashSet<>(before);
    for (Change change : changes) {
      if (change.channel() == null) {
        after.clear();
      } else if (change.listens()) {
        after.add(change.channel());
      } else {
        after.remove(change.channel());
      }
    }
    long due = after.containsAll(before) ? 0 : mailbox.fetchDue(now.getAsLong());
    long position;
    try {
      mailbox.open(after, now);
      position = commit.getAsLong();
    } catch (RuntimeException failure) {
      mailbox.keepOnly(Set.copyOf(before));
      throw failure;
    }
    mailbox.deliverThrough(due);
    mailbox.keepOnly(after);
    if (notifications.stream().anyMatch(each -> after.contains(each.channel()))) {
      mailbox.fetchOwn(position);
    }
  }
}
