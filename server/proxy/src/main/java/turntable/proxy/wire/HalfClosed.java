package turntable.proxy.wire;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;

/**
 * Keeps a socket writable after its input has ended. Netty takes such a socket out of epoll
 * whenever no write waits, and only a new registration can put it back.
 */
final class HalfClosed extends ChannelOutboundHandlerAdapter {
  private boolean registering;

  private HalfClosed() {}

  /** On the network thread. */
  static void keepWriting(Channel channel) {
    if (channel.pipeline().get(HalfClosed.class) == null) {
      // A write that gives up its turn also stops waiting.
      channel.config().setWriteSpinCount(Integer.MAX_VALUE);
      channel.pipeline().addFirst(new HalfClosed());
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (registering) {
      return;
    }
    registering = true;
    Channel channel = context.channel();
    channel
        .deregister()
        .addListener(_ ->
            channel
                .eventLoop()
                .register(channel)
                .addListener(_ -> {
                  registering = false;
                  context.flush();
                }));
  }
}
