package turntable.cli.cluster;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import turntable.net.Deadline;

/** Tells a command that waits for processes which of them have stopped running altogether. */
final class FrozenProcesses {
  /** Even an idle node's heartbeats take measurable time in this long. */
  private static final Duration LONGEST_STILL = Duration.ofSeconds(15);

  private record Seen(Duration used, Deadline frozenAfter) {}

  private final Map<Long, Seen> byPid = new HashMap<>();

  /** Whether it has used no processor time for long. It counts from the first call. */
  boolean include(long pid) {
    return ProcessHandle.of(pid)
        .flatMap(process -> process.info().totalCpuDuration())
        .map(used ->
            byPid.merge(
                pid,
                new Seen(used, Deadline.after(LONGEST_STILL)),
                (last, now) -> last.used().equals(used) ? last : now))
        .filter(seen -> seen.frozenAfter().passed())
        .isPresent();
  }
}
