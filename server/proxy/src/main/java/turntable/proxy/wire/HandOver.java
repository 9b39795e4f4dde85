package turntable.proxy.wire;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.SocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A client's socket on its way to another process. Nothing is read from it meanwhile. The socket's
 * going is the one step that decides which process has the session.
 */
public final class HandOver implements AutoCloseable {
  private final Channel channel;
  private final Door.Cargo cargo;
  private final byte[] unread;
  private final BooleanSupplier stillOpen;
  private final Consumer<Boolean> onEnd;

  // Only the network thread uses these.
  private boolean spoiled;
  private boolean gone;

  /** {@code onEnd} is told on the network thread whether the socket has gone. */
  HandOver(
      Channel channel,
      boolean encrypted,
      byte[] unread,
      BooleanSupplier stillOpen,
      Consumer<Boolean> onEnd) {
    this.channel = channel;
    this.cargo =
        encrypted
            ? Door.Cargo.RELAY
            : channel instanceof SocketChannel ? Door.Cargo.TCP_SOCKET : Door.Cargo.UNIX_SOCKET;
    this.unread = unread;
    this.stillOpen = stillOpen;
    this.onEnd = onEnd;
  }

  public Door.Cargo cargo() {
    return cargo;
  }

  /** What has been taken from the socket and not been answered. */
  public byte[] unread() {
    return unread;
  }

  /** More was read after all, as TLS does to finish a record. */
  void spoil() {
    spoiled = true;
  }

  /** Returns whether the socket has gone. */
  public boolean sendThrough(String doorName) {
    Channel door = Door.knock(channel.eventLoop(), doorName);
    CompletableFuture<Boolean> sent = new CompletableFuture<>();
    channel
        .eventLoop()
        .execute(() -> {
          // So short a write to a new socket ends at once, and nothing is read in between.
          gone =
              !spoiled && stillOpen.getAsBoolean() && channel.isActive() && write(door).isSuccess();
          if (gone) {
            onEnd.accept(true);
          }
          if (gone && cargo == Door.Cargo.RELAY) {
            Relay.join(channel, door);
          } else {
            var _ = (gone ? channel : door).close();
          }
          sent.complete(gone);
        });
    return sent.join();
  }

  /** Tells a process that answered too late that no socket will come. */
  public void withdrawFrom(String doorName) {
    var _ = Door.knock(channel.eventLoop(), doorName).close();
  }

  private ChannelFuture write(Channel door) {
    return cargo == Door.Cargo.RELAY
        ? door.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]))
        : Door.pass(channel, door);
  }

  /** Reads on, unless the socket has gone. */
  @Override
  public void close() {
    channel
        .eventLoop()
        .execute(() -> {
          if (!gone) {
            onEnd.accept(false);
          }
        });
  }
}
