package turntable.system.simulation;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import turntable.catalog.api.Member.Role;

/**
 * A busy row passes from a holder to a waiter, on the word of the catalog's leader. Both have a row
 * of a quiet table too.
 */
public final class Queues {
  private static final String QUIET = "UPDATE quiet SET n = n + 1 WHERE k = $1";
  private static final String BUSY = "UPDATE busy SET n = n + 1 WHERE k = 1 RETURNING n";
  private static final int WARM_UP = 6;

  private final Testbed bed;
  private final Client holder;
  private final Client waiter;

  private Queues(Testbed bed) {
    this.bed = bed;
    holder = bed.client(1);
    waiter = bed.client(2);
    Scenarios.createCounter(holder, "busy");
    Scenarios.createCounter(holder, "quiet");
    holder.run("INSERT INTO quiet VALUES (2, 0), (3, 0)");
    holder.run("ALTER TABLE quiet SET ENGINE b");
    bed.pause(2_000);
    for (int i = 0; i < WARM_UP; i++) {
      passOn(waiter, holder);
      passOn(holder, waiter);
    }
    holder.run("UPDATE busy SET n = 0");
  }

  public static void main(String[] arguments) {
    play(arguments, "a slow proxy", Queues::slowProxy);
    play(arguments, "a late notice", Queues::lateNotice);
    play(arguments, "a flip", Queues::flip);
    play(arguments, "a lost lock", Queues::lostLock);
  }

  private static void play(String[] arguments, String name, Function<Queues, String> scenario) {
    Scenarios.play(arguments, name, Weather.STILL, bed -> scenario.apply(new Queues(bed)));
  }

  private void passOn(Client first, Client second) {
    CompletableFuture<String> answer = queue(first, second);
    first.run("COMMIT");
    answer.join();
    second.run("COMMIT");
  }

  private CompletableFuture<String> queue(Client first, Client second) {
    begin(first, 1);
    first.run(BUSY);
    begin(second, 2);
    return waitForRow(second);
  }

  private static void begin(Client client, long quietRow) {
    client.run("BEGIN");
    client.run(QUIET, quietRow);
  }

  private CompletableFuture<String> waitForRow(Client client) {
    CompletableFuture<String> answer = bed.meanwhile(() -> client.run(BUSY).number());
    bed.pause(5);
    return answer;
  }

  private String slowProxy() {
    CompletableFuture<String> answer = queue(holder, waiter);
    bed.delayToAll(bed.proxy(1), Role.ENGINE_A, 40);
    holder.run("COMMIT");
    bed.pause(5);
    return answer.getNow("no answer") + ", and others see " + committed();
  }

  /** The proxy's word frees the row. The notice must then take nothing from the next holder. */
  private String lateNotice() {
    CompletableFuture<String> answer = queue(holder, waiter);
    bed.cluster()
        .members
        .keySet()
        .forEach(member -> bed.delayToAll(member.address, Role.ENGINE_A, 40));
    holder.run("COMMIT");
    bed.pause(5);
    String second = answer.getNow("no answer");
    begin(holder, 1);
    CompletableFuture<String> third = waitForRow(holder);
    bed.pause(100);
    String early = third.getNow("waits");
    waiter.run("COMMIT");
    return second + ", the next " + early + " and gets " + third.join();
  }

  /** The fence rejects the holder's first commit, which must not free the row. */
  private String flip() {
    CompletableFuture<String> answer = queue(holder, waiter);
    bed.client(2).run("ALTER TABLE quiet SET ENGINE a");
    bed.delayToAll(bed.proxy(1), Role.CATALOG, 20);
    var _ = bed.meanwhile(() -> holder.run("COMMIT"));
    return answer.join() + ", and others see " + committed();
  }

  /**
   * The waiter loses its quiet row to a rival, before the holder takes its own. The holder's commit
   * shows nothing about that time, so the waiter must not hear of it.
   */
  private String lostLock() {

    holder.run("BEGIN");
    holder.run(BUSY);
    begin(waiter, 2);
    CompletableFuture<String> answer = waitForRow(waiter);
    bed.client(1).run("ALTER TABLE quiet SET ENGINE a FORCE");
    bed.client(1).run(QUIET, 2);
    holder.run(QUIET, 1);
    holder.run("COMMIT");
    return answer.join();
  }

  private long committed() {
    return bed.client(2).run("SELECT n FROM busy").number();
  }
}
