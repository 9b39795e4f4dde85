package turntable.proxy.notify;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;

/** One session's channels, and the notifications that wait for it. The monitor guards all that. */
public final class Mailbox {
  /** Twice what one transaction may send. */
  private static final long MAX_BYTES = 16 << 20;

  private static final CompletableFuture<Long> NOT_LISTENING =
      CompletableFuture.completedFuture(0L);

  /** The client whose mailbox it is. */
  public interface Reader {
    /** From any thread. The session's thread runs it once it is between transactions. */
    void whenIdle(Runnable delivery);

    void hear(int processId, List<Notification> notifications);

    /** Ends the session, from any thread. */
    void abort(SqlException reason);
  }

  /** A channel has the notifications of the commits after {@code since}. */
  public record Channel(String name, long since) {}

  /** The client has heard all up to {@code through}, and nothing later. */
  public record Carried(List<Channel> channels, long through) {}

  private record Letter(long position, int processId, List<Notification> notifications) {
    long bytes() {
      return notifications.stream().mapToLong(Notification::bytes).sum();
    }
  }

  private final Feed feed;
  private final Reader reader;
  private final long databaseId;
  private final int processId;
  private final Charge memory;
  private final Map<String, Long> since = new LinkedHashMap<>(0);
  private final Deque<Letter> letters = new ArrayDeque<>(0);

  /** Up to this position, all that is for it has been put among the letters. */
  private long through;

  private boolean missedSome;

  /** Where the log was when the session ceased to be idle. Null while it is idle. */
  private @Nullable CompletableFuture<Long> busySince;

  public Mailbox(Feed feed, Reader reader, long databaseId, int processId, MemoryAccount account) {
    this.feed = feed;
    this.reader = reader;
    this.databaseId = databaseId;
    this.processId = processId;
    this.memory = account.open("notifications that wait for their listener");
  }

  public synchronized List<String> channels() {
    return List.copyOf(since.keySet());
  }

  Notification.Sent sign(List<Notification> notifications) {
    return new Notification.Sent(databaseId, processId, notifications);
  }

  /** Opens those of the channels that are new. */
  void open(Set<String> channels, LongSupplier now) {
    List<String> added;
    synchronized (this) {
      added = channels.stream().filter(name -> !since.containsKey(name)).toList();
      // The feed may pass the position before it is known here, so until then they take all.
      added.forEach(name -> since.put(name, 0L));
    }
    if (!added.isEmpty()) {
      long position = now.getAsLong();
      synchronized (this) {
        added.forEach(name -> since.put(name, position));
        if (since.size() == added.size()) {
          through = Math.max(through, position);
        }
      }
      feed.add(this);
    }
  }

  synchronized void keepOnly(Set<String> channels) {
    since.keySet().retainAll(channels);
    if (since.isEmpty()) {
      feed.remove(this);
      letters.clear();
      memory.close();
    }
  }

  public void close() {
    keepOnly(Set.of());
  }

  synchronized void noteBusy() {
    if (busySince == null) {
      busySince = since.isEmpty() ? NOT_LISTENING : feed.position();
    }
  }

  /**
   * For a session that is about to leave channels. What was committed while it was idle is its due,
   * though the feed may not have brought it yet. Returns the position up to which that is so.
   */
  long fetchDue(long now) {
    long due;
    synchronized (this) {
      due = busySince == null ? now : Math.min(now, busySince.getNow(now));
    }
    fetchThrough(due);
    if (through() < due) {
      throw RetryBudget.refusal("the session's last notifications could not be read");
    }
    return due;
  }

  /** As in PostgreSQL, a session's own notifications come with the answer to its commit. */
  void fetchOwn(long position) {
    synchronized (this) {
      if (busySince != null) {
        // The commit may have overtaken that question.
        busySince = busySince.thenApply(answer -> Math.min(answer, position - 1));
      }
    }
    fetchThrough(position);
  }

  private void fetchThrough(long position) {
    Deadline patience = Deadline.after(TimeLimits.SILENCE);
    while (through() < position && !patience.passed()) {
      feed.fetch(List.of(this), patience);
    }
  }

  synchronized long through() {
    return through;
  }

  /** Takes what is new to it in a stretch of the log. {@code sent} is by position. */
  synchronized void accept(long after, long end, SortedMap<Long, Notification.Sent> sent) {
    if (!since.isEmpty() && (after > through || !keep(sent.tailMap(through + 1)))) {
      disconnect();
    }
    through = Math.max(through, end);
  }

  /** Only so can a client learn that it has missed something. */
  synchronized void disconnect() {
    missedSome = true;
    close();
    reader.abort(
        new SqlException(
            SqlState.ADMIN_SHUTDOWN,
            "terminating connection because it has fallen too far behind its notifications"));
  }

  /** False if there is no room. */
  private boolean keep(SortedMap<Long, Notification.Sent> sent) {
    for (Map.Entry<Long, Notification.Sent> each : sent.entrySet()) {
      Notification.Sent commit = each.getValue();
      Letter letter =
          onOpenChannels(new Letter(each.getKey(), commit.processId(), commit.notifications()));
      long bytes = letter.bytes();
      if (commit.databaseId() == databaseId && bytes > 0) {
        if (memory.bytes() + bytes > MAX_BYTES || !memory.tryAdd(bytes)) {
          return false;
        }
        letters.add(letter);
        reader.whenIdle(this::deliver);
      }
    }
    return true;
  }

  private Letter onOpenChannels(Letter letter) {
    return new Letter(
        letter.position(),
        letter.processId(),
        letter.notifications().stream()
            .filter(each -> since.getOrDefault(each.channel(), Long.MAX_VALUE) < letter.position())
            .toList());
  }

  /**
   * On the session's thread, between transactions. What comes meanwhile waits for the next call.
   */
  public void deliver() {
    synchronized (this) {
      busySince = null;
    }
    deliverThrough(through());
  }

  void deliverThrough(long end) {
    for (Letter letter = take(end); letter != null; letter = take(end)) {
      reader.hear(letter.processId(), letter.notifications());
    }
  }

  private synchronized @Nullable Letter take(long end) {
    if (missedSome || letters.isEmpty() || letters.getFirst().position() > end) {
      return null;
    }
    memory.remove(letters.getFirst().bytes());
    return onOpenChannels(letters.removeFirst());
  }

  /** Null if it does not listen. */
  public synchronized @Nullable Carried carry() {
    if (missedSome) {
      throw new IllegalStateException("it is being disconnected");
    }
    return since.isEmpty()
        ? null
        : new Carried(
            since.entrySet().stream()
                .map(each -> new Channel(each.getKey(), each.getValue()))
                .toList(),
            letters.isEmpty() ? through : letters.getFirst().position() - 1);
  }

  public synchronized void resume(Carried carried) {
    carried.channels().forEach(channel -> since.put(channel.name(), channel.since()));
    through = carried.through();
    feed.add(this);
  }
}
