package turntable.engine.write.lock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.engine.run.AgainException;
import turntable.engine.write.rows.RowKey;
import turntable.engineapi.LockMode;
import turntable.net.Address;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

class LocksTest {
  private static final Address PROXY = new Address("127.0.0.1", 1);
  private static final RowKey ROW =
      new RowKey(RowKey.PRIMARY, List.of(1L), new TypeCodec[] {Types.codec(SqlType.INT8)});

  private final AtomicLong ids = new AtomicLong();
  private final Locks locks = new Locks(ids::incrementAndGet, () -> false);

  private Holder holder() {
    Holder holder = new Holder(ids.incrementAndGet(), PROXY);
    locks.join(holder);
    return holder;
  }

  private boolean tryLock(Holder holder, @Nullable RowKey key, LockMode mode, int step) {
    return locks.acquire(holder, key, mode, step, false, Waiting.NEVER);
  }

  /** Returns once the request is in the queue. */
  private CompletableFuture<Void> queue(
      Holder holder, @Nullable RowKey key, LockMode mode, int step) {
    CompletableFuture<CompletableFuture<Void>> queued = new CompletableFuture<>();
    var _ =
        CompletableFuture.runAsync(
            () ->
                locks.acquire(
                    holder,
                    key,
                    mode,
                    step,
                    true,
                    (event, _) -> {
                      queued.complete(event);
                      event.join();
                    }),
            Thread::startVirtualThread);
    assertThat(queued).succeedsWithin(Duration.ofSeconds(30));
    return queued.join();
  }

  @Test
  void aRequestThatWasSentAgainDoesNotWaitBehindItsFirstCopy() {
    Holder first = holder();
    Holder repeated = holder();
    tryLock(first, ROW, LockMode.CHANGE, 1);
    CompletableFuture<Void> copy = queue(repeated, ROW, LockMode.CHANGE, 1);
    CompletableFuture<Void> between = queue(holder(), ROW, LockMode.CHANGE, 1);
    CompletableFuture<Void> again = queue(repeated, ROW, LockMode.CHANGE, 2);

    locks.end(first, 0);
    assertThat(List.of(copy, again)).allMatch(CompletableFuture::isDone);
    locks.release(repeated, 1, 1);
    assertThat(between).isNotDone();
    locks.release(repeated, 2, 2);
    assertThat(between).isCompleted();
  }

  /** Brief waiters are lower-case letters. Returns the turns, and a + where one has been called. */
  private String turnsOf(String arrivals) {
    StringBuilder turns = new StringBuilder();
    Holder present = holder();
    tryLock(present, ROW, LockMode.CHANGE, 1);
    List<Holder> admitted = new ArrayList<>(List.of(present));
    for (int i = 0; i < arrivals.length(); i++) {
      char name = arrivals.charAt(i);
      Holder waiter = holder();
      if (Character.isLowerCase(name)) {
        waiter.beBrief(() -> turns.append('+'));
      }
      var _ =
          queue(waiter, ROW, LockMode.CHANGE, 1)
              .thenRun(() -> {
                turns.append(name);
                admitted.add(waiter);
              });
    }
    while (!admitted.isEmpty()) {
      locks.end(admitted.removeFirst(), 0);
    }
    return turns.toString();
  }

  @Test
  void aShortQueueKeepsItsOrderAndCallsOnlyThoseThatNoClientIsAheadOf() {
    assertThat(turnsOf("AbcdEfgH")).isEqualTo("Ab++cdEf+gH");
  }

  @Test
  void briefWaitersOfALongQueueGoTogetherButPassNobodyBeforeTheFirstOnesTurn() {
    assertThat(turnsOf("ABcDeFgHiJkLmNoPqRsT")).isEqualTo("ABc++++++++egikmoqsDFHJLNPRT");
  }

  private Holder queueBrief(LockMode mode, int step) {
    Holder waiter = holder();
    waiter.beBrief(() -> {});
    var _ = queue(waiter, ROW, mode, step);
    return waiter;
  }

