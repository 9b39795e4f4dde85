package turntable.proxy.execution;

import static java.util.Collections.nCopies;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import turntable.engineapi.StatementText;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.lock.LockLostException;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.retry.Reruns;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Planning;
import turntable.proxy.session.Session;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.proxy.trigger.EventQueue;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** When a statement runs again, and what its writer is sent meanwhile. */
class ExecutorTest {
  private static final String WRITE = "UPDATE plain SET n = n + 1";
  private static final String WRITE_PARENT = "DELETE FROM parent";

  private final ScriptedWriter writer = new ScriptedWriter();
  private final LoneSession lone = new LoneSession(writer);
  private final Session session = lone.session;
  private final Planning planning = new Planning(session);
  private final Executor executor = new Executor(session.host(), planning, new Cascade());
  private final Item child = lone.createTable("child");

  /** What a write to the parent sets off. */
  private PlanSource action = () -> plan("DELETE FROM child");

  @BeforeEach
  void createTables() {
    lone.createTable("plain");
    lone.createTable("parent");
  }

  @AfterEach
  void close() {
    lone.close();
  }

  static List<RuntimeException> causes() {
    return List.of(
        new StalePlanException(),
        new RerunException.TableMoved(),
        new SqlException(SqlState.TABLE_DROPPED, "dropped"));
  }

