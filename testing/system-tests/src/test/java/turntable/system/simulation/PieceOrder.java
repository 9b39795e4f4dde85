package turntable.system.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

  static String appending(int digit) {
    return "UPDATE t SET n = n * 10 + " + digit + " WHERE k = 1";
  }

  private String order() {
    answers.forEach(CompletableFuture::join);
    return String.valueOf(holder.run("SELECT n FROM t WHERE k = 1").number());
  }
}
