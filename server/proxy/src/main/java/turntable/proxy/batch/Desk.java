package turntable.proxy.batch;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.ReadBatch;
import turntable.engineapi.Terms;
import turntable.engineapi.WriteBatch;
import turntable.metadata.Entries;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.proxy.cursor.Cursor;
import turntable.proxy.cursor.Portal;
import turntable.proxy.cursor.Portals;
import turntable.proxy.dispatch.commit.Committing;
import turntable.proxy.dispatch.fleet.OpenWork;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.execution.Answer;
import turntable.proxy.plan.Shortcut;
import turntable.proxy.planning.BindMessage;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.PreparedStatements;
import turntable.proxy.session.Session;
import turntable.proxy.settings.Values;
import turntable.proxy.transaction.TransactionState;
import turntable.proxy.wire.Connection;
import turntable.proxy.wire.ConnectionEnded;
import turntable.proxy.wire.Replies;
import turntable.sql.SqlException;
import turntable.sql.memory.Effort;
import turntable.sql.parse.FirstWord;
import turntable.sql.parse.Parser;
import turntable.sql.syntax.Statement;
import turntable.sql.type.Environment;
import turntable.sql.type.IntervalStyle;
import turntable.sql.type.SqlType;

/**
 * Where an idle session leaves itself to its network thread. The public methods are for the
 * session's own thread, and the others for the round that has borrowed it.
 */
public final class Desk implements ClientRequest.Meanings {
  private static final Logger LOG = LoggerFactory.getLogger(Desk.class);

  /** The usual spellings. Any other goes to the session's thread. */
  private static final Map<String, Statement.TransactionControl> CONTROLS =
      Stream.of("BEGIN", "START TRANSACTION", "COMMIT", "END", "ROLLBACK")
          .flatMap(word -> Stream.of(word, word.toLowerCase(Locale.ROOT)))
          .flatMap(word -> Stream.of(word, word + ";"))
          .collect(
              Collectors.toUnmodifiableMap(
                  text -> text,
                  text -> (Statement.TransactionControl) Parser.parseStatement(text)));

  private static final int LONGEST_CONTROL = 20;

  /** A request that a batch gave back after it had begun. {@code place} has been admitted. */
  public record Begun(Reception.@Nullable Place place, boolean refused, @Nullable Member lost) {}

  private record Left(ClientRequest request, Miss reason, Unsettled what) {}

  private record Lesson(String text, List<SqlType> declared) {}

  private record WithoutClock(ZoneId timeZone, IntervalStyle intervalStyle) implements Environment {
    @Override
    public long transactionTime() {
      throw new MissedException(Miss.KIND);
    }

    @Override
    public long statementTime() {
      return transactionTime();
    }
  }

  final Session session;
  final Batches batches;
  final RetryBudget budget;
  private final TransactionState transaction;
  private final Connection connection;
  private final PreparedStatements statements;
  private final Portals portals;
  private Batches.@Nullable Rounds rounds;

  /** Those under which it was lent. The end of a transaction may bring others back. */
  private Values settings;

  private Decisions.@Nullable Audience audience;

  /** Stands for the entries under which the audience was found. */
  private @Nullable Object audienceUnder;

  /** Those of the request that is being read, which a session must not keep alive. */
  private @Nullable Entries entries;

  private long answeredAt = System.nanoTime();
  private long transactionArrivedAt = answeredAt;
  private long lastTransactionNanos;
  private boolean isInStep;
  private Miss miss = Miss.SESSION;
  private @Nullable Lesson lesson;
  private @Nullable Begun begun;

  /** Null unless the session's thread must settle this before anything else. */
  private @Nullable Left left;

  /** The last statement, if its unnamed portal would still be open. */
  private ClientRequest.@Nullable Part lastBound;

  public Desk(
      Session session,
      Connection connection,
      PreparedStatements statements,
      Portals portals,
      RetryBudget budget,
      Batches batches) {
    this.session = session;
    this.transaction = session.transaction();
    this.connection = connection;
    this.statements = statements;
    this.portals = portals;
    this.budget = budget;
    this.batches = batches;
    this.settings = session.settings().values();
  }

