package turntable.proxy.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.net.Deadline;
import turntable.net.EagerThreads;
import turntable.proxy.batch.Batches;
import turntable.proxy.batch.Desk;
import turntable.proxy.command.Errors;
import turntable.proxy.command.NamedStatements;
import turntable.proxy.command.Statements;
import turntable.proxy.dispatch.retry.Effect;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.execution.Answer;
import turntable.proxy.execution.Call;
import turntable.proxy.planning.Prepared;
import turntable.proxy.session.Session;
import turntable.proxy.wire.Connection;
import turntable.proxy.wire.ConnectionEnded;
import turntable.proxy.wire.Message;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.WorkMemory;

/** Answers a client's messages in order, from its login to its goodbye. */
final class Conversation {
  private static final Logger LOG = LoggerFactory.getLogger(Conversation.class);
  private final Session session;
  private final Connection connection;
  private final Inbox inbox;
  private final NamedStatements named;
  private final Tally tally;
  private final Statements statements;
  private final ExtendedQuery extended;
  private final WorkMemory memory;
  private final Tracing tracing;
  private final Desk desk;
  private final RetryBudget budget;
  private final Triage.Request request;
  private final Effect effect = new Effect();

  /** After an error in the extended protocol, everything up to the next Sync is ignored. */
  private boolean skipping;

  private boolean idle = true;

  /** A Parse or Bind stays in memory until its Execute. */
  private boolean finishedStatement;

  Conversation(
      Session session,
      Connection connection,
      NamedStatements named,
      Admission admission,
      Triage triage,
      Tally tally,
      Batches batches) {
    this.request = triage.new Request();
    this.named = named;
    this.tally = tally;
    this.inbox = new Inbox(session, connection, admission);
    this.session = session;
    this.budget =
        new RetryBudget(
            session.services().catalog()::leastRoundTripNanos,
            session.services().catalog()::keepsStalling);
    this.connection = connection;
    this.desk = new Desk(session, connection, named.statements(), named.portals(), budget, batches);
    this.statements = new Statements(session, named, connection);
    this.memory =
        new WorkMemory(
            session.services().memory(), this::checkCancelledInWait, Conversation::awaitMemory);
    memory.pauseBy(session::checkCancelled);
    this.tracing = new Tracing(session);
    this.extended = new ExtendedQuery(session, connection, inbox, named, statements);
  }

  /** Tells a client that has just logged in that it may begin. */
  void greet() {
    session.settings().report(connection.replies()::parameterStatus);
    connection.replies().backendKey(session.processId(), session.secret());
    session.ready(this::sayReady);
  }

  void run() {
    try {
      budget.during(() -> effect.during(() -> memory.during(this::answerMessages)));
    } catch (ConnectionEnded ended) {
      // A driver gives the last error to the statement that still lacks its ReadyForQuery.
      SqlException reason = ended.reason();
      throw reason == null ? ended : new ConnectionEnded(effect.explain(reason));
    } finally {
      memory.finish();
      request.end();
      inbox.leavePlace();
      tidyUp();
    }
  }

  private void sayReady() {
    session.settings().report(connection.replies()::parameterStatus);
    connection.replies().readyForQuery(session.transaction().status());
  }

  private void tidyUp() {
    try {
      new RetryBudget().during(statements::dropWhatRestsOnTemporaries);
    } catch (RuntimeException failure) {
      LOG.warn("A session's temporary objects could not be dropped: {}", failure.getMessage());
    }
  }

