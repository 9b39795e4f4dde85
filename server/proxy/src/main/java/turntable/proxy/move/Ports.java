package turntable.proxy.move;

import io.netty.channel.ChannelFuture;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.proxy.wire.Door;
import turntable.proxy.wire.Listener;

/** A proxy's ports for clients. It takes them over from the process that it replaces, if any. */
public final class Ports {
  record Wanted(Address address, String door) {}

  private static final Method<Wanted, Boolean> SHARE =
      Method.of("proxy.share-port", Wanted.class, Boolean.class);

  private final Transport transport;
  private final Listener listener;
  private final @Nullable Address predecessor;

  public Ports(Transport transport, Listener listener, @Nullable Address predecessor) {
    this.transport = transport;
    this.listener = listener;
    this.predecessor = predecessor;
    transport.serveBlocking(
        SHARE,
        wanted ->
            listener.sharePort(
                new InetSocketAddress(wanted.address().host(), wanted.address().port()),
                wanted.door()));
  }

  /** As {@link Listener#listen}. */
  public int listen(String host, int port, boolean shared) {
    if (predecessor != null) {
      try (Door<ChannelFuture> door = listener.expectPort(shared)) {
        if (Transport.await(
            transport.call(
                predecessor,
                SHARE,
                new Wanted(new Address(host, port), door.name()),
                Deadline.after(TimeLimits.STATEMENT)))) {
          door.await().orElseThrow().syncUninterruptibly();
          return port;
        }
      }
    }
    return listener.listen(host, port, shared);
  }
}
