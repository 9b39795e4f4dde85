package turntable.proxy.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.memory.WorkMemory;

final class FramerTest {
  private static final int MEGABYTE = 1 << 20;

  private final MemoryAccount budget = new MemoryAccount(8 * MEGABYTE);

  @Test
  void messagesMayBeCutAnywhere() {
    ByteBuf bytes = Unpooled.wrappedBuffer(message(3), message(0), message(300));
    Framer framer = framer();
    List<Integer> lengths = new ArrayList<>();
    while (bytes.isReadable()) {
      Message message = framer.next(bytes.readSlice(1), true);
      if (message != null) {
        lengths.add(message.length());
      }
    }
    assertThat(lengths).containsExactly(3, 0, 300);
  }

  @Test
  void aMessageThatTheBudgetCannotHoldIsSkippedUntilRoomIsGivenBack() {
    budget.open("other work").add(5 * MEGABYTE / 2);
    Framer stalled = framer();
    assertThat(stalled.next(message(MEGABYTE).readSlice(100), true)).isNull();
    Framer framer = framer();
    ByteBuf bytes = Unpooled.wrappedBuffer(message(MEGABYTE), message(MEGABYTE));
    assertThatThrownBy(framer.next(bytes, true)::body)
        .hasMessageContaining("other work holds the memory");
    stalled.close();
    assertThat(framer.next(bytes, true).body()).hasSize(MEGABYTE);
    assertThat(bytes.isReadable()).isFalse();
  }

  @Test
  void manyClientsCannotFillTheHeapWithMessagesOfMiddlingSize() {
    List<Message> queued = new ArrayList<>();
    for (int client = 0; client < 40; client++) {
      queued.add(framer().next(message(250_000), true));
    }
    assertThat(queued.getFirst().body()).hasSize(250_000);
    assertThatThrownBy(queued.getLast()::body).hasMessageContaining("other work holds the memory");
  }

  @Test
  void aSessionThatHasFilledTheBudgetItselfIsNotToldToTryAgain() {
    WorkMemory session = new WorkMemory(budget, () -> {});
    session.during(() -> budget.open("prepared statements").add(7 * MEGABYTE / 2));
    Message refused = framer().next(message(MEGABYTE), true);
    assertThatThrownBy(() -> session.during(refused::body)).hasMessage("out of memory");
  }

  @Test
  void aStrangerMaySendLittle() {
    assertThatThrownBy(() -> framer().next(message(10_001), false))
        .hasMessage("invalid message length");
  }

  private Framer framer() {
    Framer framer = new Framer(budget);
    framer.expectTypes();
    return framer;
  }

  private static ByteBuf message(int length) {
    return Unpooled.buffer().writeByte('d').writeInt(length + Integer.BYTES).writeZero(length);
  }
}
