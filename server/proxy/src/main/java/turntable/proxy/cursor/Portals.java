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

  private final Map<String, Numbered> byName = new HashMap<>();

  /** The cursors that are part of another query, and end with that. */
  private final Set<String> inner = new HashSet<>(0);

  private final Holdings memory = new Holdings(MemoryAccount.ofHeap(), "this session's cursors");
  private long bytes;
  private long opened;
  private long openedBeforeTransaction;

  public void requireFree(String name) {
    if (byName.containsKey(name)) {
      throw new SqlException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
    }
    if (byName.size() >= MAX_PORTALS) {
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
    // The unnamed one has only the message that made it, and is replaced by the next.
    Numbered added = new Numbered(opened++, portal, name.isEmpty() ? 0 : portal.bytes());
    byName.put(name, added);
    bytes += added.bytes();
    memory.require(bytes);
  }

  /** Most turn out smaller once their rows have been seen. */
  private void recount() {
    byName.replaceAll((name, each) ->
        name.isEmpty() ? each : new Numbered(each.number(), each.portal(), each.portal().bytes()));
    bytes = byName.values().stream().mapToLong(Numbered::bytes).sum();
    memory.shrinkTo(bytes);
  }

  public @Nullable Portal find(String name) {
    Numbered found = byName.get(name);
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

  public void close(String name) {
    Numbered closed = byName.remove(name);
    if (closed != null) {
      inner.remove(name);
      closed.portal().close();
      bytes -= closed.bytes();
      memory.shrinkTo(bytes);
    }
  }

  /** Makes a cursor part of a running query, which closes it by the action that is returned. */
  public Runnable takeOver(String name) {
    inner.add(name);
    return () -> close(name);
  }

  public List<SessionInfo.CursorInfo> list() {
    return byName.entrySet().stream()
        .filter(each -> !each.getKey().isEmpty() && !inner.contains(each.getKey()))
        .map(each -> each.getValue().portal().describe(each.getKey()))
        .toList();
  }

  /** A cursor that is held from an earlier transaction has all its rows, and does not count. */
  public boolean anyReads(long tableId) {
    return byName.values().stream()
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
    closeIf((name, each) -> each.number() >= mark && !inner.contains(name));
  }

  /** Whether none is open, but for an unnamed one that has given all its rows. */
  public boolean areAllFinished() {
    Portal unnamed = find("");
    return byName.isEmpty() || (byName.size() == 1 && unnamed != null && unnamed.isFinished());
  }

  public long rowBytes() {
    return byName.values().stream().mapToLong(each -> each.portal().rowBytes()).sum();
  }

  /** Only between transactions, when none but held cursors are open. */
  public List<Portal.Carried> carry() {
    return byName.entrySet().stream()
        .map(each -> each.getValue().portal().carry(each.getKey()))
        .toList();
  }

  public void closeAll() {
    closeIf((_, _) -> true);
  }

  /** The cursors that the commit must read to their ends, as their snapshots end with it. */
  public List<Portal> toHold() {
    List<Portal> held = new ArrayList<>(0);
    for (Numbered each : byName.values()) {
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
  private void closeIf(BiPredicate<String, Numbered> test) {
    List<String> names = new ArrayList<>(0);
    byName.forEach((name, each) -> {
      if (test.test(name, each)) {
        names.add(name);
      }
    });
    names.forEach(this::close);
  }
}
