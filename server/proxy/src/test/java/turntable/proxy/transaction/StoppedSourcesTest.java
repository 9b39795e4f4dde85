package turntable.proxy.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import turntable.controlapi.Adoption;
import turntable.net.RpcException;

/** What a proxy makes of a controller that has stopped answering. */
final class StoppedSourcesTest {
  private final Queue<List<Adoption.Behind>> answers = new ArrayDeque<>();

  private StoppedSources withLimit(Duration limit) {
    return new StoppedSources(
        () -> !answers.isEmpty(),
        _ -> {
          if (answers.isEmpty()) {
            throw new RpcException(RpcException.Reason.NOT_SENT, "none runs");
          }
          return answers.remove();
        },
        limit);
  }

  @Test
  void itsLastWordStandsWithinTheLimit() {
    StoppedSources sources = withLimit(Duration.ofDays(1));
    Adoption.Behind stopped = new Adoption.Behind(1, "a bad file", true);
    answers.add(List.of(stopped));
    assertThat(sources.firstBehind(new long[] {1, 2})).contains(stopped);
    assertThat(sources.firstBehind(new long[] {1})).contains(stopped);
    assertThat(sources.firstBehind(new long[] {2})).isEmpty();
  }

  @Test
  void noTableIsCurrentPastTheLimitUntilAControllerSaysSo() {
    StoppedSources sources = withLimit(Duration.ofSeconds(-1));
    assertThat(sources.firstBehind(new long[] {1}))
        .contains(new Adoption.Behind(1, Adoption.UNWATCHED, false));
    answers.add(List.of());
    assertThat(sources.firstBehind(new long[] {1})).isEmpty();
  }
}
