package turntable.proxy.wire;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;

/**
 * Copies bytes between a client and the process that now has its session. The JDK cannot export a
 * TLS connection's keys, so the process that shook hands must go on decrypting.
 */
final class Relay extends ChannelInboundHandlerAdapter {
  private final Channel other;

  private Relay(Channel other) {
    this.other = other;
  }

  /** On the network thread, which both must share. */
  static void join(Channel client, Channel server) {
    client.pipeline().addLast(new Relay(server));
    server.pipeline().addLast(new Relay(client));
    client.config().setAutoRead(true);
  }

  static boolean carries(Channel client) {
    return client.pipeline().get(Relay.class) != null;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    var _ = other.write(bytes, other.voidPromise());
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    other.flush();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    other.config().setAutoRead(context.channel().isWritable());
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      HalfClosed.keepWriting(context.channel());
      other
          .writeAndFlush(Unpooled.EMPTY_BUFFER)
          .addListener(_ -> {
            var _ = ((DuplexChannel) other).shutdownOutput();
          });
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    other.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }
}
