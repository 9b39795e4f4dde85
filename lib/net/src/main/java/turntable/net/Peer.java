package turntable.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelProgressiveFuture;
import io.netty.channel.ChannelProgressiveFutureListener;
import io.netty.channel.ChannelPromise;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.ConnectException;
import java.security.GeneralSecurityException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.net.RpcException.Reason;
import turntable.net.codec.Codec;

/**
 * The calls to one address, over a connection that opens on demand. Its event loop guards every
 * mutable field.
 */
final class Peer {
  private static final Logger LOG = LoggerFactory.getLogger(Peer.class);

  private static final long IDLE_MINUTES = 30;

  /** Requests that may wait for a connection to open; more than a node ever has under way. */
  private static final int MAX_UNSENT = 100_000;

  private static final Codec<String> TEXT = Codec.tagged(String.class);

  /** Opens a connection whose replies go to {@code replies}. */
  interface Dialer {
    ChannelFuture dial(
        Address to,
        EventLoop loop,
        SimpleChannelInboundHandler<ByteBuf> replies,
        Runnable onProven);
  }

  /** A one-way request has the number 0. */
  record Call<R>(
      long number,
      ByteBuf frame,
      Method<?, R> method,
      Deadline deadline,
      CompletableFuture<R> reply,
      @Nullable TracedCall traced) {}

  private final Address address;
  private final Loop loop;
  private final Dialer dialer;
  private final Runnable onLarge;
  private final Outbox<Call<?>> outbox;
  private final Queue<Call<?>> unsent = new ArrayDeque<>();
  private final Map<Long, Call<?>> unanswered = new HashMap<>();
  private @Nullable Channel channel;
  private boolean proven;
  private boolean sweeping;
  private boolean used;
  private boolean warned;
  private String trouble = "the connection closed";

  /** {@code onLarge} runs whenever more of a large request has left. */
  Peer(Address address, Loop loop, Dialer dialer, Runnable onLarge) {
    this.onLarge = onLarge;
    this.address = address;
    this.loop = loop;
    this.dialer = dialer;
    this.outbox = new Outbox<>(loop.events(), this::write, this::flush);
  }

  void submit(Call<?> call) {
    outbox.add(call);
  }

  private void write(Call<?> call) {
    used = true;
    if (proven && channel != null && channel.isWritable()) {
      if (call.number() != 0) {
        unanswered.put(call.number(), call);
      }
      var _ =
          channel.write(
              call.frame(),
              call.frame().readableBytes() < Frames.LARGE_BYTES
                  ? channel.voidPromise()
                  : watched(channel));
    } else if (proven || unsent.size() >= MAX_UNSENT) {
      refuse(call, "it is not taking requests", false);
    } else {
      unsent.add(call);
    }
  }

  private ChannelPromise watched(Channel on) {
    return on.newProgressivePromise()
        .addListener(
            new ChannelProgressiveFutureListener() {
              @Override
              public void operationProgressed(ChannelProgressiveFuture write, long sent, long all) {
                onLarge.run();
              }

              @Override
              public void operationComplete(ChannelProgressiveFuture write) {
                if (!write.isSuccess()) {
                  var _ = on.close();
                }
              }
            });
  }

  private void flush() {
    if (channel == null && !unsent.isEmpty()) {
      connect();
    } else if (proven && channel != null) {
      channel.flush();
    }
    sweepSoon();
  }

  private void connect() {
    ChannelFuture connecting =
        dialer.dial(
            address,
            loop.events(),
            new Replies(),
            () -> {
              proven = true;
              warned = false;
              while (!unsent.isEmpty()) {
                write(unsent.remove());
              }
              flush();
            });
    Channel opened = connecting.channel();
    channel = opened;
    var idleCheck =
        loop.events()
            .scheduleWithFixedDelay(
                () -> {
                  if (!used && unanswered.isEmpty()) {
                    var _ = opened.close();
                  }
                  used = false;
                },
                IDLE_MINUTES,
                IDLE_MINUTES,
                TimeUnit.MINUTES);
    connecting.addListener(result -> {
      trouble =
          result.isSuccess()
              ? "the connection closed"
              : String.valueOf(result.cause().getMessage());
      boolean portClosed =
          result.cause() instanceof ConnectException
              && !(result.cause() instanceof ConnectTimeoutException);
      opened
          .closeFuture()
          .addListener(_ -> {
            idleCheck.cancel(false);
            disconnected(portClosed);
          });
      if (!result.isSuccess()) {
        var _ = opened.close();
      }
    });
  }

  private void disconnected(boolean portClosed) {
    channel = null;
    proven = false;
    while (!unsent.isEmpty()) {
      refuse(unsent.remove(), trouble, portClosed);
    }
    unanswered.values().forEach(call -> fail(call, Reason.DISCONNECTED, trouble));

    unanswered.clear();
  }

  private void sweepSoon() {
    if (!sweeping && !(unanswered.isEmpty() && unsent.isEmpty())) {
      sweeping = true;
      loop.afterTick(this::sweep);
    }
  }

  private void sweep() {
    sweeping = false;
    long now = System.nanoTime();
    unsent.removeIf(call -> {
      boolean late = call.deadline().nanoTime() - now <= 0;
      if (late) {
        refuse(call, "no connection in time", false);
      }
      return late;
    });
    unanswered
        .values()
        .removeIf(call -> {
          boolean late = call.deadline().nanoTime() - now <= 0;
          if (late) {
            fail(call, Reason.TIMED_OUT, "no reply in time");
          }
          return late;
        });
    sweepSoon();
  }

  private void refuse(Call<?> call, String why, boolean unserved) {
    call.frame().release();
    fail(call, Reason.NOT_SENT, why, unserved);
  }

  private void fail(Call<?> call, Reason reason, String why) {
    fail(call, reason, why, false);
  }

  private void fail(Call<?> call, Reason reason, String why, boolean unserved) {
    if (call.traced() != null) {
      call.traced().failed(address, call.method());
    }
    call.reply()
        .completeExceptionally(
            new RpcException(
                reason, call.method().name() + " to " + address + ": " + why, unserved));
  }

  private final class Replies extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      Call<?> call = unanswered.remove(frame.readLong());
      if (call != null) {

        complete(call, frame.readInt(), frame);
      }
    }

    private <R> void complete(Call<R> call, int status, ByteBuf message) {
      try {
        if (status == Frames.REPLIED) {
          if (call.traced() != null) {
            call.traced().answered(address, call.method(), TracedCall.Served.read(message));
          }
          call.reply().complete(call.method().reply().read(message));
        } else {
          fail(
              call,
              status == Frames.NOT_SERVED ? Reason.NOT_SENT : Reason.HANDLER_FAILED,
              TEXT.read(message),
              status == Frames.NOT_SERVED);
        }
      } catch (RuntimeException e) {
        fail(call, Reason.HANDLER_FAILED, "an unreadable reply: " + e);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      trouble = String.valueOf(cause.getMessage());
      if (cause.getCause() instanceof GeneralSecurityException refusal && !warned) {
        warned = true;
        LOG.warn("refusing {}: {}", address, refusal.getMessage());
      }
      var _ = context.close();
    }
  }
}
