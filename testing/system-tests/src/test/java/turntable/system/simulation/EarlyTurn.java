package turntable.system.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import turntable.engineapi.Partnership;

/**
 * A long batch whose partner hears of the first pieces early, and never of the rest, which meet a
 * lock. So no later turn makes the leader run again, and yet it must learn of the partner's error.
 * It is played as {@link Scenarios} are.
 */
public final class EarlyTurn {
  private static final int TOLD = 16;
  private static final int BLOCKED = 10;
  private static final int TAKEN_KEY = 9;
  private static final String TOUCH = "UPDATE t SET n = 0 WHERE k = $1";
  private static final String PIECE =
      "UPDATE t SET n = n + 1 WHERE k = 1; UPDATE t SET n = 0 WHERE k = $2; INSERT INTO u VALUES ($1, 0)";

  private EarlyTurn() {}

  public static void main(String[] arguments) {
    Scenarios.play(arguments, "an error at the partner", Weather.STILL, EarlyTurn::play);
  }

  private static String play(Testbed bed) {
    Client first = bed.client(1);
    Client second = bed.client(1);
    Scenarios.createCounter(first, "t");
    Scenarios.createCounter(first, "u");
    first.run("INSERT INTO t VALUES (2, 0), (3, 0); INSERT INTO u VALUES (" + TAKEN_KEY + ", 0)");
    first.run("ALTER TABLE u SET ENGINE b");
    List<Client> clients = Stream.generate(() -> bed.client(1)).limit(TOLD + BLOCKED).toList();
    for (int i = 0; i < clients.size(); i++) {
      clients.get(i).run(PIECE, 100 + i, 2);
    }
    first.run("BEGIN");
    first.run(TOUCH, 1);
    second.run("BEGIN");
    second.run(TOUCH, 3);
    bed.pause(100);

    List<CompletableFuture<String>> answers = new ArrayList<>();
    for (Client client : clients) {
      long key = 2L + answers.size();
      long row = answers.size() < TOLD ? 2 : 3;
      answers.add(bed.meanwhile(() -> client.run(PIECE, key, row).count()));
      bed.pause(1);
    }
    bed.pause(20);
    CompletableFuture<Integer> told = new CompletableFuture<>();
    bed.cluster().wires.listener =
        message -> {
          if (message instanceof Partnership.Turn turn) {
            told.complete(turn.pieces().size());
          }
        };
    first.run("COMMIT");
    bed.pause(100);
    second.run("COMMIT");
    return "told of %d, answers %s, paid %d, noted %d"
        .formatted(
            told.join(),
            answers.stream().map(CompletableFuture::join).distinct().toList(),
            first.run("SELECT n FROM t WHERE k = 1").number(),
            first.run("SELECT count(*) FROM u WHERE k BETWEEN 2 AND 99").number() - 1);
  }
}
