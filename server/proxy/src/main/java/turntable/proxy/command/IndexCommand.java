package turntable.proxy.command;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.TableHead;
import turntable.engineapi.CandidateCheck.Reached;
import turntable.engineapi.LockMode;
import turntable.metadata.Item;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.proxy.ddl.SchemaChanges;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.table.Candidate;
import turntable.proxy.dispatch.IndexBuilding;
import turntable.proxy.dispatch.lock.Lockable;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.retry.Attempt;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.Effect;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.retry.Reruns;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.proxy.execution.Answer;
import turntable.proxy.execution.Call;
import turntable.proxy.execution.Executor;
import turntable.proxy.planning.Planned.Recipe;
import turntable.proxy.planning.Planning;
import turntable.proxy.rows.RowSource;
import turntable.proxy.session.Session;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.proxy.transaction.TransactionState;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.SchemaChange.CreateIndex;

/**
 * One statement that makes or drops an index while writes go on. Where rows could stop an index, it
 * is first built as a {@link Candidate}. The whole table is checked with no lock, then in shrinking
 * rounds the rows that have changed since, and only the last few under the lock that makes it.
 */
final class IndexCommand {
  private static final Logger LOG = LoggerFactory.getLogger(IndexCommand.class);

  /** A smaller table is checked under the lock, in some tens of milliseconds. */
  private static final long MIN_ROWS = 20_000;

  /** Large writes or changes of columns may keep overtaking. Then the lock is kept throughout. */
  private static final int MAX_WHOLE_CHECKS = 4;

  private static final int MAX_ROUNDS = 20;
  private static final Duration SHORT_ROUND = Duration.ofMillis(50);

  private static final Duration PAUSE_SLICE = Duration.ofMillis(20);
  private static final int WITHDRAW_WAIT_MILLIS = 200;

  /** Says that the whole table must be checked again. */
  private static final class Overtaken extends RuntimeException {
    Overtaken() {
      super(null, null, false, false);
    }
  }

  private final Session session;
  private final TransactionState transaction;
  private final Planning planning;
  private final Executor executor;
  private final SchemaCommands schema;
  private final Call call;

  /** Runs in the transaction that makes or drops the index. */
  private final Runnable beforeCommit;

  private LockMode tableMode = LockMode.SHARE;
  private Reached reached = Reached.NOWHERE;

  /** The tables that its last commit gave an index. */
  private List<Long> indexed = List.of();

  IndexCommand(CommandContext context, SchemaCommands schema, Call call, Runnable beforeCommit) {
    this.session = context.session();
    this.transaction = session.transaction();
    this.planning = context.planning();
    this.executor = context.executor();
    this.schema = schema;
    this.call = call;
    this.beforeCommit = beforeCommit;
  }

  Answer dropConcurrently(SchemaChange.Drop drop) {
    transaction.requireAlone("DROP INDEX CONCURRENTLY");
    tableMode = LockMode.EXCLUSIVE;
    return Answer.done(commit(true, editor -> SchemaChanges.apply(drop, editor)));
  }

  Answer create(CreateIndex create) {
    if (create.concurrently()) {
      transaction.requireAlone("CREATE INDEX CONCURRENTLY");
    } else if (!call.place().isAlone()) {
      return schema.change(create, List.of(), call);
    }
    Candidate candidate = propose(create);
    try {
      for (int checks = 1; candidate != null && !tryToAccept(candidate, create); checks++) {
        if (checks == MAX_WHOLE_CHECKS) {
          commit(create.concurrently(), editor -> SchemaChanges.apply(create, editor));
          break;
        }
        candidate = candidate.table(editor()) != null ? candidate : propose(create);
      }
    } finally {
      if (candidate != null) {
        withdraw(candidate);
      }
    }
    schema.awaitIndexes(indexed);
    return Answer.done("CREATE INDEX");
  }

  /** Null if the index has been made without one. */
  private @Nullable Candidate propose(CreateIndex create) {
    return this.<@Nullable Candidate>commit(
        create.concurrently(),
        editor -> {
          Item table = editor.findRelation(create.table());
          TableHead head =
              table == null || table.partitioning() != null || table.partition() != null
                  ? null
                  : head(table.id());
          if (head != null && head.rows() >= MIN_ROWS) {
            return Candidate.propose(create, editor);
          }
          SchemaChanges.apply(create, editor);
          return null;
        });
  }

  private boolean tryToAccept(Candidate candidate, CreateIndex create) {
    try {
      building(candidate).await();
      checkWhole(candidate);
      return commit(
          create.concurrently(),
          editor -> {
            Item table = tableOf(candidate, editor);
            if (!table.equals(editor.findRelation(create.table()))) {
              throw new Overtaken();
            }
            for (int round = 0; round < MAX_ROUNDS; round++) {
              Deadline soon = Deadline.after(SHORT_ROUND);
              checkChanges(candidate, table);
              if (!soon.passed()) {
                break;
              }
            }
            candidate.accept(create, editor);
            checkChanges(candidate, table);
            return true;
          });
    } catch (Overtaken _) {
      transaction.discardWork();
      return false;
    }
  }

  private void checkWhole(Candidate candidate) {

    TableHead head = head(candidate.tableId());
    Editor editor = editor();
    tableOf(candidate, editor);
    reached = new Reached(requireNonNull(head).version(), 0);
    candidate.check(editor, query -> anyRow(query, candidate));
  }

