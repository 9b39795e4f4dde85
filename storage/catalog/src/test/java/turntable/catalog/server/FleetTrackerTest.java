package turntable.catalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import turntable.catalog.api.Edition;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.catalog.api.Origin;
import turntable.catalog.api.Sighting;
import turntable.catalog.host.ThreadScheduler;
import turntable.catalog.protocol.Lag;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.net.Address;
import turntable.net.Network;

class FleetTrackerTest {
  private static final Origin ORIGIN = new Origin(1, 1);
  private static final Sighting NOW = new Sighting(ORIGIN, 3 + Sighting.TERM_LEAP, 2, 8, 9);
  private static final Member NODE =
      new Member("engine", Member.Role.ENGINE_A, new Address("engine", 1), "", 1);

  @AutoClose private final Network network = Network.client(new byte[32]);
  @AutoClose private final ThreadScheduler scheduler = new ThreadScheduler("test");
  private final FleetTracker tracker =
      new FleetTracker(network, scheduler, new Address("leader", 1));

  private List<Member> membersAfter(Request.Heartbeat heartbeat) {
    Edition edition = new Edition(5, 0);
    tracker.heard(NOW.term(), heartbeat, edition, NOW);
    Reply.Alive alive =
        (Reply.Alive)
            tracker.heard(
                NOW.term(), new Request.Heartbeat(null, List.of(), 0, null), edition, NOW);
    return alive.update().appliedTo(new Fleet(0, List.of())).members();
  }

  private static Request.Beat beat(Sighting cached) {
    return new Request.Beat(
        NODE, 0, Lag.NONE, Lag.NONE, Lag.NONE, List.of(), Fleet.SETTLED, 0, cached, null);
  }

  @Test
  void aNodeWithCommitsOfAnotherHistoryGetsNoWork() {
    for (Sighting cached :
        List.of(
            new Sighting(ORIGIN, 3, 1, 5, 9),
            new Sighting(new Origin(2, 2), NOW.term(), 1, 5, 9))) {
      assertThat(membersAfter(new Request.Heartbeat(beat(cached), List.of(), 0, null))).isEmpty();
      assertThat(membersAfter(new Request.Heartbeat(null, List.of(beat(cached)), 0, null)))
          .isEmpty();
    }
    assertThat(membersAfter(new Request.Heartbeat(beat(NOW), List.of(), 0, null)))
        .containsExactly(NODE);
  }

  @Test
  void theFleetFromBeforeAForcedRecoveryIsNotTakenOver() {
    Fleet old = new Fleet(3L << Integer.SIZE, List.of(NODE));
    assertThat(membersAfter(new Request.Heartbeat(null, List.of(), old.version(), old))).isEmpty();
  }
}
