package turntable.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/** Only the kernel's probes find a client that has gone unheard, and free its locks. */
@ToleratesPauses
class VanishedClientTest {
  private static final Path IPV6 = Path.of("/proc/net/tcp6");
  private static final String PROBE_TIMER = "02:";
  private static final int TICKS_A_SECOND = 100;

  @Test
  void anIdleClientIsProbedWithinFiveSeconds() throws Exception {
    try (Client client = new Client(EmbeddedCluster.shared().connect(), "vanished")) {
      String port =
          ":%04X"
              .formatted(
                  Integer.parseInt(
                      client.run(
                          "SELECT client_port FROM pg_stat_activity WHERE pid = pg_backend_pid()")));
      List<String> timers;
      do {
        // Another timer runs until the answer is acknowledged.
        Thread.sleep(50);
        timers =
            Stream.concat(
                    Files.readAllLines(Path.of("/proc/net/tcp")).stream(),
                    Files.exists(IPV6) ? Files.readAllLines(IPV6).stream() : Stream.of())
                .map(line -> line.strip().split(" +", -1))
                .filter(socket -> socket[2].endsWith(port) && socket[5].startsWith(PROBE_TIMER))
                .map(socket -> socket[5].substring(PROBE_TIMER.length()))
                .toList();
      } while (timers.isEmpty());
      assertThat(timers).anyMatch(ticks -> Long.parseLong(ticks, 16) <= 5 * TICKS_A_SECOND);
    }
  }
}
