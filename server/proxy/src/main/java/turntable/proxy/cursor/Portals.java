package turntable.proxy.cursor;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import turntable.proxy.planning.Planned;
import turntable.proxy.spi.SessionInfo;
import turntable.proxy.transaction.Holdings;
import turntable.proxy.transaction.OpenCursors;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.MemoryAccount;

/**
 * A session's portals and cursors, which share their names. They end with their transaction unless
 * held.
 */
public final class Portals implements OpenCursors {
  /** Each may keep a query open on an engine. */
  private static final int MAX_PORTALS = 1000;

  private record Numbered(long number, Portal portal, long bytes) {}

  /** A paused call may be a definer's, so it is kept apart from all that a name can reach. */
  private record Key(String name, boolean paused) {
    static Key named(String name) {
      return new Key(name, false);
    }

    static Key ofPaused(String call) {
      return new Key(call, true);
    }

    boolean isCursor() {
      return !paused && !name.isEmpty();
    }
  }

  private final Map<Key, Numbered> open = new HashMap<>();

  /** The paused calls that are part of another query, and end with that. */
  private final Set<Key> inner = new HashSet<>(0);

  /** The cursors of running loops, which what a loop calls must not replace. */
  private final Set<Key> pinned = new HashSet<>(0);

  private final Holdings memory = new Holdings(MemoryAccount.ofHeap(), "this session's cursors");
  private long bytes;
  private long opened;
  private long openedBeforeTransaction;

  public void requireFree(String name) {
    if (open.containsKey(Key.named(name))) {
      throw new SqlException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
    }
    requireRoom();
  }

  public void requireRoom() {
    if (open.size() >= MAX_PORTALS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can hold at most " + MAX_PORTALS + " cursors");
    }
  }

  public void put(String name, Portal portal) {
    if (name.isEmpty()) {
      close(name);
    } else {
      recount();
    }
    requireFree(name);
    add(Key.named(name), portal);
  }

  /** Keeps a routine's place in its last query, and returns what stands for that. */
  public String putPaused(Portal portal) {
    recount();
    String call = Long.toString(opened);
    add(Key.ofPaused(call), portal);
    return call;
  }

  private void add(Key key, Portal portal) {
    // The unnamed one has only the message that made it, and is replaced by the next.
    Numbered added = new Numbered(opened++, portal, key.name().isEmpty() ? 0 : portal.bytes());
    open.put(key, added);
    bytes += added.bytes();
    memory.require(bytes);
  }

  /** Most turn out smaller once their rows have been seen. */
  private void recount() {
    open.replaceAll((key, each) ->
        key.name().isEmpty()
            ? each
            : new Numbered(each.number(), each.portal(), each.portal().bytes()));
    bytes = open.values().stream().mapToLong(Numbered::bytes).sum();
    memory.shrinkTo(bytes);
  }

  public @Nullable Portal find(String name) {
    Numbered found = open.get(Key.named(name));
    return found == null ? null : found.portal();
  }

  /** {@code noun} is what the client calls it. */
  public Portal get(String name, String noun) {
    Portal portal = find(name);
    if (portal == null) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_NAME, noun + " \"" + name + "\" does not exist");
    }
    return portal;
  }

  public Portal paused(String call) {
    Numbered found = open.get(Key.ofPaused(call));
    if (found == null) {
      throw new SqlException(SqlState.INVALID_CURSOR_NAME, "a function's query has been closed");
    }
    return found.portal();
  }

  public void close(String name) {
    closeUnpinned(Key.named(name));
  }

  public void closePaused(String call) {
    close(Key.ofPaused(call));
  }

  private void closeUnpinned(Key key) {
    if (pinned.contains(key)) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_STATE, "cannot drop pinned portal \"" + key.name() + '"');
    }
    if (isRunning(key)) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_STATE, "cannot drop active portal \"" + key.name() + '"');
    }
    close(key);
  }

  private boolean isRunning(Key key) {
    Numbered found = open.get(key);
    return found != null && found.portal().isRunning();
  }

  private void close(Key key) {
    Numbered closed = open.remove(key);
    if (closed != null) {
      inner.remove(key);
      pinned.remove(key);
      closed.portal().close();
      bytes -= closed.bytes();
      memory.shrinkTo(bytes);
    }
  }

  /**
   * Makes a paused call part of a running query, which closes it by the action that is returned.
   */
  public Runnable takeOver(String call) {
    inner.add(Key.ofPaused(call));
    return () -> closePaused(call);
  }

  /** Until the action that is returned closes it, only a rollback can. */
  public Runnable pin(String name) {
    pinned.add(Key.named(name));
    return () -> close(Key.named(name));
  }

  public List<SessionInfo.CursorInfo> list() {
    return open.entrySet().stream()
        .filter(each -> each.getKey().isCursor())
        .map(each -> each.getValue().portal().describe(each.getKey().name()))
        .toList();
  }

  /** A cursor that is held from an earlier transaction has all its rows, and does not count. */
  public boolean anyReads(long tableId) {
    return open.values().stream()
        .anyMatch(each ->
            each.number() >= openedBeforeTransaction
                && each.portal().statement() instanceof Planned query
                && query.isQuery()
                && query.reads(tableId));
  }

  @Override
  public long mark() {
    return opened;
  }

  @Override
  public void closeSince(long mark) {
    closeIf((key, each) -> each.number() >= mark && !inner.contains(key));
  }

  /** Whether none is open, but for an unnamed one that has given all its rows. */
  public boolean areAllFinished() {
    Portal unnamed = find("");
    return open.isEmpty() || (open.size() == 1 && unnamed != null && unnamed.isFinished());
  }

  public long rowBytes() {
    return open.values().stream().mapToLong(each -> each.portal().rowBytes()).sum();
  }

  /** Only between transactions, when none but held cursors are open. */
  public List<Portal.Carried> carry() {
    return open.entrySet().stream()
        .map(each -> each.getValue().portal().carry(each.getKey().name()))
        .toList();
  }

  /** For CLOSE ALL. A paused call ends with its reader, and a running portal is spared. */
  public void closeNamed() {
    open.keySet().stream()
        .filter(key -> key.isCursor() && !isRunning(key))
        .toList()
        .forEach(this::closeUnpinned);
  }

  public void closeAll() {
    closeIf((_, _) -> true);
  }

  /** The cursors that the commit must read to their ends, as their snapshots end with it. */
  public List<Portal> toHold() {
    List<Portal> held = new ArrayList<>(0);
    for (Numbered each : open.values()) {
      if (each.number() >= openedBeforeTransaction && outlivesCommit(each.portal())) {
        held.add(each.portal());
      }
    }
    return held;
  }

  private static boolean outlivesCommit(Portal portal) {
    return portal.held() && !portal.hasFailed();
  }

  @Override
  public void endTransaction(boolean committed) {
    closeIf((_, each) ->
        each.number() >= openedBeforeTransaction && !(committed && outlivesCommit(each.portal())));
    noteAllHeld();
  }

  /** Says that those which are open are from earlier transactions. */
  public void noteAllHeld() {
    openedBeforeTransaction = opened;
  }

  /** One that is closed may close its inner ones. */
  private void closeIf(BiPredicate<Key, Numbered> test) {
    List<Key> keys = new ArrayList<>(0);
    open.forEach((key, each) -> {
      if (test.test(key, each)) {
        keys.add(key);
      }
    });
    keys.forEach(this::close);
  }
}
