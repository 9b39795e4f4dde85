package turntable.system.transactions.generated;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import turntable.client.Endpoint;

/** Plays many scripts at once. Those with a crash come last, as they wait for each other. */
final class Campaign {
  /** The first seed that showed a kind of fault. */
  record Failure(long seed, Script script, Verdict.Wrong wrong) {
    @Override
    public String toString() {
      return "# seed %d: %s%n%s%n".formatted(seed, wrong.kind(), wrong.transcript());
    }
  }

  private static final int PROGRESS_EVERY = 5_000;

  private final Endpoint tested;
  private final Endpoint oracle;
  private final Runnable crashEngines;
  private final int atOnce;

  Campaign(Endpoint tested, Endpoint oracle, Runnable crashEngines, int atOnce) {
    this.tested = tested;
    this.oracle = oracle;
    this.crashEngines = crashEngines;
    this.atOnce = atOnce;
  }

  /** Prints the first failure of each kind as it comes, and returns them, the commonest first. */
  List<Failure> run(LongStream seeds, LongFunction<Script> scripts, Tally tally) {
    Map<String, Failure> failures = new ConcurrentHashMap<>();
    List<Long> crashing = new ArrayList<>();
    List<Long> order = new ArrayList<>();
    seeds.forEach(seed -> (scripts.apply(seed).crashes() ? crashing : order).add(seed));
    order.addAll(crashing);
    forEach(
        order,
        (stage, seed) -> {
          Script script = scripts.apply(seed);
          switch (stage.play(script, tally)) {
            case Verdict.Agreed _ -> tally.add("scripts compared to the end");
            case Verdict.Parted(String reason) -> tally.add("scripts compared until " + reason);
            case Verdict.Wrong wrong -> {
              tally.add("scripts WRONG");
              tally.add("wrong: " + wrong.kind());
              Failure failure = new Failure(seed, script, wrong);
              if (failures.putIfAbsent(wrong.kind(), failure) == null) {
                System.out.println(failure);
              }
            }
          }
          if (tally.add("scripts") % PROGRESS_EVERY == 0) {
            System.out.println(
                tally.of("scripts") + " played, " + tally.of("scripts WRONG") + " wrong");
          }
        });
    return failures.values().stream()
        .sorted(Comparator.comparingLong(failure -> -tally.of("wrong: " + failure.wrong().kind())))
        .toList();
  }

  /** Prints each script without the sessions and steps that it fails just as well without. */
  void shrink(List<Failure> failures) {
    forEach(
        failures,
        (stage, failure) -> {
          Failure least = failure;
          least = lesser(stage, least, Script.parse(least.wrong().transcript().lines().toList()));
          for (int session = 1; session <= Script.SESSIONS; session++) {
            least = lesser(stage, least, least.script().withoutSession(session));
          }
          int before;
          do {
            before = least.script().steps().size();
            for (int step = before - 1; step >= 0; step--) {
              least = lesser(stage, least, least.script().without(step));
            }
          } while (least.script().steps().size() < before);
          System.out.println("# Shrunk:\n" + least);
        });
  }

  private static Failure lesser(Stage stage, Failure failure, Script candidate) {
    return stage.play(candidate, new Tally()) instanceof Verdict.Wrong wrong
            && wrong.kind().equals(failure.wrong().kind())
        ? new Failure(failure.seed(), candidate, wrong)
        : failure;
  }

  private <T> void forEach(List<T> items, BiConsumer<Stage, T> action) {
    Queue<T> queue = new ConcurrentLinkedQueue<>(items);
    int workers = Math.min(atOnce, items.size());
    Crashes crashes = new Crashes(workers, crashEngines);
    try (LockWaits waits = new LockWaits(tested);
        Stalls stalls = new Stalls()) {
      Runnable worker =
          () -> {
            try (Stage stage = new Stage(tested, oracle, waits, stalls, crashes)) {
              for (T item = queue.poll(); item != null; item = queue.poll()) {
                action.accept(stage, item);
              }
            } finally {
              crashes.playerIsDone();
            }
          };
      CompletableFuture.allOf(
              IntStream.range(0, workers)
                  .mapToObj(_ -> CompletableFuture.runAsync(worker, Thread.ofPlatform()::start))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    }
  }
}
