package turntable.net;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.epoll.*;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.*;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.channels.spi.SelectorProvider;

/** Netty's best transport for this system: epoll on Linux, NIO elsewhere. */
public final class EventLoops {

  private EventLoops() {}

  static EventLoopGroup group(String name, int threads) {

    SelectStrategyFactory waiting = EventLoops::pollOrSleep;
    return new MultiThreadIoEventLoopGroup(
        threads,
        new DefaultThreadFactory(name, true),
        Epoll.isAvailable()
            ? EpollIoHandler.newFactory(0, waiting)
            : NioIoHandler.newFactory(SelectorProvider.provider(), waiting));
  }

  private static SelectStrategy pollOrSleep() {
    Polling polling = new Polling();
    return (pollNow, hasTasks) -> {
      int ready = hasTasks || polling.isWorthIt() ? pollNow.get() : SelectStrategy.SELECT;
      // A sleep ends with an event too.
      if (ready != 0) {
        polling.noteEvent();
      }
      return ready;
    };
  }

  public static Class<? extends ServerSocketChannel> serverChannel() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  static Class<? extends SocketChannel> clientChannel() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }
}
