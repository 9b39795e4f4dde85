package turntable.system.simulation;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member.Role;
import turntable.engineapi.Request;
import turntable.net.Address;

/**
 * A commit of very many tables meets another that wants the same ones, and a short write. It is
 * played as {@link Scenarios} are.
 */
public final class WideLoads {
  private static final int TABLES = 130;
  private static final int LARGE = 5;
  private static final int DELAY_MILLIS = 50;

  private WideLoads() {}

  public static void main(String[] arguments) {
    Scenarios.play(arguments, "beside a narrow one", WideLoads::besideNarrow);
    Scenarios.play(arguments, "beside a wide one", WideLoads::besideWide);
  }

  /** The narrow one has taken some of its tables, and is about to ask for the rest. */
  private static String besideNarrow(Testbed bed) {
    return commitBoth(
        bed,
        LARGE,
        160,
        () -> bed.delayToAll(bed.proxy(1), Role.ENGINE_A, DELAY_MILLIS),
        (narrow, wide) -> narrow.get(1) < wide.getFirst() && wide.getLast() < narrow.getLast());
  }

  /** Each reaches one writer before the other does. */
  private static String besideWide(Testbed bed) {
    long delay = Duration.ofMillis(DELAY_MILLIS).toNanos();
    return commitBoth(
        bed,
        TABLES,
        0,
        () ->
            List.of(1, 2)
                .forEach(n ->
                    bed.delay(bed.proxy(n), new Address(Role.ENGINE_A.name(), n), DELAY_MILLIS)),
        (one, other) ->
            one.get(LARGE - 1) < other.getFirst() + delay / 2
                && other.get(LARGE - 1) < one.getFirst() + delay / 2);
  }

  /** {@code meet} gets the times at which each commit first asked for each of its seals. */
  private static String commitBoth(
      Testbed bed,
      int tablesOfFirst,
      int headStartMillis,
      Runnable slowLinks,
      BiPredicate<List<Long>, List<Long>> meet) {
    Client first = bed.client(1);
    Client wide = bed.client(2);
    Client bystander = bed.client(2);
    for (int i = 0; i < TABLES; i++) {
      first.run("CREATE TABLE u" + i + " (k bigint PRIMARY KEY)");
    }
    long writers =
        IntStream.range(0, LARGE)
            .mapToObj(i -> bed.writerOf(first, "u" + i, Engine.A))
            .distinct()
            .count();
    load(first, tablesOfFirst, 10_000);
    load(wide, TABLES, 20_000);
    first.run("SELECT 1");
    slowLinks.run();
    Map<Address, Map<Long, Long>> asked = new HashMap<>();
    bed.cluster().wires.listener =
        message -> {
          if (message instanceof Request request && request.work() instanceof Request.Seal seal) {
            asked
                .computeIfAbsent(request.caller(), _ -> new LinkedHashMap<>())
                .putIfAbsent(seal.target().head().id(), bed.world().now());
          }
        };
    long start = bed.world().now();
    CompletableFuture<?> firstCommit = bed.meanwhile(() -> first.run("COMMIT"));
    bed.pause(headStartMillis);
    CompletableFuture<?> wideCommit = bed.meanwhile(() -> wide.run("COMMIT"));
    bed.pause(DELAY_MILLIS / 2);
    bystander.run("INSERT INTO u1 VALUES (1)");
    CompletableFuture.allOf(firstCommit, wideCommit).join();
    long waited = Duration.ofNanos(bed.world().now() - start).toSeconds();
    IntFunction<List<Long>> timesOf = proxy -> List.copyOf(asked.get(bed.proxy(proxy)).values());
    return "%s on %d writers, %d s, %d rows"
        .formatted(
            meet.test(timesOf.apply(1), timesOf.apply(2)) ? "met" : "missed",
            writers,
            waited,
            wide.run("SELECT count(*) FROM u1").number());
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
