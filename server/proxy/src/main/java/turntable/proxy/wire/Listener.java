package turntable.proxy.wire;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.*;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.*;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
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
  /** A load balancer drops its clients unheard while the proxy is cut off. They may hold locks. */
  private static final int PROBE_SECONDS = 4;

  private static final int SILENCE_SECONDS = 60;

  /** A whole fleet of clients may connect at once. The kernel caps this at net.core.somaxconn. */
  private static final int BACKLOG = 65_535;

  private static final WriteBufferWaterMark WRITE_BUFFER_BYTES =
      new WriteBufferWaterMark(1 << 17, 1 << 19);

  private final ChannelGroup ports;
  private final ChannelGroup clients;
  private final EventLoopGroup loops;
  private final Seating seating;
  private final MemoryAccount budget;
  private final Consumer<Connection> serve;
  private final @Nullable Encryption tls;

  public Listener(
      EventLoopGroup loops,
      @Nullable SslContext certificate,
      MemoryAccount budget,
      Consumer<Connection> serve) {
    ports = new DefaultChannelGroup(loops.next());
    clients = new DefaultChannelGroup(loops.next());
    tls = certificate == null ? null : new Encryption(certificate);
    this.loops = loops;
    this.seating = new Seating(loops);
    this.budget = budget;
    this.serve = serve;
  }

  private ServerBootstrap server(boolean shared) {
    return new ServerBootstrap()
        .group(loops)
        .childHandler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) {
                take(channel);
                InetSocketAddress peer = (InetSocketAddress) channel.remoteAddress();
                new Connection(
                        channel,
                        seating.seatOf(channel),
                        new Line(peer.getAddress().getHostAddress(), peer.getPort(), shared),
                        tls,
                        budget)
                    .start(serve);
              }
            })
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childOption(ChannelOption.SO_KEEPALIVE, true);
  }

  private void take(Channel client) {
    client
        .config()
        .setWriteBufferWaterMark(WRITE_BUFFER_BYTES)
        .setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    if (client instanceof EpollSocketChannel) {
      client.config().setOption(EpollChannelOption.TCP_KEEPIDLE, PROBE_SECONDS);
      client.config().setOption(EpollChannelOption.TCP_KEEPINTVL, PROBE_SECONDS);
      client.config().setOption(EpollChannelOption.TCP_KEEPCNT, SILENCE_SECONDS / PROBE_SECONDS);
    }
    clients.add(client);
  }

  /** Listens, and returns the port. Other processes may listen on a {@code shared} port too. */
  public int listen(String host, int port, boolean shared) {
    ServerBootstrap server =
        server(shared)
            .channel(EventLoops.serverChannel())
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .option(ChannelOption.SO_REUSEADDR, true);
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

  /**
   * Opens a door for another process's listening socket. A socket of its own would not do: closing
   * the other's would reset the clients that are queued there.
   */
  public Door<ChannelFuture> expectPort(boolean shared) {
    return new Door<>(
        loops,
        Door.Cargo.LISTENING_SOCKET,
        port -> {
          ports.add(port);
          return server(shared)
              .channelFactory((ChannelFactory<ServerChannel>) () -> (ServerChannel) port)
              .register();
        });
  }

  /** Lets another process accept on this port too. False if this one does not listen there. */
  public boolean sharePort(InetSocketAddress address, String door) {
    return ports.stream()
        .filter(port -> isAt((InetSocketAddress) port.localAddress(), address))
        .limit(1)
        .anyMatch(port ->
            Door.pass(port, Door.knock(port.eventLoop(), door)).awaitUninterruptibly().isSuccess());
  }

  private static boolean isAt(InetSocketAddress bound, InetSocketAddress asked) {
    return bound.equals(asked)
        || (bound.getPort() == asked.getPort()
            && bound.getAddress().isAnyLocalAddress()
            && asked.getAddress().isAnyLocalAddress());
  }

  /** Opens a door for a {@link HandOver}. */
  public Door<Connection> expectClient(Door.Cargo cargo, Line line, byte[] unread) {
    return new Door<>(
        loops,
        cargo,
        client -> {
          take(client);
          Connection connection =
              new Connection(client, seating.seatOf(client), line, null, budget);
          connection.resume(unread);
          if (!client.isRegistered()) {
            var _ = loops.register(client);
          }
          return connection;
        });
  }

  /** The connections that this process answers, with those that are logging in. */
  public long served() {
    return clients.stream().filter(client -> !Relay.carries(client)).count();
  }

  /** The connections that this process only decrypts for another. */
  public long relayed() {
    return clients.stream().filter(Relay::carries).count();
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