  private void answerMessages() {
    for (Message message = next(); message.type() != 'X'; message = next()) {
      if (idle && asksNothing(message)) {
        finishedStatement = true;
        connection.replies().flush();
        continue;
      }
      tracing.begin();
      char type = message.type();
      skipping &= type != 'S';
      // A Sync, with its commit, and a Flush or a Close belong to the statement before them.
      boolean follows = !idle && finishedStatement && "QPBDE".indexOf(type) >= 0;
      if (idle) {
        budget.begin(message.arrivedAt());
        beginRequest();
      } else if (follows) {
        goOnToNext(this::statementsQueued);
        beginStatement();
      }
      finishedStatement = skipping || (type != 'P' && type != 'B' && type != 'D');
      if (skipping) {
        continue;
      }
      boolean answeredWithReady = type == 'Q' || type == 'S' || type == 'F';
      long start = System.nanoTime();
      try {
        if (follows) {
          throwIfCancelWasMissed();
        }
        if ((type == 'Q' || type == 'P' || type == 'B' || type == 'E') && !inbox.awaitPlace()) {
          dropCancel();
        }
        awaitRoomForMessages();
        if ((type == 'P' || type == 'B' || type == 'Q') && !inbox.wasTurnedAway()) {
          Foresight.lookAhead(message, connection, session, named, statements, extended);
        }
        handle(message);
      } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
        connection.replies().error(fail(failure));
        skipping = !answeredWithReady;
        if (skipping) {
          connection.replies().flush();
        }
      }
      if (type == 'Q' || type == 'E') {
        tally.ran(System.nanoTime() - start);
        desk.countMiss();
      }
      if (answeredWithReady) {
        request.end();
        inbox.leavePlace();
        session.ready(this::sayReady);
        forgetAnswered();
        tracing.answered();
        desk.noteAnsweredBySession();
      }
      idle = answeredWithReady;
    }
  }

  private void beginRequest() {
    Desk.Begun begun = desk.takeBegun();
    if (begun == null) {
      session.clock().forgetCancel();
    }
    beginStatement();
    if (begun != null) {
      inbox.takeOver(begun);
      if (begun.lost() != null) {
        budget.noteLost(begun.lost());
      }
      session.clock().forgetCancel();
    }
  }

  /** A Flush, or the rest of a COPY that has failed. No ReadyForQuery need follow these. */
  private static boolean asksNothing(Message message) {
    return "dcf".indexOf(message.type()) >= 0
        || (message.type() == 'H' && message.body().length == 0);
  }

  private void goOnToNext(IntSupplier statementsLeft) {
    if (request.isGivenUp(
        budget.waitedNanos(), budget.remaining().remainingNanos(), statementsLeft)) {
      budget.expire();
    }
    budget.goOnToNext();
  }

  /** Those that will share this request's deadline. */
  private int statementsQueued() {
    return (int)
        StreamSupport.stream(connection.queued().spliterator(), false)
            .filter(message -> message.type() == 'E')
            .limit(Triage.MOST_STATEMENTS)
            .count();
  }

  /** Undoes the failed work, and gives the error that tells the truth about what remains. */
  private SqlException fail(Throwable failure) {
    effect.hearOf(failure);
    desk.noteFailure();
    connection.throwIfAborted();
    SqlException error = effect.explain(Errors.asSeenBy(session, Errors.forClient(failure)));
    dropCancel();
    session.transaction().fail();
    SqlException told = session.transaction().takeBackSessionLocks(error);
    tally.failed(told);
    session.traceFailure(told);
    return told;
  }

  /** For a cancel or a time-out that has been answered. */
  private void dropCancel() {
    session.clock().forgetCancel();
    session.clock().start(session.settings().values());
  }

  private void throwIfCancelWasMissed() {
    if (!effect.isMade()) {
      session.clock().throwIfCancelWasMissed();
    }
  }

  /** A piece's commit holds for each of its statements, also those whose turn has not come. */
  private void forgetAnswered() {
    effect.forget();
    statements.recallEffectOfPiece();
  }

  private void beginStatement() {
    forgetAnswered();
    session.transaction().beginStatement();
    session.clock().start(session.settings().values());
  }

  /** After its commit, a statement that obeyed could only say that its answer was lost. */
  private void checkCancelledInWait() {
    if (!effect.isMade()) {
      session.checkCancelled();
    }
  }

  private static void awaitMemory(Consumer<Deadline> wait) {
    try (RetryBudget step = RetryBudget.resume()) {
      wait.accept(step.deadline());
    }
  }

  private void awaitRoomForMessages() {
    long bytes = connection.bytesToWorkOn();
    if (bytes > 0) {
      memory.startHeavy();
      WorkMemory.expect(bytes);
    }
  }

  private Message next() {
    if (finishedStatement) {
      connection.release();
      memory.finish();
      EagerThreads.returnFromLongWork();
    } else {
      memory.rest();
    }
    while (idle && desk.mayLend()) {
      noteWaiting();
      desk.lend();
      if (!desk.settle(this::fail)) {
        break;
      }
      effect.forget();
    }
    boolean inBlock = session.transaction().inBlock();
    boolean rests = noteWaiting();
    long millis = idle ? session.settings().values().idleMillis(inBlock) : 0;
    if (millis > 0
        && !connection.await(new Deadline(desk.answeredAt() + MILLISECONDS.toNanos(millis)))) {
      throw new ConnectionEnded(
          inBlock
              ? new SqlException(
                  SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                  "terminating connection due to idle-in-transaction timeout")
              : new SqlException(
                  SqlState.IDLE_SESSION_TIMEOUT,
                  "terminating connection due to idle-session timeout"));
    }
    long arrivedAt = inbox.peek().arrivedAt();
    if (rests) {
      connection.seat().returnAfter(desk.restBefore(arrivedAt));
    }
    return connection.take();
  }

  /** Returns whether the next message will begin a transaction. */
  private boolean noteWaiting() {
    boolean inBlock = session.transaction().inBlock();
    boolean holdsNothing = !inBlock && !session.transaction().mayHoldLocks();
    EagerThreads.setCanWait(holdsNothing);
    if (idle && holdsNothing) {
      EagerThreads.beLateFrom(null);
      connection.seat().rest();
    } else {
      connection.seat().stayAwake();
    }
    connection.setBetweenTransactions(idle && !inBlock);
    return idle && holdsNothing;
  }

  private void handle(Message message) {
    boolean leavesPortal =
        switch (message.type()) {
          case 'B', 'D', 'E', 'C' -> false;
          case 'S' -> session.transaction().inBlock();
          default -> true;
        };
    if (leavesPortal) {
      extended.startBoundQuery();
    }
    switch (message.type()) {
      case 'Q' -> simpleQuery(message);
      case 'P' -> extended.parse(message);
      case 'B' -> extended.bind(message);
      case 'D' -> extended.describe(message);
      case 'E' -> extended.execute(message);
      case 'C' -> extended.close(message);
      case 'H' -> {
        message.requireEnd();
        connection.replies().flush();
      }
      case 'S' -> {
        message.requireEnd();
        session.transaction().showOwnWrites();
        statements.endImplicitTransaction();
      }
      case 'F' -> throw SqlException.unsupported("the function call message");
      // The rest of a COPY that has already failed.
      case 'd', 'c', 'f' -> {}
      default ->
          throw new ConnectionEnded(
              Message.violation("invalid frontend message type " + (int) message.type()));
    }
  }

  private void simpleQuery(Message message) {
    String text = message.readString();
    message.requireEnd();
    inbox.arrive(text);
    named.statements().close("");
    named.portals().close("");
    List<Supplier<Prepared>> script = statements.parseScript(text);
    if (script.isEmpty()) {
      statements.endImplicitTransaction();
      connection.replies().emptyQuery();
    }
    for (int i = 0; i < script.size(); i++) {
      boolean last = i == script.size() - 1;
      if (i > 0) {
        int left = script.size() - i;
        goOnToNext(() -> left);
        beginStatement();
        throwIfCancelWasMissed();
      }
      session.transaction().touch(session.statementTime());
      if (script.size() > 1) {
        session.transaction().openImplicitBlock();
      }
      String tag =
          runWhole(
              script.get(i).get(),
              new Call(
                  List.of(),
                  null,
                  session.transaction().placeOfNext(last && statements.nothingAwaitsCommit())));
      session.transaction().showOwnWrites();
      // A failed commit must not follow a tag that says the statement succeeded.
      if (last) {
        statements.endImplicitTransaction();
      }
      connection.replies().commandComplete(tag);
    }
  }

  private String runWhole(Prepared statement, Call call) {
    session.startRunning(session.newCancellation());
    try (Answer answer = statements.execute(statement, call)) {
      if (answer.fields() != null) {
        connection.replies().rowDescription(answer.fields());
      }
      return answer.tag(ExtendedQuery.send(answer.rows(), connection.replies()));
    } finally {
      session.stopRunning();
    }
  }
}