  public boolean mayLend() {
    return !connection.hasNext() && allowsBatches();
  }

  /** A read that is forced to engine A must be noted as a need of it. */
  private boolean allowsBatches() {
    Values now = session.settings().values();
    return transaction.isPlain()
        && batches.services.catalog().version() >= Math.max(ReadBatch.SINCE, WriteBatch.SINCE)
        && Shortcut.BATCH.allows(session.host().state().conditions())
        && now.forcedEngine() != Engine.A
        && now.terms().batchRows() != Terms.ALWAYS_BATCH
        && now.traceOneIn() == 0
        && portals.areAllFinished()
        && !session.listens();
  }

  /** Returns once the session's thread is needed, or one of its idle time-outs may have passed. */
  public void lend() {
    settings = session.settings().values();
    audienceUnder = null;
    rounds = batches.roundsOn(connection.seat().strand());
    long first = settings.idleMillis(false);
    long second = settings.idleMillis(true);
    long millis = first == 0 || second == 0 ? Math.max(first, second) : Math.min(first, second);
    connection.lend(
        () -> round().welcome(this),
        millis == 0 ? null : Deadline.after(Duration.ofMillis(millis)));
    reopenPortal();
  }

  /**
   * After {@link #lend}, and before anything else: ends the doubt about a write or a commit that a
   * batch has left. Returns whether there was one. See {@link Unsettled#settle}.
   */
  public boolean settle(Function<Throwable, SqlException> explain) {
    Left due = left;
    if (due == null) {
      return false;
    }
    left = null;
    budget.begin(due.request().arrivedAt);
    due.what().settle(due.reason(), explain);
    reopenPortal();
    return true;
  }

  /** The one that takes its next request. */
  Round round() {
    Batches.Rounds both = requireNonNull(rounds);
    return transaction.writtenSteps() == null ? both.paced() : both.urgent();
  }

  /** For work that must be known as this session's, as it would be on its own thread. */
  void asSession(Runnable work) {
    ScopedValue.where(
            OpenWork.HOLDER, new OpenWork.Holder(session.databaseId(), session.processId()))
        .run(() -> budget.during(work));
  }

  /** The client may still describe it, or ask it for more rows. */
  private void reopenPortal() {
    ClientRequest.Part part = lastBound;
    lastBound = null;
    if (part != null && part.statement != null) {
      Portal portal =
          new Portal(
              part.statement, part.text, part.arguments, part.binary, session.newCancellation());
      Answer none =
          new Answer(
              part.statement instanceof Planned query ? query.fields() : null,
              () -> null,
              rows -> (part.choice == null ? "" : part.choice.decision().tag) + rows);
      var _ =
          portal.start(() -> new Cursor(none, Cursor.Scrolling.NEVER, false, session)).forward(1);
      portals.put("", portal);
    }
  }

  /** When the client last heard that it may send more, by the nanosecond clock. */
  public long answeredAt() {
    return answeredAt;
  }

  /**
   * For how long the client counts as having rested, if a transaction's first message came then.
   * Part of its last wait counts, as a round adds little to a long one. In a backlog no one rests,
   * and rounds would otherwise end just when they save the most.
   */
  public long restBefore(long arrivedAt) {
    if (arrivedAt != transactionArrivedAt) {
      lastTransactionNanos = answeredAt - transactionArrivedAt;
      transactionArrivedAt = arrivedAt;
    }
    return arrivedAt - answeredAt + lastTransactionNanos / 4;
  }

  public @Nullable Begun takeBegun() {
    Begun taken = begun;
    begun = null;
    return taken;
  }

  /** For each statement that the session's thread runs. */
  public void countMiss() {
    batches.count(miss);
  }

  /**
   * For each ReadyForQuery of the session's thread. A statement that a batch lacked is learned once
   * the session allows batches.
   */
  public void noteAnsweredBySession() {
    answeredAt = System.nanoTime();
    miss = Miss.SESSION;
    Lesson due = lesson;
    if (due != null && allowsBatches()) {
      lesson = null;
      learn(due);
    }
  }

