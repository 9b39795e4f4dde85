package turntable.proxy.wire;

import com.sun.security.auth.module.UnixSystem;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.DomainSocketReadMode;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import io.netty.channel.unix.UnixChannelOption;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import turntable.sql.memory.Futures;

/**
 * A Unix socket through which another process of this user, on this machine, passes one socket. Its
 * name is in Linux's abstract namespace, so no file is left behind and no path is too long.
 */
public final class Door<T> implements AutoCloseable {
  /** What comes through. */
  public enum Cargo {
    LISTENING_SOCKET,
    TCP_SOCKET,
    /** The end of a {@link Relay} that an earlier process started. */
    UNIX_SOCKET,
    /** No socket, but one byte, after which the sender's own connection is a {@link Relay}. */
    RELAY
  }

  /** The wait is counted in slices, so that a pause of this process loses nothing that has come. */
  private static final int SLICES = 100;

  private static final Duration SLICE = Duration.ofMillis(100);
  private static final long OWN_USER = new UnixSystem().getUid();

  private final String name = "turntable-" + UUID.randomUUID();
  private final CompletableFuture<Optional<T>> arrived = new CompletableFuture<>();
  private final Cargo cargo;
  private final Function<Channel, T> install;
  private final ChannelGroup channels;

  /** {@code install} runs on a network thread. A socket that was passed is not yet registered. */
  Door(EventLoopGroup loops, Cargo cargo, Function<Channel, T> install) {
    this.cargo = cargo;
    this.install = install;
    EventLoop loop = loops.next();
    channels = new DefaultChannelGroup(loop, true);
    channels.add(
        new ServerBootstrap()
            .group(loop)
            .channel(EpollServerDomainSocketChannel.class)
            .childOption(
                UnixChannelOption.DOMAIN_SOCKET_READ_MODE,
                cargo == Cargo.RELAY
                    ? DomainSocketReadMode.BYTES
                    : DomainSocketReadMode.FILE_DESCRIPTORS)
            .childHandler(new Porter())
            .bind(address(name))
            .syncUninterruptibly()
            .channel());
  }

  /** Only Linux passes sockets. */
  public static boolean isAvailable() {
    return Epoll.isAvailable();
  }

  public String name() {
    return name;
  }

  /** Waits for the sender. If nothing has come, the sender still has its socket. */
  public Optional<T> await() {
    for (int slice = 0; slice < SLICES && !arrived.isDone(); slice++) {
      Futures.awaitFor(arrived, SLICE.toNanos());
    }
    if (!arrived.isDone()) {
      close();
    }
    return arrived.getNow(Optional.empty());
  }

  @Override
  public void close() {
    channels.close().awaitUninterruptibly();
  }

  /**
   * Connects to another process's door. Closing the connection unused says that nothing will come.
   */
  static Channel knock(EventLoop loop, String name) {
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop)
            .channel(EpollDomainSocketChannel.class)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(address(name))
            .awaitUninterruptibly();
    if (!connecting.isSuccess() || !isOwnUser(connecting.channel())) {
      var _ = connecting.channel().close();
      throw new IllegalStateException(
          "the other process is not this user's, or not on this machine", connecting.cause());
    }
    return connecting.channel();
  }

  /** Both processes then have the socket, until this one closes it. */
  static ChannelFuture pass(Channel socket, Channel door) {
    return door.writeAndFlush(((UnixChannel) socket).fd()).addListener(ChannelFutureListener.CLOSE);
  }

  private static DomainSocketAddress address(String name) {
    return new DomainSocketAddress("\0" + name);
  }

  private static boolean isOwnUser(Channel peer) {
    try {
      return Integer.toUnsignedLong(((EpollDomainSocketChannel) peer).peerCredentials().uid())
          == OWN_USER;
    } catch (IOException _) {
      return false;
    }
  }

  @ChannelHandler.Sharable
  private final class Porter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      if (isOwnUser(context.channel())) {
        channels.add(context.channel());
        context.channel().closeFuture().addListener(_ -> arrived.complete(Optional.empty()));
      } else {
        var _ = context.close();
      }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
      Channel channel =
          switch (cargo) {
            case LISTENING_SOCKET ->
                new EpollServerSocketChannel(((FileDescriptor) input).intValue());
            case TCP_SOCKET -> new EpollSocketChannel(((FileDescriptor) input).intValue());
            case UNIX_SOCKET -> new EpollDomainSocketChannel(((FileDescriptor) input).intValue());
            case RELAY -> context.channel();
          };
      channels.remove(channel);
      T installed = install.apply(channel);
      if (cargo == Cargo.RELAY) {
        context.fireChannelRead(((ByteBuf) input).skipBytes(1));
        context.pipeline().remove(this);
      }
      arrived.complete(Optional.of(installed));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }
}
