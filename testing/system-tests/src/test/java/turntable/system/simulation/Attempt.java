package turntable.system.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event;
import turntable.bench.faults.history.Event.Scan;
import turntable.bench.faults.history.Event.Touch;
import turntable.catalog.api.Engine;
import turntable.catalog.simulation.World;
import turntable.proxy.dispatch.Dispatcher;
import turntable.proxy.dispatch.StalePlanException;
import turntable.proxy.dispatch.Transaction;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** One operation of one client: it runs statements, times them, and records how it ended. */
final class Attempt {
  final long id;
  final Dispatcher dispatcher;
  final List<Touch> touches = new ArrayList<>();
  final List<Scan> scans = new ArrayList<>();
  private final World world;
  final Books books;
  private final Journal journal;
  private final String kind;
  private final int session;
  private final String proxy;
  private final long start;
  private Transaction transaction;
  private boolean committing;
  private boolean mustNotCommit;
  private long slowestMicros;

  Attempt(
      World world,
      Books books,
      Journal journal,
      Dispatcher dispatcher,
      String kind,
      int session,
      String proxy,
      long id) {
    this.proxy = proxy;
    this.world = world;
    this.books = books;
    this.journal = journal;
    this.dispatcher = dispatcher;
    this.kind = kind;
    this.session = session;
    this.id = id;
    start = micros();
  }

  private long micros() {
    return world.now() / 1_000;
  }

  void perform(Runnable script) {
    try {
      script.run();
      record(mustNotCommit ? Call.Outcome.NO_EFFECT : Call.Outcome.DONE, "", "");
    } catch (StalePlanException _) {
      // A session would bind the statement again.
      record(Call.Outcome.NO_EFFECT, "", "stale plan");
    } catch (SqlException e) {
      journal.count("error " + e.state().code());
      boolean unknown =
          e.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN
              && (transaction == null || committing);
      // With no retention, clean-up may pass a statement before its proxy has reported it.
      record(
          unknown ? Call.Outcome.UNKNOWN : Call.Outcome.NO_EFFECT,
          e.state() == SqlState.SNAPSHOT_TOO_OLD ? "" : e.state().code(),
          e.getMessage());
    } finally {
      if (transaction != null) {
        transaction.rollback();
      }
    }
  }

  /** For when its proxy died. */
  void cutShort() {
    record(Call.Outcome.UNKNOWN, "", "the proxy died");
  }

  private void record(Call.Outcome outcome, String state, String message) {
    Call call =
        new Call(
            kind, session, proxy, start, start, micros(), slowestMicros, outcome, state, message);
    journal.count(kind + (outcome == Call.Outcome.DONE ? "" : " " + outcome));
    journal.events.add(new Event.Write(call, id, touches));
    journal.events.add(new Event.Read(call, scans));
  }

  Books.Answer run(String sql, long... parameters) {
    return runOn(null, sql, parameters);
  }

  Books.Answer runOn(Engine engine, String sql, long... parameters) {
    return timed(
        () -> books.run(transaction == null ? dispatcher : transaction, engine, sql, parameters));
  }

  Transaction begin(Transaction.Isolation isolation) {
    transaction = dispatcher.begin(isolation);
    return transaction;
  }

  void commit() {
    committing = true;
    var _ = timed(transaction::commit);
  }

  /** Says that its writes must never show, whatever COMMIT answers. */
  void expectNoEffect() {
    mustNotCommit = true;
  }

  private <T> T timed(Supplier<T> statement) {
    long since = micros();
    try {
      return statement.get();
    } finally {
      slowestMicros = Math.max(slowestMicros, micros() - since);
    }
  }

  @Override
  public String toString() {
    return kind + " " + id + " since " + start;
  }
}
