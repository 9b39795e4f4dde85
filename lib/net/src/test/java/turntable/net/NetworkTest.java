package turntable.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import turntable.net.RpcException.Reason;

class NetworkTest {
  private static final byte[] SECRET = "the cluster's secret".getBytes(UTF_8);
  private static final Method<String, String> ECHO = Method.of("echo", String.class, String.class);

  private final Network server = Network.listen(new Address("127.0.0.1", 0), SECRET);
  private final Network client = Network.client(SECRET);

  @AfterEach
  void close() {
    client.close();
    server.close();
  }

  private CompletableFuture<String> echo(Network from, String text) {
    return from.call(server.address(), ECHO, text, Deadline.after(Duration.ofSeconds(30)));
  }

  private static void assertFails(CompletableFuture<String> call, Reason reason) {
    assertThatThrownBy(() -> Transport.await(call))
        .isInstanceOfSatisfying(RpcException.class, e -> assertThat(e.reason()).isEqualTo(reason));
  }

  @Test
  void requestsArriveInOrderAndGetTheirOwnReplies() {
    List<String> seen = Collections.synchronizedList(new ArrayList<>());
    server.serve(
        ECHO,
        text -> {
          seen.add(text);
          return CompletableFuture.completedFuture(text);
        });
    List<String> texts =
        IntStream.range(0, 5_000)
            .mapToObj(i -> "é" + i + "x".repeat(i == 7 ? 5_000_000 : 0))
            .toList();
    assertThat(
            texts.stream().map(text -> echo(client, text)).toList().stream()
                .map(Transport::await)
                .toList())
        .isEqualTo(texts);
    assertThat(seen).isEqualTo(texts);
  }

  @Test
  void aLargeMessageShowsThatItIsGettingThrough() {
    server.serveBlocking(ECHO, text -> "x".repeat(text.equals("much") ? 32 << 20 : 1));
    echo(client, "little").join();
    assertThat(client.largeTransferSteps(server.address())).isZero();
    echo(client, "x".repeat(32 << 20)).join();
    long ofRequest = client.largeTransferSteps(server.address());
    assertThat(ofRequest).isPositive();
    echo(client, "much").join();
    assertThat(client.largeTransferSteps(server.address())).isGreaterThan(ofRequest);
  }

  @Test
  void aLargeFrameIsNotCopiedAsItArrives() {
    UnpooledByteBufAllocator memory = new UnpooledByteBufAllocator(false);
    EmbeddedChannel channel = new EmbeddedChannel(Frames.decoder(() -> {}));
    int part = 1 << 16;
    int length = 500 * part;
    channel.writeInbound(memory.buffer().writeInt(length));
    Set<Long> sizes = new HashSet<>();
    for (int sent = 0; sent < length; sent += part) {
      channel.writeInbound(memory.buffer(part).writeZero(part));
      sizes.add(memory.metric().usedHeapMemory());
    }
    assertThat(channel.<ByteBuf>readInbound().readableBytes()).isEqualTo(length);
    assertThat(sizes).hasSize(1);
  }

  @Test
  void strangerIsNotServed() {
    AtomicInteger served = new AtomicInteger();
    server.serveBlocking(ECHO, text -> text + served.incrementAndGet());
    try (Network stranger = Network.client("another secret".getBytes(UTF_8))) {
      assertFails(echo(stranger, "hello"), Reason.NOT_SENT);
    }
    assertThat(served).hasValue(0);
  }

  @Test
  void aNodeOfTheFirstReleaseIsRefusedByName() throws IOException {
    try (ServerSocket old = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      CompletableFuture<String> call =
          client.call(
              new Address("127.0.0.1", old.getLocalPort()),
              ECHO,
              "hello",
              Deadline.after(Duration.ofSeconds(30)));
      try (Socket accepted = old.accept()) {
        accepted.getOutputStream().write(new byte[32]);
        assertThatThrownBy(() -> Transport.await(call))
            .hasMessageContaining("speaks protocol 1 and this node " + Versions.THIS_BUILD);
      }
    }
  }

  @Test
  void onlyANodeOfAnotherReleaseIsAConflict() throws IOException {
    assertThat(Versions.conflict(client, List.of(server.address()))).isEmpty();
    try (ServerSocket old = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Address address = new Address("127.0.0.1", old.getLocalPort());
      var conflict =
          CompletableFuture.supplyAsync(
              () -> Versions.conflict(client, List.of(server.address(), address)));
      try (Socket accepted = old.accept()) {
        accepted.getOutputStream().write(new byte[32]);
        assertThat(conflict.join().orElseThrow())
            .startsWith(address + ": the peer speaks protocol 1");
      }
    }
  }

  @Test
  void aRequestThatTheNodeCannotReadDoesNotRunAndLeavesTheConnectionOpen() {
    CompletableFuture<String> answer = new CompletableFuture<>();
    server.serve(ECHO, _ -> answer);
    CompletableFuture<String> earlier = echo(client, "earlier");
    var unreadable =
        client.call(
            server.address(),
            Method.of("echo", Long.class, String.class),
            1L,
            Deadline.after(Duration.ofSeconds(30)));
    assertFails(unreadable, Reason.NOT_SENT);
    assertThatThrownBy(unreadable::join).hasMessageContaining("cannot read this request");
    answer.complete("done");
    assertThat(earlier.join()).isEqualTo("done");
  }

  @Test
  void eachFailureHasItsReason() {
    assertFails(echo(client, "not served yet"), Reason.NOT_SENT);
    CompletableFuture<String> arrived = new CompletableFuture<>();
    server.serve(
        ECHO,
        text -> {
          if (text.equals("last")) {
            arrived.complete(text);
          }
          return text.isEmpty()
              ? CompletableFuture.failedFuture(new RpcException(Reason.TIMED_OUT, "inner"))
              : new CompletableFuture<>();
        });
    assertFails(echo(client, ""), Reason.HANDLER_FAILED);
    assertFails(
        client.call(server.address(), ECHO, "slow", Deadline.after(Duration.ofMillis(50))),
        Reason.TIMED_OUT);
    CompletableFuture<String> last = echo(client, "last");
    arrived.join();
    server.close();
    assertFails(last, Reason.DISCONNECTED);
    assertFails(echo(client, "nobody there"), Reason.NOT_SENT);
  }

  @Test
  void reconnectsAfterRestart() {
    server.close();
    assertFails(echo(client, "down"), Reason.NOT_SENT);
    try (Network again = Network.listen(server.address(), SECRET)) {
      again.serveBlocking(ECHO, text -> text);
      assertThat(Transport.await(echo(client, "up"))).isEqualTo("up");
    }
  }

  @Test
  void callersReachWhoeverHasAFreedPortNext() {
    server.serve(ECHO, _ -> CompletableFuture.completedFuture("old"));
    assertThat(echo(client, "").join()).isEqualTo("old");
    server.stopListening();
    try (Network next = Network.listen(server.address(), SECRET)) {
      next.serve(ECHO, _ -> CompletableFuture.completedFuture("new"));
      // The first call may be sent before the caller has seen its connection close.
      assertThat(echo(client, "").exceptionallyCompose(_ -> echo(client, "")).join())
          .isEqualTo("new");
    }
  }
}
