package turntable.engine.write.table;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engine.write.lock.Holder;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.table.Change;

/**
 * What one transaction, or one lone statement, holds on this node. The monitor guards its fields.
 */
public final class OpenTransaction {
  record Seal(long id, Change change) {}

  private final long id;
  private volatile Address caller;
  private final long since = System.nanoTime();
  private volatile boolean takenOver;
  private volatile Deadline vouchedFor = Deadline.after(Duration.ZERO);
  private final Map<TableWriter, Holder> holders = new HashMap<>(2);
  private final Map<TableWriter, Seal> seals = new HashMap<>(0);

  private boolean ended;
  private boolean finished;
  private int disowned;

  OpenTransaction(long id, Address caller) {
    this.id = id;
    this.caller = caller;
  }

  public long id() {
    return id;
  }

  Address caller() {
    return caller;
  }

  synchronized void moveTo(Address proxy) {
    caller = proxy;
    holders.values().forEach(holder -> holder.moveTo(proxy));
  }

  /** It began on another node, which may have missed its end. */
  void noteTakenOver() {
    takenOver = true;
  }

  /** Its proxy has answered that it is still open. */
  void noteVouchedFor() {
    vouchedFor = Deadline.after(TimeLimits.SILENCE.dividedBy(2));
  }

  boolean wasJustVouchedFor() {
    return !vouchedFor.passed();
  }

  boolean olderThan(Duration age) {
    return takenOver || System.nanoTime() - since > age.toNanos();
  }

  synchronized Map<TableWriter, Holder> holders() {
    return Map.copyOf(holders);
  }

  synchronized Map<TableWriter, Holder> holders(Predicate<TableWriter> where) {
    Map<TableWriter, Holder> some = new HashMap<>(holders);
    some.keySet().removeIf(where.negate());
    return some;
  }

  public synchronized Holder holderIn(TableWriter writer) {
    requireOpen();
    Holder holder = holders.get(writer);
    if (holder == null) {
      holder = new Holder(id, caller);
      writer.locks().join(holder);
      holders.put(writer, holder);
    } else if (!holder.revive()) {
      throw AgainException.overtaken();
    }
    return holder;
  }

  /** Remembers the last change sealed for a table, which spares fetching it once it commits. */
  public synchronized void sealed(TableWriter writer, long seal, Change change) {
    seals.put(writer, new Seal(seal, change));
  }

  synchronized @Nullable Seal seal(TableWriter writer, long seal) {
    Seal last = seals.get(writer);
    return last != null && last.id() == seal ? last : null;
  }

  private void requireOpen() {
    if (ended) {
      throw AgainException.overtaken();
    }
  }

  /** From now on it gets no more holders. Returns those that it has. */
  synchronized Map<TableWriter, Holder> end(boolean atOwnWord) {
    finished |= atOwnWord;
    ended = true;
    return holders;
  }

  /** Whether its proxy has said that it is over. */
  synchronized boolean finished() {
    return finished;
  }

  /** Notes that its proxy says that it is over, and returns how often it has. */
  synchronized int disown() {
    return ++disowned;
  }
}
