package turntable.cli.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * An HTTP port that idle sockets cannot shut: when it is full, the oldest connection makes room. A
 * load balancer ends a proxy's sessions if it gets no answer here. Each connection has one request.
 */
final class MonitorPort implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 1024;

  record Page(int status, String text) {}

  /** A thread of its own, so that a busy node does not pass for a frozen one. */
  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("monitor-port", true), NioIoHandler.newFactory());

  /** Oldest first. Only the loop uses it. */
  private final SequencedSet<Channel> open = new LinkedHashSet<>();

  private final Function<String, CompletableFuture<Page>> pages;

  /**
   * {@code pages} is given the method and the path, as in {@code GET /health}, and may not block.
   */
  MonitorPort(String host, int port, Function<String, CompletableFuture<Page>> pages) {
    this.pages = pages;
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    admit(channel);
                  }
                })
            .bind(host, port)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IllegalArgumentException(
          "cannot listen on http_port " + port + ": " + bound.cause().getMessage(), bound.cause());
    }
  }

  private void admit(Channel channel) {
    if (open.size() == MAX_CONNECTIONS) {
      var _ = open.removeFirst().close();
    }
    open.add(channel);
    var _ = channel.closeFuture().addListener(_ -> open.remove(channel));
    channel.pipeline().addLast(new HttpServerCodec(), new Exchange());
  }

  private final class Exchange extends SimpleChannelInboundHandler<Object> {
    private boolean asked;

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
      if (asked || !(message instanceof HttpRequest request)) {
        return;
      }
      asked = true;
      context.channel().config().setAutoRead(false);
      var _ =
          pages
              .apply(request.method() + " " + new QueryStringDecoder(request.uri()).rawPath())
              .exceptionally(_ -> new Page(503, ""))
              .thenAccept(page -> send(context, page));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }

  private static void send(ChannelHandlerContext context, Page page) {
    byte[] body = page.text().getBytes(UTF_8);
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(page.status()),
            Unpooled.wrappedBuffer(body));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    var _ = context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