  /** A statement that has failed may have no plan, and to make one may take as long again. */
  public void noteFailure() {
    lesson = null;
  }

  /** This may bind and rewrite, so the session's time limit and cancel requests end it. */
  private void learn(Lesson due) {
    session.clock().start(session.settings().values());
    try {
      batches.decisions.learn(due.text(), due.declared(), session);
    } catch (SqlException | RerunException | Effort.Stopped | StackOverflowError _) {
      // Its next run will try again.
    } finally {
      session.clock().pause();
    }
  }

  /** Answers what needs no engine, and returns the statement that follows, if there is one. */
  @Nullable BatchedStatement read(BriefWork brief) {
    try {
      while (connection.hasNext() && !connection.needsOwnThread()) {
        ClientRequest request = brief.compute(this::nextRequest);
        Choice choice = request.last().choice;
        if (choice != null) {
          BatchedStatement statement = brief.compute(() -> statementOf(request, choice));
          lesson = null;
          beginStep(request);
          return statement;
        }
        if (request.last().control instanceof Statement.Commit
            && transaction.writtenSteps() != null) {
          beginStep(request);
          commit(request);
          return null;
        }
        control(request);
      }
      rest();
    } catch (RuntimeException | StackOverflowError failure) {
      giveBack(reasonFor(failure), null, null);
    } finally {
      entries = null;
    }
    return null;
  }

  /** A transaction's end may have brought back an idle time-out, which only its thread keeps. */
  private void rest() {
    if (session.settings().values().equals(settings)) {
      connection.lendOn();
    } else {
      connection.giveBack();
    }
  }

  /**
   * A request's time in a batch is a step under the session's deadline, as on the general path.
   * Those who wait for its locks also tell by this a slow proxy from a client that keeps them.
   */
  private void beginStep(ClientRequest request) {
    budget.begin(request.arrivedAt);
    budget.openStep();
    isInStep = true;
    budget.requireTime();
  }

  /** A batch commits only with time to spare. The general path knows what will do with less. */
  void requireTimeToCommit() {
    if (budget.deadline().remainingNanos() < TimeLimits.LEAST_FOR_COMMIT.toNanos()) {
      throw new MissedException(Miss.TROUBLE);
    }
    budget.requireTimeToCommit();
  }

  private void endStep() {
    if (isInStep) {
      isInStep = false;
      budget.close();
    }
  }

  private BatchedStatement statementOf(ClientRequest request, Choice choice) {
    Decisions.Audience own = requireNonNull(audience);
    Entries known = requireNonNull(entries);
    if (!choice.decision().model.writes()) {
      return new BatchedRead(this, request, own, known);
    }
    if (transaction.inBlock()
        ? transaction.modes().readOnly()
        : transaction.mayHoldLocks()
            || settings.defaultReadOnly()
            || !settings.defaultIsolation().equals("read committed")) {
      throw new MissedException(Miss.SESSION);
    }
    if (!transaction.inBlock() && request.parts.size() == 1) {
      return new LoneWrite(this, request, own, known);
    }
    // The whole transaction may be here, and then does better as one piece.
    if (transaction.mayGoOnAsPiece()
        && connection.received() - connection.taken() > request.messages) {
      throw new MissedException(Miss.MESSAGES);
    }
    return new StagedWrite(this, request, own, known);
  }

  private void commit(ClientRequest request) {
    Round round = round();
    requireTimeToCommit();
    arrive(request);
    keepStatements(request);
    Committing.Submitted submitted = null;
    try {
      submitted = budget.computing(transaction::submitAtOnce);
    } finally {
      if (submitted == null) {
        forgetStatements(request);
      }
    }
    if (submitted == null) {
      throw new MissedException(Miss.SESSION);
    }
    round.await(new BatchedCommit(this, request, submitted), this);
  }

  static Miss reasonFor(Throwable failure) {
    if (failure instanceof MissedException missed) {
      return missed.reason;
    }
    if (!(failure instanceof SqlException || failure instanceof ConnectionEnded)) {
      LOG.warn("A statement could not run in a batch", failure);
    }
    return Miss.TROUBLE;
  }

