package turntable.system.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import turntable.catalog.api.Member.Role;

/** Writes whose turn at a row is spoilt by a flip, played as {@link Scenarios} are. */
public final class LostTurns {
  private static final int LARGE_UPDATES = 12;

  private LostTurns() {}

  public static void main(String[] arguments) {
    switch (System.getProperty("simulation.only")) {
      case "keyed" -> {
        Scenarios.play(arguments, "no flip", bed -> writeBehindAPiece(bed, false));
        Scenarios.play(arguments, "a flip", bed -> writeBehindAPiece(bed, true));
      }
      default -> {
        Scenarios.play(arguments, "no flip", bed -> updateTheSameRows(bed, false));
        Scenarios.play(arguments, "flips", bed -> updateTheSameRows(bed, true));
      }
    }
  }

  /** The write builds on the piece's row, and the catalog then rejects the piece. */
  private static String writeBehindAPiece(Testbed bed, boolean flips) {
    Client holder = bed.client(2);
    Client mover = bed.client(2);
    Scenarios.createCounter(holder, "t");
    Scenarios.createCounter(mover, "notes");
    List<Client> waiters = List.of(bed.client(1), bed.client(1), bed.client(2));
    List<List<String>> requests =
        List.of(
            List.of(PieceOrder.appending(1) + "; UPDATE notes SET n = n + 1 WHERE k = 1"),
            List.of(PieceOrder.appending(2)),
            List.of("BEGIN", PieceOrder.appending(3), "COMMIT"));
    IntStream.range(0, 3).forEach(i -> requests.get(i).forEach(waiters.get(i)::run));
    holder.run("BEGIN; UPDATE t SET n = 0 WHERE k = 1");
    List<CompletableFuture<String>> answers = new ArrayList<>();
    for (int i = 0; i < waiters.size(); i++) {
      Client waiter = waiters.get(i);
      List<String> own = requests.get(i);
      answers.add(bed.meanwhile(() -> own.stream().map(waiter::run).toList()));
      bed.pause(5);
    }
    if (flips) {
      mover.run("ALTER TABLE notes SET ENGINE b");
    }
    bed.delayToAll(bed.proxy(1), Role.ENGINE_A, 100);
    holder.run("COMMIT");
    answers.forEach(CompletableFuture::join);
    return String.valueOf(holder.run("SELECT n FROM t").number());
  }

  /** Computing takes no simulated time, so slow links give each turn its half second. */
  private static String updateTheSameRows(Testbed bed, boolean flips) {
    Client mover = bed.client(1);
    Scenarios.createCounter(mover, "t");
    mover.run("INSERT INTO t SELECT g, 0 FROM generate_series(2, 1100) g");
    for (Box from : bed.cluster().boxes) {
      bed.cluster().boxes.forEach(to -> bed.delay(from.address, to.address, 45));
    }
    List<CompletableFuture<String>> updates =
        IntStream.range(0, LARGE_UPDATES)
            .mapToObj(i -> bed.client(1 + i % 2))
            .map(client -> bed.meanwhile(() -> client.run("UPDATE t SET n = n + 1").count()))
            .toList();
    for (int i = 0; flips && !updates.stream().allMatch(CompletableFuture::isDone); i++) {
      bed.pause(60);
      mover.run("ALTER TABLE t SET ENGINE " + (i % 2 == 0 ? "b" : "a"));
    }
    return updates.stream().map(CompletableFuture::join).distinct().sorted().toList().toString();
  }
}
