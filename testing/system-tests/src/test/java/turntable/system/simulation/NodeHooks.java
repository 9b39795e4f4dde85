package turntable.system.simulation;

import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.group.ChannelGroup;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import javax.net.SocketFactory;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.proxy.wire.HandOver;
import turntable.proxy.wire.Listener;

/**
 * What whole nodes run {@link InVirtualTime} in place of the methods that reach a socket or ask the
 * system. The {@link Agent} installs these only if it has the option {@code nodes}.
 */
public final class NodeHooks {
  /** Becomes the body of that class's method of the same name, and takes any receiver first. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface BodyOf {
    String value();
  }

  private static final String NETWORK = "turntable/net/Network";
  private static final String LISTENER = "turntable/proxy/wire/Listener";
  private static final String QUEUES = "turntable/net/LoopQueues";

  private static final Map<Object, Wired> NETWORKS = new HashMap<>();
  private static final AtomicInteger NEXT_PORT = new AtomicInteger(20_000);

  private static final Map<Integer, List<Object>> LISTENERS = new HashMap<>();

  private NodeHooks() {}

  private static Wired wired(Object network) {
    return NETWORKS.computeIfAbsent(network, _ -> VirtualTime.newNetwork());
  }

  @BodyOf(NETWORK)
  public static InetSocketAddress bind(Object network, Address address) {
    int port = address.port() == 0 ? NEXT_PORT.getAndIncrement() : address.port();
    wired(network).bind(new Address(address.host(), port));
    return InetSocketAddress.createUnresolved(address.host(), port);
  }

  @BodyOf(NETWORK)
  public static <Q, R> CompletableFuture<R> call(
      Object network, Address to, Method<Q, R> method, Q request, Deadline deadline) {
    return wired(network).call(to, method, request, deadline);
  }

  @BodyOf(NETWORK)
  public static <Q> void send(Object network, Address to, Method<Q, ?> method, Q request) {
    wired(network).send(to, method, request);
  }

  @BodyOf(NETWORK)
  public static <Q, R> void serve(
      Object network, Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    wired(network).serve(method, handler);
  }

  @BodyOf(NETWORK)
  public static void close(Object network) {
    wired(network).close();
  }

  @BodyOf("turntable/net/EventLoops")
  public static EventLoopGroup group(String name, int threads) {
    return new EmbeddedChannel().eventLoop();
  }

  @BodyOf(QUEUES)
  public static CompletableFuture<?> passed(Object queues) {
    return CompletableFuture.completedFuture(null);
  }

  @BodyOf(QUEUES)
  public static long pausedNanos(Object queues) {
    return 0;
  }

  @BodyOf(QUEUES)
  public static long starvedNanos(Object queues) {
    return 0;
  }

  @BodyOf("turntable/proxy/move/Ports")
  public static int listen(Object ports, String host, int port, boolean shared) {
    LISTENERS
        .computeIfAbsent(port, _ -> new ArrayList<>())
        .add(Proxy.field(ports.getClass(), ports, "listener"));
    return port;
  }

  @BodyOf(LISTENER)
  public static void stopAccepting(Object listener) {
    LISTENERS.values().forEach(onPort -> onPort.remove(listener));
  }

  /** Proxies that share a port take turns. */
  static ChannelHandler acceptorAt(int port) throws ConnectException {
    List<Object> onPort = LISTENERS.getOrDefault(port, List.of());
    if (onPort.isEmpty()) {
      throw new ConnectException("Connection refused");
    }
    Collections.rotate(onPort, 1);
    return Proxy.acceptorOf(onPort.getFirst());
  }

  /** Netty would wait on a monitor, which no simulated thread can. */
  @BodyOf(LISTENER)
  public static void close(Listener listener) {
    stopAccepting(listener);
    ChannelGroup clients = (ChannelGroup) Proxy.field(Listener.class, listener, "clients");
    for (int millis = 0; millis < 1_000 && !clients.isEmpty(); millis++) {
      Pause.of(1_000_000);
    }
    var _ = clients.close();
  }

  @BodyOf("turntable/proxy/wire/Connection")
  public static HandOver beginHandOver(Object connection) {
    VirtualTime.refuse("moving a session");
    return null;
  }

  @BodyOf("org/postgresql/core/SocketFactoryFactory")
  public static SocketFactory getSocketFactory(Object settings) {
    return new Pipe.Factory();
  }

  @BodyOf("turntable/cli/cluster/FreePorts")
  public static int block() {
    return NEXT_PORT.getAndAdd(100);
  }

  @BodyOf("turntable/cli/cluster/NodeDescription")
  public static boolean accepts(Address address) {
    return true;
  }

  @BodyOf("turntable/cli/monitor/Monitor")
  public static void listen(Object monitor, String host, int port) {}

  @BodyOf("turntable/cli/cluster/Node")
  public static void openControllersPort(Object node, Object opener) {}
}
