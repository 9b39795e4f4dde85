package turntable.proxy.wire;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * TLS for clients. A handshake's arithmetic takes milliseconds where BoringSSL does not load, so it
 * has threads of its own. On the network thread, the clients of a failed proxy would hold up this
 * one's statements and health checks, and the load balancer would drop it too.
 */
final class Encryption implements AutoCloseable {
  /** The other cores are for statements. */
  private static final int THREADS = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

  private final SslContext context;

  /** Each connection queues one task at most. */
  private final ExecutorService handshakes =
      Executors.newFixedThreadPool(
          THREADS, Thread.ofPlatform().daemon().name("handshakes-", 1).factory());

  Encryption(SslContext context) {
    this.context = context;
  }

  SslHandler handlerFor(Channel channel) {
    SslHandler handler = context.newHandler(channel.alloc(), handshakes);
    // The time allowed for logging in covers it. A client that is cut off in the queue only comes
    // back.
    handler.setHandshakeTimeoutMillis(0);
    return handler;
  }

  @Override
  public void close() {
    handshakes.shutdownNow();
  }
}
