package turntable.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import turntable.net.Trace.Step;

class TraceTest {
  private static final byte[] SECRET = "the cluster's secret".getBytes(UTF_8);
  private static final Method<String, String> OUTER =
      Method.of("outer", String.class, String.class);
  private static final Method<String, String> INNER =
      Method.of("inner", String.class, String.class);

  private final Network near = Network.listen(new Address("127.0.0.1", 0), SECRET);
  private final Network far = Network.listen(new Address("127.0.0.1", 0), SECRET);
  private final Network client = Network.client(SECRET);

  @AfterEach
  void close() {
    List.of(client, near, far).forEach(Network::close);
  }

  private static CompletableFuture<String> call(
      Network from, Network to, Method<String, String> method) {
    return from.call(to.address(), method, "", Deadline.after(Duration.ofSeconds(30)));
  }

  private static CompletableFuture<String> later() {
    return new CompletableFuture<String>().completeOnTimeout("late", 100, TimeUnit.MILLISECONDS);
  }

  @Test
  void stepsComeBackFromEveryHopAndAddUp() {
    far.serve(
        INNER,
        _ ->
            CompletableFuture.supplyAsync(
                () -> {
                  Trace.awaiting("a lock");
                  return later().join();
                },
                EagerThreads::start));
    near.serve(OUTER, _ -> call(near, far, INNER));
    Trace trace = new Trace();
    assertThat(trace.during(() -> call(client, near, OUTER)).join()).isEqualTo("late");

    long before = trace.nanos();
    List<Step> steps = trace.steps();
    assertThat(steps.stream().mapToLong(Step::nanos).sum())
        .isBetween(before - 1_000_000, trace.nanos());
    assertThat(steps.stream().map(step -> step.node() + " " + step.activity()))
        .containsSubsequence(
            near.address() + " outer there",
            far.address() + " inner there",
            far.address() + " a lock");
  }

  @Test
  void ofCallsSideBySideOnlyTheLastToEndCounts() {
    CompletableFuture<String> held = new CompletableFuture<>();
    near.serve(OUTER, _ -> held);
    far.serve(INNER, _ -> CompletableFuture.completedFuture(""));
    Trace trace = new Trace();
    CompletableFuture<String> slow = trace.during(() -> call(client, near, OUTER));
    trace.during(() -> call(client, far, INNER)).join();
    held.complete("");
    slow.join();

    assertThat(trace.steps())
        .extracting(Step::node)
        .contains(near.address())
        .doesNotContain(far.address());
  }

  @Test
  void aCallCountsThatIsAnsweredBeforeItsSenderHasBegunToWait() {
    far.serve(INNER, _ -> CompletableFuture.completedFuture(""));
    Trace trace = new Trace();
    trace.during(() -> call(client, far, INNER).join());

    List<Step> steps = trace.steps();
    assertThat(steps).extracting(Step::node).contains(far.address());
    assertThat(steps.stream().mapToLong(Step::nanos).sum()).isLessThanOrEqualTo(trace.nanos());
  }

  @Test
  void aLongTraceStillAddsUp() {
    Trace trace = new Trace();
    for (int i = 0; i < 2_000; i++) {
      trace.add(trace.nanos(), "rest", List.of());
      trace.during(System::nanoTime);
    }
    assertThat(trace.steps()).hasSizeLessThan(4);
    assertThat(trace.steps().stream().mapToLong(Step::nanos).sum()).isBetween(1L, trace.nanos());
  }

  @Test
  void anUntracedCallIsNotTracedByItsServer() {
    far.serve(
        INNER,
        _ -> CompletableFuture.completedFuture(Trace.current() == null ? "untraced" : "traced"));
    assertThat(call(client, far, INNER).join()).isEqualTo("untraced");
  }
}
