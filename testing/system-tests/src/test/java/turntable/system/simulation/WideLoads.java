package turntable.system.simulation;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import turntable.catalog.api.Member.Role;

/**
 * A commit of very many tables meets one that has taken some of its few, and is about to ask for
 * the rest. It is played as {@link Scenarios} are.
 */
public final class WideLoads {
  private static final int TABLES = 130;
  private static final int LARGE = 5;

  private WideLoads() {}

  public static void main(String[] arguments) {
    Scenarios.play(arguments, "beside a narrow one", WideLoads::commitBoth);
  }

  private static String commitBoth(Testbed bed) {
    Client narrow = bed.client(1);
    Client wide = bed.client(2);
    for (int i = 0; i < TABLES; i++) {
      narrow.run("CREATE TABLE u" + i + " (k bigint PRIMARY KEY)");
    }
    load(narrow, LARGE, 10_000);
    load(wide, TABLES, 20_000);
    narrow.run("SELECT 1");
    bed.delayToAll(bed.proxy(1), Role.ENGINE_A, 50);
    long start = bed.world().now();
    CompletableFuture<?> first = bed.meanwhile(() -> narrow.run("COMMIT"));
    bed.pause(160);
    wide.run("COMMIT");
    first.join();
    long waited = Duration.ofNanos(bed.world().now() - start).toSeconds();
    return "%d s, %d rows".formatted(waited, wide.run("SELECT count(*) FROM u1").number());
  }

  private static void load(Client client, int tables, int from) {
    client.run("BEGIN");
    for (int i = tables - 1; i >= 0; i--) {
      client.run(
          "INSERT INTO u%d SELECT generate_series(%d, %d)"
              .formatted(i, from + 1, from + (i < LARGE ? 1_100 : 1)));
    }
  }
}