  @ParameterizedTest
  @MethodSource("causes")
  void anAttemptWithoutEffectIsRepeated(RuntimeException cause) {
    writer.thenFail(2, cause);
    assertEquals("UPDATE 1", run(WRITE, PlaceInTransaction.ALONE));
    assertEquals(nCopies(3, "write plain"), writer.log);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "TRANSACTION_RESOLUTION_UNKNOWN",
        "SERIALIZATION_FAILURE",
        "UNIQUE_VIOLATION",
        "UNDEFINED_TABLE"
      })
  void anErrorIsNeverRepeated(SqlState state) {
    writer.thenFail(1, new SqlException(state, "scripted"));
    assertFails(state, WRITE, PlaceInTransaction.ALONE);
    assertLog("write plain");
  }

  @Test
  void lostRacesAreLimited() {
    writer.thenFail(100, new StalePlanException());
    assertThrows(StalePlanException.class, () -> run(WRITE, PlaceInTransaction.ALONE));
    assertEquals(nCopies(Reruns.MAX_ATTEMPTS, "write plain"), writer.log);
  }

  @Test
  void movingUpInAQueueIsNoLostRace() {
    writer.thenFail(50, new StalePlanException(true));
    writer.thenFail(50, new RerunException.RowsTaken());
    assertEquals("UPDATE 1", run(WRITE, PlaceInTransaction.ALONE));
    assertEquals(nCopies(101, "write plain"), writer.log);
  }

  @Test
  void eachAttemptChecksTheRights() {
    writer.then(() -> {
      session.roles().setRole("guest", false, session.transaction().entries());
      throw new StalePlanException();
    });
    assertFails(SqlState.INSUFFICIENT_PRIVILEGE, WRITE, PlaceInTransaction.ALONE);
    assertLog("write plain");
  }

  @Test
  void tablesAreLockedBeforeTheAttempt() {
    run("INSERT INTO plain SELECT n FROM child", PlaceInTransaction.ALONE);
    assertLog("lock plain", "lock child", "stage plain", "commit", "end");
  }

  @Test
  void onlyTheOuterStatementCommits() {
    run(WRITE_PARENT, PlaceInTransaction.ALONE);
    assertLog("stage parent", "stage child", "commit", "end");
  }

  @Test
  void anInnerStatementIsRepeatedAlone() {
    writer.thenSucceed();
    writer.thenFail(1, new RerunException.TableMoved());
    run(WRITE_PARENT, PlaceInTransaction.FOLLOWED);
    assertLog("stage parent", "stage child", "stage child");
  }

  @Test
  void anInnerStatementThatGivesUpDoesNotRepeatTheOuterWrite() {
    writer.thenSucceed();
    writer.thenFail(Reruns.MAX_ATTEMPTS, new StalePlanException());
    assertFails(SqlState.SERIALIZATION_FAILURE, WRITE_PARENT, PlaceInTransaction.FOLLOWED);
    assertEquals(1, Collections.frequency(writer.log, "stage parent"));
  }

  @Test
  void aLoneStatementThatLosesALockStartsAgainInANewTransaction() {
    writer.thenSucceed();
    writer.thenFail(1, lostLock());
    run(WRITE_PARENT, PlaceInTransaction.ALONE);
    assertLog("stage parent", "stage child", "end", "stage parent", "stage child", "commit", "end");
  }

  @Test
  void aLostLockRefusesALongerTransaction() {
    writer.thenFail(1, lostLock());
    assertFails(SqlState.SERIALIZATION_FAILURE, WRITE_PARENT, PlaceInTransaction.FOLLOWED);
    assertLog("stage parent");
  }

  @Test
  void writesInWithAreUndoneBeforeTheyAreRepeated() {
    writer.thenSucceed();
    writer.thenFail(2, new RerunException.TableMoved());
    run(
        "WITH gone AS (DELETE FROM child RETURNING n) INSERT INTO plain TABLE gone",
        PlaceInTransaction.FOLLOWED);
    writer.log.removeIf(line -> line.startsWith("lock"));
    assertLog("stage child", "stage plain", "stage plain", "undo", "stage child", "stage plain");
  }

  @Test
  void aStepThatNeedsAnotherEngineIsSentAgainAlone() {
    writer.thenSucceed();
    writer.thenFail(1, new RerunException.TableMoved());
    run(
        "WITH gone AS (DELETE FROM child RETURNING n) INSERT INTO plain TABLE gone",
        PlaceInTransaction.FOLLOWED);
    writer.log.removeIf(line -> line.startsWith("lock"));
    assertLog("stage child", "stage plain", "stage plain");
  }

  @Test
  void aLoadIsRepeatedOnlyAfterAWaitForItsTable() {
    RerunException usedUp = new RerunException.TableMoved();
    writer.thenFail(1, new RerunException.TableWasLocked(null));
    writer.thenFail(1, usedUp);
    Planned copy =
        planning.plan(
            new Planned.Recipe(
                new StatementText.CopyInto(
                    session.transaction().entries().asRelation(child), List.of("n")),
                List.of(),
                List.of()));
    Execution load =
        Execution.of(
            copy,
            new Call(List.of(), null, PlaceInTransaction.FOLLOWED),
            new Execution.Load(List.<@Nullable Object[]>of(new Object[] {1L}).iterator(), false));
    assertSame(usedUp, assertThrows(RerunException.class, () -> executor.count(load)));
    assertLog("stage child", "stage child");
  }

  @Test
  void aGeneratedTextIsWrittenAnewUntilItsNamesHold() {
    Queue<String> tables = new ArrayDeque<>(List.of("missing", "plain", "child"));
    action =
        new PlanSource() {
          @Override
          public Planned statement() {
            return plan("DELETE FROM " + tables.remove());
          }

          @Override
          public boolean holdsUnder(Entries entries) {
            return tables.isEmpty();
          }
        };
    run(WRITE_PARENT, PlaceInTransaction.FOLLOWED);
    assertLog("stage parent", "stage child");
  }

  @Test
  void anInnerStatementsRoleEndsWithIt() {
    action =
        new PlanSource() {
          @Override
          public Planned statement() {
            return plan("DELETE FROM child");
          }

          @Override
          public Authority authority() {
            return new Authority.OwnerOf(child);
          }
        };
    Runnable noteRole = () -> writer.log.add(session.roles().currentUser().name());
    writer.then(noteRole);
    writer.then(noteRole);
    run(WRITE_PARENT, PlaceInTransaction.FOLLOWED);
    noteRole.run();
    assertLog("stage parent", "admin", "stage child", "owner", "admin");
  }

  private Planned plan(String text) {
    return planning.plan(Planned.Recipe.of(text, List.of()));
  }

  private String run(String text, PlaceInTransaction place) {
    try (Answer answer = executor.run(plan(text), new Call(List.of(), null, place))) {
      return answer.tag(answer.rows().count());
    }
  }

  private void assertFails(SqlState state, String text, PlaceInTransaction place) {
    assertEquals(state, assertThrows(SqlException.class, () -> run(text, place)).state());
  }

  private void assertLog(String... expected) {
    assertEquals(List.of(expected), writer.log);
  }

  private static SqlException lostLock() {
    return new SqlException(SqlState.SERIALIZATION_FAILURE, "lost")
        .with('D', LockLostException.DETAIL);
  }

  /** Follows each write to the parent with the action. */
  private final class Cascade implements AfterWrites, AfterWrites.Queue {
    private boolean due;

    @Override
    public boolean follow(CachedPlan write, Entries entries) {
      return requireNonNull(write.statement().target()).name().equals("parent");
    }

    @Override
    public AfterWrites.Queue newQueue(Executor same) {
      return new Cascade();
    }

    @Override
    public Result watch(
        Planning.Confirmed write, Invocation invocation, Function<Invocation, Result> send) {
      due |= follow(write.plan(), write.entries());
      return send.apply(invocation);
    }

    @Override
    public EventQueue events() {
      return new EventQueue(session.host());
    }

    @Override
    public void finishStatement() {
      if (due) {
        executor.count(
            new Execution(
                action,
                new Call(List.of(), null, PlaceInTransaction.FOLLOWED),
                Execution.Snapshot.OF_TRANSACTION,
                new Execution.Inner(this)));
      }
    }

    @Override
    public void runDeferred(boolean all) {}
  }
}