  /** With no lock, the query's names may have come to mean something else. */
  private boolean anyRow(String query, Candidate candidate) {
    try {
      Planning.Confirmed confirmed =
          planning.confirm(planning.plan(Recipe.of(query, List.of())), PlaceInTransaction.ALONE);
      Relation read = confirmed.plan().bound().relations().getFirst();
      if (!(read.definition() instanceof Definition.Table table)
          || !table.indexes().contains(candidate.index())) {
        throw new Overtaken();
      }
      try (Result result = executor.engines().dispatch(confirmed)) {
        return RowSource.of(result).next() != null;
      }
    } catch (RerunException _) {
      throw new Overtaken();
    } finally {
      transaction.discardWork();
    }
  }

  private void checkChanges(Candidate candidate, Item table) {
    reached =
        building(candidate)
            .check(
                table.table(),
                table.entry().definedAt(),
                candidate.index(),
                candidate.unique(),
                reached);
    if (reached.equals(Reached.NOWHERE)) {
      throw new Overtaken();
    }
  }

  /** It also follows a cancel, so it has a cancellation of its own, and it never fails. */
  private void withdraw(Candidate candidate) {
    try {
      transaction.discardWork();
      Editor editor = editor();
      Item table = candidate.table(editor);
      if (table != null) {
        Cancellation brief = new Cancellation();
        brief.limitLockWaits(WITHDRAW_WAIT_MILLIS);
        transaction
            .work()
            .lock(
                new Lockable(editor.entries().asRelation(table), table.entry().definedAt()),
                LockMode.SHARE,
                false,
                brief);
        candidate.withdraw(editor);
        Effect.aside(transaction::commitWork);
      }
    } catch (SqlException | RpcException | StalePlanException e) {
      LOG.info("Table {} keeps the files of an index that was not made", candidate.tableId(), e);
      transaction.discardWork();
    }
  }

  /** Stages a change and commits it, again whenever another session's has come first. */
  private <T extends @Nullable Object> T commit(boolean concurrently, Function<Editor, T> change) {
    try (Attempts attempts = new Attempts(session, true)) {
      return commit(concurrently, change, attempts);
    }
  }

  private <T extends @Nullable Object> T commit(
      boolean concurrently, Function<Editor, T> change, Attempts attempts) {
    Cancellation cancellation = session.cancellation();
    long since = System.nanoTime();
    Yielding yielding = new Yielding(System::nanoTime);
    return Reruns.<T>repeat(
        () -> {
          long began = System.nanoTime();
          cancellation.limitLockWaits(concurrently ? yielding.nextWaitMillis() : 0);
          try {
            return attempt(change, attempts, cancellation);
          } catch (SqlException failure) {
            if (!concurrently
                || attempts.haveCalled()
                || failure.state() != SqlState.LOCK_NOT_AVAILABLE) {
              throw failure;
            }
            transaction.discardWork();
            giveWay(yielding, began, since);
            return new Attempt.Again<T>();
          } finally {
            cancellation.limitLockWaits(0);
          }
        },
        cause -> {
          Reruns.requireStalePlan(cause);
          attempts.undo();
        });
  }

  private <T extends @Nullable Object> Attempt<T> attempt(
      Function<Editor, T> change, Attempts attempts, Cancellation cancellation) {
    attempts.begin();
    SessionWorkspace workspace = schema.workspace(List.of(), call, tableMode);
    T result;
    try {
      result = change.apply(new Editor(workspace));
    } finally {
      // An index calls only immutable functions.
      attempts.forgetCalls();
    }
    if (!attempts.lockChanges(workspace, cancellation)) {
      return new Attempt.Again<T>();
    }
    indexed = transaction.staged().newlyIndexed();
    if (result instanceof Candidate) {
      Effect.aside(attempts::commit);
    } else {
      // The short waits are only for the table's own lock.
      cancellation.limitLockWaits(0);
      beforeCommit.run();
      attempts.commit();
    }
    return new Attempt.Done<T>(result);
  }

  private void giveWay(Yielding yielding, long attemptBegan, long waitingSince) {
    if (RetryBudget.current().wasExcusedSince(attemptBegan)) {
      yielding.afterKeptLock(length -> pause(length, waitingSince));
    } else {
      try (RetryBudget _ = RetryBudget.resume()) {
        yielding.afterMovingQueue(length -> pause(length, waitingSince));
      }
    }
  }

  private void pause(Duration length, long waitingSince) {
    for (Deadline end = Deadline.after(length); !end.passed(); ) {
      session.cancellation().throwIfCancelled();
      session.settings().values().terms().checkLockTimeout(waitingSince);
      LockSupport.parkNanos(PAUSE_SLICE.toNanos());
    }
  }

  private static Item tableOf(Candidate candidate, Editor editor) {
    Item table = candidate.table(editor);
    if (table == null) {
      throw new Overtaken();
    }
    return table;
  }

  private @Nullable TableHead head(long tableId) {
    return session.services().dispatcher().readPoint(new long[] {tableId}).tables().get(tableId);
  }

  private IndexBuilding building(Candidate candidate) {
    return session.services().dispatcher().indexesOf(candidate.tableId(), session.cancellation());
  }

  private Editor editor() {
    return schema.editor(call, tableMode);
  }
}