  @ParameterizedTest
  @CsvSource({"FOR_KEY_SHARE, 1", "CHANGE, 2"})
  void aNewcomerThatGetsTheRowOutOfTurnLeadsNoGroupPastAClient(LockMode mode, int step) {
    Holder present = holder();
    tryLock(present, ROW, LockMode.CHANGE, 1);
    Holder opener = queueBrief(LockMode.FOR_UPDATE, 1);
    List<CompletableFuture<Void>> clients =
        Stream.generate(() -> queue(holder(), ROW, LockMode.CHANGE, 1)).limit(20).toList();
    Holder member = queueBrief(LockMode.CHANGE, 1);
    locks.end(present, 0);

    Holder newcomer = queueBrief(mode, step);
    queueBrief(LockMode.CHANGE, 1);
    List.of(opener, member, newcomer).forEach(holder -> locks.end(holder, 0));
    assertThat(clients.getFirst()).isCompleted();
  }

  /** The one row, or nothing. */
  private record Region(boolean hasRow, String name) implements Locks.Region {
    @Override
    public boolean covers(RowKey key) {
      return hasRow;
    }

    @Override
    public boolean overlaps(Locks.Region other) {
      return hasRow && other.covers(ROW);
    }

    @Override
    public LockMode modeAt(RowKey key) {
      return LockMode.CHANGE;
    }
  }

  @Test
  void aTradeDoesNotWaitForAClaimAndIsNotMissedByIt() {
    for (boolean wantsRow : List.of(true, false)) {
      Holder trader = holder();
      tryLock(trader, ROW, LockMode.CHANGE, 1);
      // One who holds keys passes a claim that is waiting, but must not pass the traded one.
      Holder bystander = holder();
      bystander.holdsKeys = true;
      AtomicBoolean traded = new AtomicBoolean();
      Waiting meanwhile =
          new Waiting() {
            @Override
            public void until(CompletableFuture<Void> event, Cause cause) {
              throw new AssertionError("it waited");
            }

            @Override
            public void giveWay() {
              if (!traded.getAndSet(true)) {
                locks.trade(trader, 1, 1, new Region(true, "traded"), Map.of(), null);
                assertThat(tryLock(bystander, ROW, LockMode.CHANGE, 2)).isFalse();
              }
            }
          };
      assertThat(
              locks.claims().claim(holder(), new Region(wantsRow, "claimed"), 1, false, meanwhile))
          .isEqualTo(!wantsRow);
      assertThat(traded).isTrue();
      locks.end(trader, 0);
    }
  }

  @Test
  void aKeyIsSharedOnlyInModesThatAgree() {
    assertThat(tryLock(holder(), ROW, LockMode.FOR_KEY_SHARE, 1)).isTrue();
    assertThat(tryLock(holder(), ROW, LockMode.FOR_UPDATE, 1)).isFalse();
    assertThat(tryLock(holder(), ROW, LockMode.FOR_NO_KEY_UPDATE, 1)).isTrue();
    assertThat(tryLock(holder(), ROW, LockMode.FOR_SHARE, 1)).isFalse();
    assertThat(tryLock(holder(), ROW, LockMode.LOOK, 1)).isTrue();
  }

  @Test
  void aWriterStandsBehindAQueuedTableLockUnlessThatWaitsForIt() {
    Holder writer = holder();
    tryLock(writer, null, LockMode.ROW_EXCLUSIVE, 1);
    CompletableFuture<Void> exclusive = queue(holder(), null, LockMode.EXCLUSIVE, 1);

    assertThat(tryLock(holder(), null, LockMode.ROW_EXCLUSIVE, 1)).isFalse();
    assertThat(tryLock(writer, null, LockMode.ROW_EXCLUSIVE, 2)).isTrue();
    locks.end(writer, 0);
    assertThat(exclusive).isCompleted();
  }

  @Test
  void onlyTakingALockAwayEndsTheTenure() {
    Holder bystander = holder();
    long tenure = locks.tenureOf(bystander);
    Holder finished = holder();
    tryLock(finished, ROW, LockMode.CHANGE, 1);
    locks.end(finished, 0);
    assertThat(locks.tenureOf(bystander)).isEqualTo(tenure);

    Holder silent = holder();
    tryLock(silent, ROW, LockMode.CHANGE, 1);
    locks.revoke(silent);
    assertThat(locks.tenureOf(bystander)).isNotEqualTo(tenure);
    assertThatThrownBy(() -> locks.tenureOf(silent)).isInstanceOf(AgainException.class);
  }
}