  private ClientRequest nextRequest() {
    // Its own batches may have made its transaction too large.
    if (!session.settings().values().equals(settings) || !transaction.isPlain()) {
      throw new MissedException(Miss.SESSION);
    }
    entries = transaction.view().soundEntries();
    ClientRequest request = new ClientRequest(connection, statements, this);
    boolean begins = request.parts.getFirst().control instanceof Statement.Begin;
    boolean ends = request.last().control != null && !begins;
    // Out of place, each of these gives a warning.
    if (transaction.inBlock() ? begins : ends) {
      throw new MissedException(Miss.MESSAGES);
    }
    if (begins && !settings.defaultIsolation().equals("read committed")) {
      throw new MissedException(Miss.SESSION);
    }
    if (!transaction.inBlock() && !connection.seat().staysAfter(restBefore(request.arrivedAt))) {
      throw new MissedException(Miss.SEAT);
    }
    return request;
  }

  @Override
  public Statement.@Nullable TransactionControl controlIn(String text) {
    return text.length() > LONGEST_CONTROL ? null : CONTROLS.get(text);
  }

  @Override
  public Choice choose(String text, List<SqlType> declared) {
    Entries known = requireNonNull(entries);
    if (audience == null || !known.stamp().equals(audienceUnder)) {
      audience = batches.decisions.audienceOf(session);
      // The session may have worked its scope out under newer ones.
      if (!known.equals(transaction.entries())) {
        throw new MissedException(Miss.DEFINITIONS);
      }
      audienceUnder = known.stamp();
    }
    Choice choice = batches.decisions.find(text, declared, audience, known);
    boolean mayRun = choice != null || FirstWord.startsQueryOrWrite(text);
    lesson = mayRun ? new Lesson(text, declared) : null;
    if (choice == null) {
      throw new MissedException(mayRun && !batches.decisions.isUnfit(text) ? Miss.NEW : Miss.KIND);
    }
    return choice;
  }

  @Override
  public Environment environment() {
    return new WithoutClock(settings.zone(), settings.intervalStyle());
  }

  Values settings() {
    return settings;
  }

  private void control(ClientRequest request) {
    Statement.TransactionControl command = requireNonNull(request.last().control);
    if (command instanceof Statement.Begin) {
      arrive(request);
      keepStatements(request);
      transaction.openBlock();
    } else {
      keepStatements(request);
      if (!transaction.endAtOnce(command instanceof Statement.Commit)) {
        forgetStatements(request);
        throw new MissedException(Miss.SESSION);
      }
      arrive(request);
      transaction.rollback();
    }
    reply(request, new byte[0], 0, 0);
  }

  /** Shows the request as running. {@link #giveBack} undoes that. */
  void arrive(ClientRequest request) {
    session.clock().forgetCancel();
    session.arrive(request.last().text);
  }

  /** Throws, with no lasting effect, unless the read's rows may leave. */
  void finish(ClientRequest request, long[] tableIds, ReadPoint point, int rows) {
    boolean begins = request.parts.size() > 1;
    boolean inBlock = begins || transaction.inBlock();
    int limit = request.last().limit;
    if (limit > 0 && (rows > limit || (rows == limit && inBlock))) {
      throw new MissedException(Miss.SIZE);
    }
    if (inBlock && !transaction.locks().keepForReadAt(tableIds, point)) {
      throw new MissedException(Miss.DEFINITIONS);
    }
    keepStatements(request);
    if (inBlock) {
      goOnInBlock();
    } else {
      transaction.rollback();
    }
  }

  /** Throws unless a write in a transaction may be answered. */
  void finishWrite(long tableId) {
    if (!transaction.locks().noteWriteOf(tableId)) {
      throw new MissedException(Miss.DEFINITIONS);
    }
    goOnInBlock();
  }

  private void goOnInBlock() {
    transaction.openBlock();
    transaction.countStatement();
    transaction.modes().noteQueried();
  }

