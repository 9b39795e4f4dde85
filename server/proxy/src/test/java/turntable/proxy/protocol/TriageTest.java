package turntable.proxy.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TriageTest {
  private record Outcome(int finished, long nanosLeft) {}

  /**
   * The requests go in step. A statement's wait depends on its number, and on how many are left.
   */
  private static Outcome play(int requests, int statements, IntBinaryOperator waitMillis) {
    Triage triage = new Triage();
    List<Triage.Request> running =
        new ArrayList<>(Stream.generate(() -> triage.new Request()).limit(requests).toList());
    long nanosLeft = SECONDS.toNanos(9);
    for (int done = 1; done < statements; done++) {
      long waited = MILLISECONDS.toNanos(waitMillis.applyAsInt(done, running.size()));
      int left = statements - done;
      nanosLeft -= waited;
      for (Triage.Request request : List.copyOf(running)) {
        if (request.isGivenUp(waited, nanosLeft, () -> left)) {
          request.end();
          running.remove(request);
        }
      }
    }
    return new Outcome(running.size(), nanosLeft);
  }

  @Test
  void mostOfWhatTheClusterHasRoomForFinishesInTime() {
    // There is room for 45.
    Outcome outcome = play(100, 100, (_, running) -> 2 * running);
    assertThat(outcome.finished()).isBetween(25, 45);
    assertThat(outcome.nanosLeft()).isPositive();
  }

  @Test
  void aStallGivesUpNone() {
    assertThat(play(100, 100, (done, _) -> done <= 3 ? 1_500 : 20).finished()).isEqualTo(100);
  }

  @Test
  void aFewLateRequestsKeepTheirChance() {
    assertThat(play(4, 100, (done, _) -> done <= 20 ? 300 : 5).finished()).isEqualTo(4);
  }

  @Test
  void scriptsAreLeftAlone() {
    assertThat(play(100, 1_000, (_, _) -> 50).finished()).isEqualTo(100);
  }
}
