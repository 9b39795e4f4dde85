package turntable.net.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP port that idle or slow sockets cannot shut: when it is full, the connection that has
 * waited longest for its client makes room.
 */
public final class HttpPort implements AutoCloseable {
  static final int MAX_CONNECTIONS = 1024;

  /**
   * How it listens.
   *
   * @param name of the setting that chose the port
   * @param maxBytes of each of a request's line, headers and body
   * @param tls null to serve plain HTTP
   */
  public record Settings(
      String name, InetSocketAddress address, int maxBytes, @Nullable SSLContext tls) {}

  private final Settings settings;
  private final Consumer<Exchange> handler;

  /** A thread of its own, so that a busy node does not pass for a frozen one. */
  private final EventLoopGroup loop;

  // Only the loop uses these two.
  private final SequencedSet<Channel> awaitingClient = new LinkedHashSet<>();
  private final SequencedSet<Channel> beingAnswered = new LinkedHashSet<>();

  /** {@code handler} gets each request once all of it is here, and may not block. */
  public HttpPort(Settings settings, Consumer<Exchange> handler) {
    this.settings = settings;
    this.handler = handler;
    loop =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory(settings.name(), true), NioIoHandler.newFactory());
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    admit(channel);
                  }
                })
            .bind(settings.address())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IllegalArgumentException(
          "cannot listen on %s %d: %s"
              .formatted(settings.name(), settings.address().getPort(), bound.cause().getMessage()),
          bound.cause());
    }
  }

  private void admit(Channel channel) {
    awaitingClient.add(channel);
    var _ =
        channel
            .closeFuture()
            .addListener(_ -> {
              awaitingClient.remove(channel);
              beingAnswered.remove(channel);
            });
    if (settings.tls() != null) {
      SSLEngine engine = settings.tls().createSSLEngine();
      engine.setUseClientMode(false);
      channel.pipeline().addLast(new SslHandler(engine));
    }
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(
                new HttpDecoderConfig()
                    .setMaxInitialLineLength(settings.maxBytes())
                    .setMaxHeaderSize(settings.maxBytes())),
            new HttpObjectAggregator(settings.maxBytes(), true),
            new Connection(channel));
    if (awaitingClient.size() + beingAnswered.size() > MAX_CONNECTIONS) {
      // From the pipeline's head, so that TLS does not wait to say goodbye.
      var _ = awaitingClient.removeFirst().pipeline().firstContext().close();
    }
  }

  /** Has one request at a time. One that is sent ahead makes the current answer the last. */
  private final class Connection extends SimpleChannelInboundHandler<FullHttpRequest>
      implements Exchange.Progress {
    private final Channel channel;
    private boolean busy;
    private boolean last;

    Connection(Channel channel) {
      this.channel = channel;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
      if (!channel.isActive()) {
        return;
      }
      if (busy) {
        last = true;
        discardInput();
        return;
      }
      awaitingClient.remove(channel);
      busy = true;
      beingAnswered.add(channel);
      URI target = targetOf(request);
      last = target == null || !HttpUtil.isKeepAlive(request);
      if (target == null) {
        new Exchange(channel, request, URI.create("/"), this)
            .send(400, "text/plain", "The request is too large, or wrongly encoded.\n");
      } else {
        handler.accept(new Exchange(channel, request, target, this));
      }
    }

    /** A client that has ended its input may wait for its answer, or be gone. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof ChannelInputShutdownEvent) {
        last = true;
        answered();
        if (!busy) {
          var _ = context.close();
        }
      }
    }

    private void discardInput() {
      ChannelPipeline pipeline = channel.pipeline();
      if (pipeline.get(Discard.class) == null) {
        pipeline.addBefore(pipeline.context(HttpServerCodec.class).name(), null, new Discard());
      }
    }

    /** Netty's own refusals would pile up behind a client that does not read them. */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (!busy && !channel.isWritable()) {
        var _ = context.close();
      }
    }

    private static @Nullable URI targetOf(FullHttpRequest request) {
      try {
        URI target = new URI(request.uri());
        return request.decoderResult().isSuccess() && !target.isOpaque() ? target : null;
      } catch (URISyntaxException _) {
        return null;
      }
    }

    @Override
    public void answered() {
      if (beingAnswered.remove(channel)) {
        awaitingClient.add(channel);
      }
    }

    @Override
    public void delivered() {
      if (last) {
        var _ = channel.close();
      } else {
        busy = false;
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }

  private static final class Discard extends SimpleChannelInboundHandler<Object> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Object bytes) {}
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
