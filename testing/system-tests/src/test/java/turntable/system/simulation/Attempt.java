package turntable.system.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import turntable.bench.faults.check.Checker;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event;
import turntable.bench.faults.history.Event.Scan;
import turntable.bench.faults.history.Event.Touch;
import turntable.catalog.simulation.World;

/** One operation of one client: it runs statements, times them, and records how it ended. */
final class Attempt {
  static final String SNAPSHOT_TOO_OLD = "72000";

  final long id;
  final Client client;
  final List<Touch> touches = new ArrayList<>();
  final List<Scan> scans = new ArrayList<>();
  final Map<String, Boolean> things = new TreeMap<>();
  private final World world;
  private final Journal journal;
  private final String kind;
  private final int session;
  private final Threads.Group proxy;
  private final long start;
  private boolean running;
  private boolean inTransaction;
  private boolean failedBlock;
  private boolean repeatable;
  private boolean mustNotCommit;
  private long slowestMicros;
  private long sentAtNanos;
  private final List<String> sent = new ArrayList<>();

  Attempt(
      World world,
      Journal journal,
      Client client,
      String kind,
      int session,
      Threads.Group proxy,
      long id) {
    this.proxy = proxy;
    this.world = world;
    this.journal = journal;
    this.client = client;
    this.kind = kind;
    this.session = session;
    this.id = id;
    start = micros();
  }

  private long micros() {
    return world.now() / 1_000;
  }

  /**
   * @param calm whether nothing befalls the cluster but planned flips, which lose no lock
   * @param passed whether clean-up may have passed its snapshot
   */
  void perform(Runnable script, boolean calm, BooleanSupplier passed) {
    try {
      script.run();
      record(mustNotCommit ? Call.Outcome.NO_EFFECT : Call.Outcome.DONE, "", toString());
    } catch (Client.Failure e) {
      journal.count("error " + e.state);
      if (calm && e.state.equals("40001") && !repeatable) {
        journal.trouble(
            "refused, with no fault but planned flips: " + this + ": " + e.getMessage());
      }
      record(
          e.state.startsWith("08") && !inTransaction
              ? Call.Outcome.UNKNOWN
              : Call.Outcome.NO_EFFECT,
          e.state.equals(SNAPSHOT_TOO_OLD) && passed.getAsBoolean() ? "" : e.state,
          e.getMessage() + " (" + this + ")");
    }
    if (inTransaction || failedBlock) {
      slowestMicros = 0;
      run("ROLLBACK");
      if (slowestMicros > Checker.LONGEST_WAIT_MICROS) {
        journal.trouble("the ROLLBACK of " + this + " took " + slowestMicros / 1_000 + " ms");
      }
    }
  }

  /** For when its proxy died. */
  void cutShort() {
    timeStatement();
    record(Call.Outcome.UNKNOWN, "", "the proxy died");
  }

  private void record(Call.Outcome outcome, String state, String message) {
    Call call =
        new Call(
            kind,
            session,
            proxy.name,
            start,
            start,
            micros(),
            slowestMicros,
            outcome,
            state,
            message);
    journal.count(kind + (outcome == Call.Outcome.DONE ? "" : " " + outcome));
    journal.events.add(
        things.isEmpty() ? new Event.Write(call, id, touches) : new Event.Change(call, things));
    journal.events.add(new Event.Read(scans.isEmpty() ? call : call.answered(kind), scans));
  }

  Client.Answer run(String sql, long... parameters) {
    sentAtNanos = proxy.awakeNanos();
    sent.add(sql.substring(0, Math.min(sql.length(), 100)));
    running = true;
    try {
      return client.run(sql, parameters);
    } finally {
      timeStatement();
    }
  }

  /** Only the time in which its proxy stood still is excused. */
  private void timeStatement() {
    if (running) {
      slowestMicros = Math.max(slowestMicros, (proxy.awakeNanos() - sentAtNanos) / 1_000);
    }
    running = false;
  }

  void begin() {
    run("BEGIN");
    inTransaction = true;
  }

  void beginRepeatable() {
    repeatable = true;
    run("BEGIN ISOLATION LEVEL REPEATABLE READ");
    inTransaction = true;
  }

  void commit() {
    inTransaction = false;
    run("COMMIT");
  }

  /** Sends the rest of the transaction in one piece. */
  void commitAfter(List<String> statements) {
    inTransaction = false;
    try {
      run(String.join(";", statements) + "; COMMIT");
    } catch (Client.Failure e) {
      inTransaction = !e.state.startsWith("08");
      // A piece of unknown outcome fails at its first statement, and leaves its block open.
      failedBlock = e.state.equals("08007");
      throw e;
    }
  }

  /** Says that its writes must never show, whatever COMMIT answers. */
  void expectNoEffect() {
    mustNotCommit = true;
  }

  @Override
  public String toString() {
    return kind + " " + id + " since " + start + " " + sent;
  }
}
