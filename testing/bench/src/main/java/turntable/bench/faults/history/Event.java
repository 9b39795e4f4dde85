package turntable.bench.faults.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;

/** One line of a history. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
@JsonSubTypes({
  @JsonSubTypes.Type(Event.Write.class),
  @JsonSubTypes.Type(Event.Read.class),
  @JsonSubTypes.Type(Event.PastRead.class),
  @JsonSubTypes.Type(Event.Flip.class),
  @JsonSubTypes.Type(Event.Change.class),
  @JsonSubTypes.Type(Event.Inventory.class),
  @JsonSubTypes.Type(Event.Mismatch.class),
  @JsonSubTypes.Type(Event.Fault.class),
  @JsonSubTypes.Type(Event.Firings.class),
  @JsonSubTypes.Type(Event.Trail.class),
  @JsonSubTypes.Type(Event.Serial.class),
  @JsonSubTypes.Type(Event.Orphan.class),
  @JsonSubTypes.Type(Event.Turn.class),
  @JsonSubTypes.Type(Event.TurnsTaken.class),
  @JsonSubTypes.Type(Event.Heard.class),
  @JsonSubTypes.Type(Event.Commit.class),
  @JsonSubTypes.Type(Event.Trouble.class),
  @JsonSubTypes.Type(Event.End.class)
})
public sealed interface Event {
  /** Something that a client did. */
  sealed interface Operation extends Event {
    Call call();
  }

  /** A statement or transaction that appends its unique id to some trails. */
  record Write(Call call, long id, List<Touch> touches) implements Operation {}

  /** {@code place} is where in the trail, from 1, the answers say that the write went. */
  record Touch(Ledger ledger, long key, long amount, int place) {
    public static final int ANYWHERE = 0;

    /** The row count was wrong, or the transaction did not see its own write. */
    public static final int MISSED = -1;
  }

  /**
   * A statement, or a repeatable-read transaction, that only reads. One inside a writing
   * transaction is recorded with that transaction's own changes taken off.
   */
  record Read(Call call, List<Scan> scans) implements Operation {}

  /** A read as of a time, which on the recorder's clock is between these two. */
  record PastRead(Call call, long earliest, long latest, List<Scan> scans) implements Operation {}

  /** All that was found from one key to another, both included. */
  record Scan(Ledger ledger, long from, long to, List<Seen> found) {}

  /** The state of {@code rows} rows under one key. */
  record Seen(long key, int count, long latest, long total, int rows) {
    /** The state before its latest write, given the last two ids or more of its trail. */
    public Seen before(Touch touch, String trailEnd) {
      String[] ids = trailEnd.split(" ", -1);
      long previous = count == 1 ? 0 : Long.parseLong(ids[ids.length - 2]);
      return new Seen(key, count - 1, previous, total - touch.amount(), rows);
    }
  }

  /** A change of engine or definition, and any routes that the session saw on the way. */
  record Flip(Call call, List<Route> routes) implements Operation {}

  /** An operation after which, if it commits, each of these things exists or does not. */
  record Change(Call call, Map<String, Boolean> things) implements Operation {}

  /** The things that exist after the run. */
  record Inventory(List<String> things) implements Event {}

  /** An answer that fits no committed snapshot, as its client could tell at once. */
  record Mismatch(String description) implements Event {}

  record Route(String table, long version, String engine, long epoch) {}

  /**
   * Something done to the cluster.
   *
   * @param end when it had been undone
   * @param proxies those that it hit
   * @param mutes whether those proxies could not answer at all
   */
  record Fault(
      String kind,
      String role,
      List<String> nodes,
      long start,
      long end,
      List<String> proxies,
      boolean mutes)
      implements Event {}

  /**
   * In one snapshot: the changes to some rows, a trigger's effects, and the writes that those name.
   */
  record Firings(String trigger, long changes, long effects, long writes) implements Event {}

  /** A key as it stood after the run. */
  record Trail(Ledger ledger, Seen state, List<Long> ids) implements Event {}

  /** The serial value in a write's order after the run, and the one that it put in its line. */
  record Serial(long write, long stored, long told) implements Event {}

  /** A row that a query found without the parent that its foreign key names. */
  record Orphan(long write, long parent) implements Event {}

  /**
   * A transaction that saw these values of counters, and raised one of them by 1. If it raised one
   * or {@code notifies} of its id, it also stored that id.
   */
  record Turn(Call call, long id, Map<Integer, Long> seen, int raised, boolean notifies)
      implements Operation {
    public static final int NONE = -1;
  }

  /** The ids of the turns that are stored after the run. */
  record TurnsTaken(List<Long> ids) implements Event {}

  /**
   * The ids that one listener heard, in that order.
   *
   * @param gaveUp when it stopped waiting for one of its own, though it was still connected; or 0
   * @param unseen those whose rows it then did not find
   */
  record Heard(Call listen, long gaveUp, List<Long> ids, List<Long> unseen) implements Event {}

  /** A row of turntable.commits after the run. */
  record Commit(String operation, Route route) implements Event {}

  /** The cluster did not recover as its documents say that it does. */
  record Trouble(String description) implements Event {}

  /** The final state was read in full. */
  record End() implements Event {}
}
