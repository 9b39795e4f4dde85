package turntable.engine.write.lock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import turntable.engine.write.rows.RowKey;
import turntable.engineapi.LockMode;
import turntable.net.Address;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/** A name tells the holder's kind: a client's transaction, a lone write or waiting pieces. */
class BusyRowTest {
  private final Lock row =
      new Lock(
          new RowKey(RowKey.PRIMARY, List.of(1L), new TypeCodec[] {Types.codec(SqlType.INT8)}));
  private final Map<String, Holder> holders = new HashMap<>();
  private final List<String> turns = new ArrayList<>();

  private Holder holder(String name) {
    return holders.computeIfAbsent(
        name,
        _ -> {
          Holder holder = new Holder(holders.size(), new Address("proxy", 1));
          if (!name.startsWith("client")) {
            holder.beBrief();
          }
          holder.waitFor(name.startsWith("pieces") ? List.of(1) : List.of());
          return holder;
        });
  }

  private void ask(String... names) {
    for (String name : names) {
      Lock.Waiter waiter =
          new Lock.Waiter(holder(name), LockMode.CHANGE, 1, false, 0, new CompletableFuture<>());
      if (row.obstacle(waiter.holder(), waiter.mode()) == null) {
        row.grant(waiter.holder(), waiter.mode(), 1);
        turns.add(name);
      } else {
        var _ = waiter.granted().thenRun(() -> turns.add(name));
        row.enqueue(waiter);
        row.noteArrival();
      }
    }
  }

  private void end(String name) {
    holder(name).remove(1, 1).forEach(use -> row.release(use.hold()));
  }

  private List<String> allTurns() {
    for (int i = 0; i < turns.size(); i++) {
      end(turns.get(i));
    }
    assertThat(row.isFree()).isTrue();
    return turns;
  }

  /** The row has just passed to "client 0". */
  private void setQueueMoving() {
    ask("client before", "client 0");
    end(turns.removeFirst());
  }

  @Test
  void aQueueThatFormedBehindOneHolderKeepsItsOrder() {
    String[] queue = {"client 0", "lone 1", "client 2", "lone 3", "client 4", "pieces 5", "lone 6"};
    ask(queue);
    assertThat(allTurns()).containsExactly(queue);
  }

  @Test
  void briefWaitersGoTogetherOnceTheFirstHasItsTurn() {
    setQueueMoving();
    ask("client 1", "lone 2", "client 3", "pieces 4", "client 5", "lone 6");
    end("client 0");
    end("client 1");
    ask("lone late");
    assertThat(allTurns())
        .endsWith("client 1", "lone 2", "pieces 4", "lone 6", "client 3", "client 5", "lone late");
  }

  @Test
  void theyPassALongQueueAfterTwelveTurns() {
    setQueueMoving();
    IntStream.range(1, 30).forEach(place -> ask("client " + place));
    ask("lone", "pieces");
    assertThat(allTurns()).containsSequence("client 11", "lone", "pieces", "client 12");
  }

  @Test
  void thoseWhoStandAsideKeepClientsOffAndHaveTheRowOneAtATime() {
    setQueueMoving();
    ask("pieces 1", "client 2", "pieces 3", "lone 4");
    end("client 0");
    row.standAside(holder("pieces 1"));
    row.standAside(holder("pieces 3"));
    ask("pieces late", "pieces 3");
    assertThat(turns).endsWith("pieces 1", "pieces 3", "lone 4");

    end("lone 4");
    ask("pieces 1");
    assertThat(turns).endsWith("lone 4", "pieces 3");
    end("pieces 3");
    assertThat(turns).endsWith("pieces 3", "pieces 1");
    assertThat(allTurns()).endsWith("pieces 1", "client 2", "pieces late");
  }
}
