package turntable.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.net.codec.Codec;
import turntable.net.codec.UnreadableException;

/** Runs the requests that arrive on one connection, and sends their replies. */
final class InboundConnection extends SimpleChannelInboundHandler<ByteBuf>
    implements Balancer.Movable {
  private static final Logger LOG = LoggerFactory.getLogger(InboundConnection.class);
  private static final Codec<String> TEXT = Codec.tagged(String.class);

  record Service<Q, R>(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {}

  private final Map<Integer, Service<?, ?>> services;
  private final Outbox<ByteBuf> replies;
  private final Channel channel;
  private final Balancer balancer;
  private final AtomicLong requests = new AtomicLong();

  InboundConnection(Channel channel, Map<Integer, Service<?, ?>> services, Balancer balancer) {
    this.channel = channel;
    this.balancer = balancer;
    this.services = services;
    this.replies =
        new Outbox<>(
            channel.eventLoop(),
            frame -> {
              var _ = channel.write(frame, channel.voidPromise());
            },
            channel::flush);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    balancer.add(this);
    channel.closeFuture().addListener(_ -> balancer.remove(this));
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    balancer.balanceIfDue();
  }

  @Override
  public Loop loop() {
    return ((PacedLoop) channel.eventLoop()).loop();
  }

  @Override
  public long takeCount() {
    return requests.getAndSet(0);
  }

  @Override
  public void moveTo(Loop other) {
    loop()
        .execute(() -> {
          if (!channel.eventLoop().inEventLoop()) {
            return;
          }
          if (replies.hold()) {
            other.takeOver(channel, _ -> replies.resumeOn(channel.eventLoop()));
          }
        });
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    requests.incrementAndGet();
    long call = frame.readLong();
    Service<?, ?> service = services.get(frame.readInt());
    if (service == null) {
      reply(call, Frames.NOT_SERVED, null, TEXT, "the node does not serve this request");
    } else {
      run(service, call, frame);
    }
  }

  private <Q, R> void run(Service<Q, R> service, long call, ByteBuf frame) {
    Q request;
    try {
      request = service.method().request().read(frame);
    } catch (UnreadableException e) {
      LOG.warn("refusing {}: {}", service.method().name(), e.getMessage());
      reply(
          call,
          Frames.NOT_SERVED,
          null,
          TEXT,
          "the node cannot read this request: " + e.getMessage());
      return;
    }
    Trace trace = call < 0 ? new Trace() : null;
    long arrivedAt = trace == null ? 0 : TracedCall.wallClockNanos();
    CompletableFuture<R> result =
        trace == null ? start(service, request) : trace.during(() -> start(service, request));
    var _ =
        result
            .thenAccept(value ->
                reply(
                    call,
                    Frames.REPLIED,
                    trace == null ? null : new TracedCall.Served(arrivedAt, trace.steps()),
                    service.method().reply(),
                    value))
            .exceptionally(failure -> {
              Throwable cause = failure.getCause() == null ? failure : failure.getCause();
              if (!(cause instanceof RpcException)) {
                LOG.warn("{} failed", service.method().name(), cause);
              }
              reply(call, Frames.FAILED, null, TEXT, cause.toString());
              return null;
            });
  }

  private static <Q, R> CompletableFuture<R> start(Service<Q, R> service, Q request) {
    try {
      return service.handler().apply(request);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private <T> void reply(
      long call, int status, TracedCall.@Nullable Served served, Codec<T> codec, T message) {
    if (call == 0) {
      return;
    }
    try {
      replies.add(Frames.encode(call, status, served, codec, message));
    } catch (RejectedExecutionException _) {
      // This node is closing, and the caller sees the connection end.
    }
  }

  /** A caller that does not read its replies is not read from either. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(context.channel().isWritable());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOG.warn(
          "closing the connection from {}: {}",
          context.channel().remoteAddress(),
          cause.getMessage());
    }
    var _ = context.close();
  }
}
