package turntable.proxy.protocol;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import turntable.net.Deadline;
import turntable.net.EagerThreads;
import turntable.net.Share;
import turntable.proxy.batch.Desk;
import turntable.proxy.batch.Reception;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.session.Session;
import turntable.proxy.wire.Connection;
import turntable.proxy.wire.Message;
import turntable.sql.SqlException;
import turntable.sql.memory.WorkMemory;
import turntable.sql.parse.FirstWord;

/** A client's messages, and their place among those that the proxy works on. */
final class Inbox {
  private final Session session;
  private final Connection connection;
  private final Admission admission;

  /** Held from the first message that asks for work until ReadyForQuery. */
  private Reception.@Nullable Place ticket;

  /** The wait for a place, if that was cancelled or too long. */
  private @Nullable Cancellation turnedAway;

  Inbox(Session session, Connection connection, Admission admission) {
    this.session = session;
    this.connection = connection;
    this.admission = admission;
    session.whenQueueing(this::letPlaceLapse);
  }

  private void letPlaceLapse() {
    if (ticket instanceof Admission.Ticket own) {
      own.lapse();
    }
  }

  /** The client's next message. The wait for it is no part of any statement's time. */
  Message peek() {
    if (connection.hasNext()) {
      return connection.peek();
    }
    session.clock().pause();
    Message next = connection.peek();
    session.clock().forgetCancel();
    session.clock().resume(session.settings().values());
    return next;
  }

  /** Whether the next message arrives in time, and is a Sync. The wait is no statement's either. */
  boolean syncFollows(Duration patience) {
    if (!connection.hasNext()) {
      session.clock().pause();
      boolean arrived = connection.await(Deadline.after(patience));
      session.clock().resume(session.settings().values());
      session.clock().throwIfCancelWasMissed();
      if (!arrived) {
        return false;
      }
    }
    return connection.peek().isSync();
  }

  /**
   * Starts work on a statement. Without a place, queries and writes are refused. Anything else
   * still runs: a driver sends what follows a BEGIN or a SET without waiting for its answer.
   */
  void arrive(String text) {
    session.arrive(text);
    if (turnedAway != null && FirstWord.startsQueryOrWrite(text)) {
      turnedAway.throwIfCancelled();
      throw Admission.refusal();
    }
  }

  /** Returns false if it was turned away. */
  boolean awaitPlace() {
    Share share = session.share();
    EagerThreads.setShare(share);
    requireNonNull(WorkMemory.current()).setShare(share);
    // Others may be waiting for a transaction's locks, so it never queues.
    if (turnedAway != null || ticket != null || session.transaction().mayHoldLocks()) {
      return turnedAway == null;
    }
    Admission.Ticket turn = admission.arrive(share);
    ticket = turn;
    if (turn.isAdmitted()) {
      return true;
    }
    Cancellation cancellation = new Cancellation();
    session.startRunning(cancellation);
    boolean admitted = RetryBudget.waitFor(_ -> turn.await(cancellation::cancelled));
    session.stopRunning();
    turnedAway = admitted && !cancellation.cancelled() ? null : cancellation;
    return turnedAway == null;
  }

  /** For a request that a batch had begun. It keeps its place, or its refusal, and any cancel. */
  void takeOver(Desk.Begun begun) {
    ticket = begun.place();
    SqlException cancel = session.clock().missedCancel();
    if (cancel != null || begun.refused()) {
      turnedAway = new Cancellation();
      if (cancel != null) {
        turnedAway.cancel(cancel);
      }
    }
  }

  /** Its writes will be refused, so none may run ahead of its turn. */
  boolean wasTurnedAway() {
    return turnedAway != null;
  }

  void leavePlace() {
    if (ticket != null) {
      ticket.leave();
      ticket = null;
    }
    turnedAway = null;
  }
}
