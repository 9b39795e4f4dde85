package turntable.net;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.*;
import io.netty.handler.codec.FixedLengthFrameDecoder;
import java.io.*;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.*;

/** Its server echoes each number, with the loops that the socket and its thread are on. */
@Timeout(120)
class SeatingTest {
  private static final int LOOPS = 4;
  private static final long LONG_REST = 1_000_000_000;

  private record Request(int number, long restNanos) {}

  @AutoClose
  private final Network network = new Network(null, new Credentials(new byte[32], null), LOOPS);

  private final List<Loop> loops = Loop.allOf(network.loops());
  private volatile int width;
  private final Seating seating = new Seating(loops, 1_000_000, (_, _, _) -> width);

  private final Channel port =
      new ServerBootstrap()
          .group(network.loops())
          .channel(EventLoops.serverChannel())
          .childHandler(
              new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel channel) {
                  serve(channel);
                }
              })
          .bind("127.0.0.1", 0)
          .syncUninterruptibly()
          .channel();

  private void serve(Channel channel) {
    Queue<Request> requests = new ConcurrentLinkedQueue<>();
    Seating.Seat seat = seating.seatOf(channel);
    Thread session =
        EagerThreads.unstarted(
            "session",
            () -> {
              while (channel.isOpen()) {
                Request next = requests.poll();
                if (next == null) {
                  seat.rest();
                  LockSupport.park();
                  continue;
                }
                seat.returnAfter(next.restNanos());
                var _ =
                    channel.writeAndFlush(
                        Unpooled.copyInt(
                            next.number(),
                            loops.indexOf(((PacedLoop) channel.eventLoop()).loop()),
                            loops.indexOf(requireNonNull(Loop.current()))));
              }
            });
    channel
        .pipeline()
        .addLast(
            new FixedLengthFrameDecoder(Integer.BYTES + Long.BYTES),
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
                requests.add(new Request(frame.readInt(), frame.readLong()));
                seat.wake(session);
              }
            });
    session.start();
  }

  private final class Client implements AutoCloseable {
    private final Socket socket;
    private final DataInputStream in;
    private final DataOutputStream out;
    private int sent;

    Client() throws IOException {
      InetSocketAddress address = (InetSocketAddress) port.localAddress();
      socket = new Socket(address.getAddress(), address.getPort());
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(60_000);
      in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    }

    /** Sends them without waiting, and returns the loop that answered the last. */
    int ask(int requests, long restNanos) throws IOException {
      for (int i = 0; i < requests; i++) {
        out.writeInt(sent + i);
        out.writeLong(restNanos);
        out.flush();
      }
      int loop = -1;
      for (int i = 0; i < requests; i++) {
        assertThat(in.readInt()).isEqualTo(sent++);
        loop = in.readInt();
        assertThat(in.readInt()).as("the home of its thread").isEqualTo(loop);
      }
      return loop;
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }

  private Set<Integer> loopsOfClients(long restNanos) throws Exception {
    Set<Integer> used = new HashSet<>();
    for (int i = 0; i < 2 * LOOPS; i++) {
      Thread.sleep(2);
      try (Client client = new Client()) {
        used.add(client.ask(2, restNanos));
      }
    }
    return used;
  }

  @Test
  void patientClientsAreGatheredAndHurriedOnesGetTheOtherLoops() throws Exception {
    assertThat(loopsOfClients(LONG_REST)).hasSize(LOOPS);
    width = 1;
    assertThat(loopsOfClients(LONG_REST)).containsOnly(0);
    assertThat(loopsOfClients(0)).containsOnly(1, 2, 3);
  }

  @Test
  void nothingIsLostOrReorderedWhileClientsKeepMoving() throws Exception {
    try (ExecutorService clients = Executors.newCachedThreadPool()) {
      List<Future<Set<Integer>>> runs = new ArrayList<>();
      for (int seed = 0; seed < 8; seed++) {
        Random random = new Random(seed);
        runs.add(
            clients.submit(() -> {
              Set<Integer> visited = new HashSet<>();
              try (Client client = new Client()) {
                for (int i = 0; i < 300; i++) {
                  width = random.nextInt(LOOPS);
                  visited.add(
                      client.ask(1 + random.nextInt(20), random.nextBoolean() ? LONG_REST : 0));
                }
              }
              return visited;
            }));
      }
      for (Future<Set<Integer>> run : runs) {
        assertThat(run.get()).hasSizeGreaterThan(1);
      }
    }
  }
}
