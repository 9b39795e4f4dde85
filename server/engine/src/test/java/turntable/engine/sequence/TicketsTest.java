package turntable.engine.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import turntable.engine.sequence.Tickets.Ticket;

class TicketsTest {
  private final Tickets tickets = new Tickets();

  @Test
  void rejectedPiecesAreTakenBackWithTheStatementBehindThem() {
    Ticket first = tickets.take(3, true);
    Ticket statement = tickets.take(1, false);
    Ticket second = tickets.take(2, true);
    tickets.decide(first, 1);
    assertThat(statement.stands).isCompletedWithValue(false);
    assertThat(tickets.awaitRewind()).isTrue();
    tickets.decide(second, 0);
    assertThat(tickets.areSettled()).isTrue();
    assertThat(tickets.drawn()).isEqualTo(1);
  }

  @Test
  void aPieceThatWasWaitedForTooLongIsNeverTakenBack() {
    Ticket piece = tickets.take(3, true);
    tickets.keepAll();
    tickets.decide(piece, 0);
    assertThat(tickets.drawn()).isEqualTo(3);
  }

  @Test
  void noValueIsUsedTwiceAndEveryStatementIsAnswered() {
    Random random = new Random(1);
    Set<Long> used = new HashSet<>();
    List<Ticket> pieces = new ArrayList<>();
    List<Ticket> statements = new ArrayList<>();
    for (int step = 0; step < 20_000 || !pieces.isEmpty(); step++) {
      if (step < 20_000 && !tickets.awaitRewind() && random.nextInt(5) < 3) {
        boolean tentative = random.nextBoolean();
        (tentative ? pieces : statements).add(tickets.take(random.nextInt(4), tentative));
      } else if (!pieces.isEmpty()) {
        Ticket piece = pieces.remove(random.nextInt(pieces.size()));
        int kept = random.nextBoolean() ? piece.count : random.nextInt(piece.count + 1);
        tickets.decide(piece, kept);
        use(used, piece, kept);
      }
    }
    for (Ticket statement : statements) {
      assertThat(statement.stands).isDone();
      use(used, statement, statement.stands.join() ? statement.count : 0);
    }
    assertThat(used).allMatch(value -> value < tickets.drawn());
  }

  private static void use(Set<Long> used, Ticket ticket, int count) {
    LongStream.range(ticket.before, ticket.before + count)
        .forEach(value -> assertThat(used.add(value)).as("value %d is new", value).isTrue());
  }
}
