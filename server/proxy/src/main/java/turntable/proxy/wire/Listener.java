package turntable.proxy.wire;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.*;
import io.netty.channel.epoll.*;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.net.EventLoops;
import turntable.net.Seating;
import turntable.sql.memory.MemoryAccount;

/** Accepts clients, and gives each a virtual thread. */
public final class Listener implements AutoCloseable {
  /** A whole fleet of clients may connect at once. The kernel caps this at net.core.somaxconn. */
  private static final int BACKLOG = 65_535;

  private static final WriteBufferWaterMark WRITE_BUFFER_BYTES =
      new WriteBufferWaterMark(1 << 17, 1 << 19);

  private final ChannelGroup ports;
  private final ChannelGroup clients;
  private final ServerBootstrap bootstrap;
  private final @Nullable Encryption tls;

  public Listener(
      EventLoopGroup loops,
      @Nullable SslContext certificate,
      MemoryAccount budget,
      Consumer<Connection> serve) {
    ports = new DefaultChannelGroup(loops.next());
    clients = new DefaultChannelGroup(loops.next());
    tls = certificate == null ? null : new Encryption(certificate);
    Seating seating = new Seating(loops);
    bootstrap =
        new ServerBootstrap()
            .group(loops)
            .channel(EventLoops.serverChannel())
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WRITE_BUFFER_BYTES)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    clients.add(channel);
                    new Connection(channel, seating.seatOf(channel), tls, budget, serve).start();
                  }
                });
  }

  /** Listens, and returns the port. Other processes may listen on a {@code shared} port too. */
  public int listen(String host, int port, boolean shared) {
    ServerBootstrap server = bootstrap.clone();
    if (shared) {
      server.option(
          Epoll.isAvailable()
              ? EpollChannelOption.SO_REUSEPORT
              : NioChannelOption.of(StandardSocketOptions.SO_REUSEPORT),
          true);
    }
    ChannelFuture bound = server.bind(host, port).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IllegalStateException("cannot listen on " + host + ":" + port, bound.cause());
    }
    ports.add(bound.channel());
    return ((InetSocketAddress) bound.channel().localAddress()).getPort();
  }

  /** Takes no more clients; those that are connected stay. */
  public void stopAccepting() {
    ports.close().awaitUninterruptibly();
  }

  /**
   * Gives connections a second to say why they end, which tells a client that its statement did not
   * run.
   */
  @Override
  public void close() {
    stopAccepting();
    clients.newCloseFuture().awaitUninterruptibly(1, TimeUnit.SECONDS);
    clients.close().awaitUninterruptibly(1, TimeUnit.SECONDS);
    if (tls != null) {
      tls.close();
    }
  }
}
