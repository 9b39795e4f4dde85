package turntable.system.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import turntable.catalog.api.Member.Role;
import turntable.engineapi.Request;

/**
 * Pieces that wait for one row, played as {@link Scenarios} are. Each appends a digit to it, so its
 * value shows their order.
 */
public final class PieceOrder {
  private final Testbed bed;
  private final Client holder;
  private final List<CompletableFuture<String>> answers = new ArrayList<>();

  private PieceOrder(Testbed bed) {
    this.bed = bed;
    holder = bed.client(2);
    Scenarios.createCounter(holder, "t");
    holder.run("BEGIN; UPDATE t SET n = 0 WHERE k = 1");
  }

  public static void main(String[] arguments) {
    Scenarios.play(arguments, "on its way back", bed -> new PieceOrder(bed).freeDuringReturn());
    Scenarios.play(arguments, "freed under its batch", bed -> new PieceOrder(bed).freeUnderBatch());
    Scenarios.play(arguments, "through a flip", bed -> new PieceOrder(bed).flip());
  }

  private String freeDuringReturn() {
    CompletableFuture<Void> sent = new CompletableFuture<>();
    bed.cluster().wires.listener =
        message -> {
          if (message instanceof Request request && request.work() instanceof Request.RunPiece) {
            sent.complete(null);
          }
        };
    answers.add(bed.meanwhile(() -> bed.client(1).runInBlock(appending(1))));
    sent.join();
    bed.pause(30);
    bed.delayToAll(bed.proxy(1), Role.ENGINE_A, 300);
    answers.add(bed.meanwhile(() -> bed.client(2).run(appending(2))));
    bed.pause(150);
    holder.run("COMMIT");
    return order();
  }

  /** The first shares its batch with a piece whose answers are slow to reach its proxy. */
  private String freeUnderBatch() {
    List<Client> clients = List.of(bed.client(1), bed.client(1), bed.client(2), bed.client(2));
    String other = "INSERT INTO t VALUES (%d, 0) RETURNING n; UPDATE t SET n = 1 WHERE k = 0";
    clients.forEach(client -> client.runInBlock("UPDATE t SET n = n WHERE k = 0"));
    bed.delayToAll(bed.proxy(1), Role.ENGINE_A, 10);
    start(() -> clients.get(0).run(other.formatted(2)));
    start(() -> clients.get(1).run(other.formatted(3)));
    bed.pause(15);
    start(() -> clients.get(2).runInBlock(appending(1)));
    bed.pause(10);
    start(() -> clients.get(3).runInBlock(appending(2)));
    holder.run("COMMIT");
    return order();
  }

  /** The row is free by the time that the last of them has come to the new writer. */
  private String flip() {
    List<Client> clients = List.of(bed.client(2), bed.client(2), bed.client(1));
    Client mover = bed.client(2);
    for (int i = 0; i < clients.size(); i++) {
      Client client = clients.get(i);
      String sql = appending(i + 1);
      start(() -> client.runInBlock(sql));
      bed.pause(8);
    }
    bed.delayToAll(bed.proxy(1), Role.ENGINE_B, 20);
    mover.run("ALTER TABLE t SET ENGINE b");
    holder.run("UPDATE t SET n = 0 WHERE k = 1");
    holder.run("COMMIT");
    return order();
  }

  private void start(Supplier<Object> request) {
    answers.add(bed.meanwhile(request));
  }

  static String appending(int digit) {
    return "UPDATE t SET n = n * 10 + " + digit + " WHERE k = 1";
  }

  private String order() {
    answers.forEach(CompletableFuture::join);
    return String.valueOf(holder.run("SELECT n FROM t WHERE k = 1").number());
  }
}
