package turntable.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.system.protocol.RawClient.loggedIn;
import static turntable.system.protocol.RawClient.query;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.engineapi.ReadBatch;
import turntable.engineapi.Request;
import turntable.engineapi.WriteBatch;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;
import turntable.system.ForwardingTransport;
import turntable.system.simulation.InVirtualTime;

/** Requests that are sent together share one deadline, also while batches serve them. */
@InVirtualTime
@SuppressWarnings("NullAway.Init")
final class PipelineDeadlineTest {
  private static final String READ = "SELECT v FROM t WHERE id = 1";
  private static final String WRITE = "UPDATE t SET v = v + 1 WHERE id = 1";

  private final AtomicInteger batches = new AtomicInteger();
  private volatile Duration delay = Duration.ZERO;
  private EmbeddedCluster cluster;
  private RawClient client;

  /** Holds each statement up on its way to an engine. */
  private final class SlowLink extends ForwardingTransport {
    SlowLink(Transport network) {
      super(network);
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, Method<Q, R> method, Q request, Deadline deadline) {
      if (request instanceof ReadBatch || request instanceof WriteBatch) {
        batches.incrementAndGet();
      } else if (!(request instanceof Request)) {
        return super.call(to, method, request, deadline);
      }
      return CompletableFuture.runAsync(
              () -> LockSupport.parkNanos(delay.toNanos()), Thread::startVirtualThread)
          .thenCompose(_ -> super.call(to, method, request, deadline));
    }
  }

  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    cluster = new EmbeddedCluster(root, (_, network) -> new SlowLink(network));
    client = loggedIn(cluster.endpoint());
    pipeline(
        List.of(
            "CREATE TABLE t (id int PRIMARY KEY, v int)",
            "INSERT INTO t VALUES (1, 0)",
            "SET turntable.result_cache = off"));
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    cluster.close();
  }

  /** Each statement's tag or error. */
  private List<String> pipeline(List<String> statements) throws IOException {
    client.send(statements.stream().map(RawClient::query).toArray(byte[][]::new));
    List<String> outcomes = new ArrayList<>();
    while (outcomes.size() < statements.size()) {
      outcomes.add(client.repliesUntil("Z").reversed().get(1));
    }
    return outcomes;
  }

  private void teach(String sql) throws IOException {
    for (int i = 0; batches.get() < 10; i++) {
      assertThat(i).as("runs before a batch").isLessThan(200);
      pipeline(List.of(sql));
    }
    pipeline(List.of("UPDATE t SET v = 0"));
    batches.set(0);
  }

  private void assertWritten(List<String> outcomes) throws IOException {
    delay = Duration.ZERO;
    client.send(query("SELECT FROM t WHERE v = " + Collections.frequency(outcomes, "C UPDATE 1")));
    assertThat(client.repliesUntil("Z")).contains("C SELECT 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {READ, WRITE})
  void aSlowLinkHoldsNoneUpForLongerThanPromised(String sql) throws IOException {
    teach(sql);
    delay = Duration.ofMillis(150);
    Deadline promised = Deadline.after(TimeLimits.PROMISED);
    List<String> outcomes = pipeline(Collections.nCopies(140, sql));
    assertThat(promised.passed()).as("too late").isFalse();
    assertThat(batches).hasValueGreaterThan(20);
    assertThat(outcomes).isSubsetOf("C SELECT 1", "C UPDATE 1", "E 40001");
    assertWritten(outcomes);
  }

  @ParameterizedTest
  @ValueSource(strings = {READ, WRITE})
  void aLongScriptOnASoundClusterIsNotRefusedWhereItLeavesItsBatches(String sql)
      throws IOException {
    teach(sql);
    delay = Duration.ofMillis(6);
    List<String> script = new ArrayList<>(Collections.nCopies(2_000, sql));
    script.addAll(List.of("INSERT INTO t VALUES (2, -1)", "ALTER TABLE t SET ENGINE b", sql, sql));
    List<String> outcomes = pipeline(script);
    assertThat(batches).hasValueGreaterThan(1_800);
    assertThat(outcomes).filteredOn(outcome -> !outcome.startsWith("C")).isEmpty();
    assertWritten(outcomes);
  }
}