  /** The unnamed one waits for the reply, since a request that runs again needs the old one. */
  void keepStatements(ClientRequest request) {
    request.closed.forEach(statements::close);
    try {
      for (ClientRequest.Part part : request.parts) {
        if (part.parsedAs != null && !part.parsedAs.isEmpty()) {
          statements.put(part.parsedAs, requireNonNull(part.statement));
        }
      }
    } catch (SqlException refused) {
      forgetStatements(request);
      throw refused;
    }
  }

  void forgetStatements(ClientRequest request) {
    for (ClientRequest.Part part : request.parts) {
      if (part.parsedAs != null && !part.parsedAs.isEmpty()) {
        statements.close(part.parsedAs);
      }
    }
  }

  /** Takes the request's messages, and answers them all. {@code count} is that of the tag. */
  void reply(ClientRequest request, byte[] dataRows, long count, long nanos) {
    reply(
        request,
        nanos,
        (part, replies) -> {
          if (part.control != null) {
            replies.commandComplete(tagOf(part.control));
            return;
          }
          replies.encoded(dataRows);
          Decision decision = requireNonNull(part.choice).decision();
          if (part.limit > 0 && count == part.limit && decision.description != null) {
            replies.portalSuspended();
          } else {
            replies.commandComplete(decision.tag + count);
          }
        });
  }

  /** For a request that may have committed, and so cannot be run again to find its error. */
  void replyWithError(ClientRequest request, SqlException error, long nanos) {
    reply(request, nanos, (_, replies) -> replies.error(error));
  }

  private void reply(
      ClientRequest request, long nanos, BiConsumer<ClientRequest.Part, Replies> result) {
    endStep();
    connection.drop(request.messages);
    if (request.isSimple) {
      statements.close("");
    }
    portals.close("");
    lastBound = transaction.inBlock() ? request.last() : null;

    Replies replies = connection.replies();
    request.closed.forEach(_ -> replies.closeComplete());
    for (ClientRequest.Part part : request.parts) {
      if (part.parsedAs != null) {
        if (part.parsedAs.isEmpty()) {
          statements.put("", requireNonNull(part.statement));
        }
        replies.parseComplete();
      }
      if (part.isBound) {
        replies.bindComplete();
      }
      if (part.isDescribed) {
        describe(part, replies);
      }
      if (part.equals(request.last())) {
        result.accept(part, replies);
        batches.countServed(nanos);
      } else {
        replies.commandComplete(tagOf(requireNonNull(part.control)));
        batches.countServed(0);
      }
    }

    session.ready(() -> {
      session.settings().report(replies::parameterStatus);
      replies.readyForQuery(transaction.status());
    });
    connection.setBetweenTransactions(!transaction.inBlock());
    answeredAt = System.nanoTime();
  }

  private static String tagOf(Statement.TransactionControl command) {
    return command instanceof Statement.Begin begin
        ? begin.tag()
        : command instanceof Statement.Commit ? "COMMIT" : "ROLLBACK";
  }

  private static void describe(ClientRequest.Part part, Replies replies) {
    Choice choice = part.choice;
    Replies.Description description = choice == null ? null : choice.decision().description;
    if (choice == null || description == null) {
      replies.noData();
    } else {
      replies.rowDescription(
          description, choice::tableOidOf, column -> BindMessage.isBinary(part.binary, column));
    }
  }

  /** After a reply. Returns whether another request waits, for which it keeps the session. */
  boolean hasMore() {
    if (connection.hasNext()) {
      return true;
    }
    rest();
    return false;
  }

  /** The session stays active, and its messages stay queued. */
  void leaveUnsettled(ClientRequest request, Miss reason, Unsettled what) {
    endStep();
    left = new Left(request, reason, what);
    connection.giveBack();
  }

  /** {@code unlearned} is a statement whose decision the general path should renew. */
  void giveBack(Miss reason, @Nullable Begun state, ClientRequest.@Nullable Part unlearned) {
    if (unlearned != null && unlearned.choice != null) {
      lesson = new Lesson(unlearned.text, unlearned.choice.decision().mould.declared());
    } else if (reason != Miss.NEW && reason != Miss.KIND && reason != Miss.DRIFT) {
      lesson = null;
    }
    endStep();
    miss = reason;
    begun = state;
    session.takeBackArrival();
    connection.giveBack();
  }
}
