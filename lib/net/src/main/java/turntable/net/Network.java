package turntable.net;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.*;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.net.InboundConnection.Service;

/** The transport over TCP, with a connection to each peer from each thread that calls it. */
public final class Network implements Transport, AutoCloseable {

  private static final int CONNECT_MILLIS = 1_000;

  /** TCP's own back-off would keep a connection silent for minutes after a partition heals. */
  private static final int SILENCE_MILLIS = 3_000;

  /** Bytes that may queue for a peer that has stopped reading. */
  private static final WriteBufferWaterMark BACKLOG = new WriteBufferWaterMark(64 << 20, 128 << 20);

  private static final Duration ONE_WAY_WAIT = Duration.ofSeconds(1);

  private final EventLoopGroup loops;
  private final Map<Integer, Service<?, ?>> services = new ConcurrentHashMap<>();
  private final List<Loop> threads;
  private final Balancer balancer;
  private final Map<Loop, Map<Address, Peer>> peers = new HashMap<>();
  private final Map<Address, Long> largeSteps = new ConcurrentHashMap<>();
  private final AtomicLong calls = new AtomicLong();
  private final Credentials credentials;
  private final @Nullable InetSocketAddress bound;

  /** The port, and the connections that came to it. */
  private final ChannelGroup inbound;

  /** Listens on {@code listen}, if given, where port 0 takes any free one. */
  public Network(@Nullable Address listen, Credentials credentials) {
    this(listen, credentials, 1);
  }

  public Network(@Nullable Address listen, Credentials credentials, int threads) {
    this.loops = EventLoops.group("net", threads);
    this.threads = Loop.allOf(loops);
    this.threads.forEach(loop -> peers.put(loop, new ConcurrentHashMap<>()));
    this.balancer = new Balancer(this.threads);
    this.credentials = credentials;
    this.inbound = new DefaultChannelGroup(loops.next(), true);
    serve(Versions.ASK, _ -> CompletableFuture.completedFuture(Versions.THIS_BUILD));
    this.bound = listen == null ? null : bind(listen);
  }

  public static Network listen(Address address, byte[] secret) {
    return new Network(address, new Credentials(secret, null));
  }

  public static Network client(byte[] secret) {
    return new Network(null, new Credentials(secret, null));
  }

  /** For the node's other sockets. A request that stays on one thread wakes no other. */
  public EventLoopGroup loops() {
    return loops;
  }

  Balancer balancer() {
    return balancer;
  }

  public Address address() {
    InetSocketAddress listening = requireNonNull(bound, "not listening");
    return new Address(listening.getHostString(), listening.getPort());
  }

  private InetSocketAddress bind(Address address) {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loops)
            .channel(EventLoops.serverChannel())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(pipeline(false, this::accept, () -> {}, () -> {}))
            .bind(address.host(), address.port())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new IllegalStateException(
          "cannot listen on " + address + ": " + binding.cause().getMessage(), binding.cause());
    }
    inbound.add(binding.channel());
    return (InetSocketAddress) binding.channel().localAddress();
  }

  private ChannelHandler accept(Channel channel) {
    inbound.add(channel);
    return new InboundConnection(channel, services, balancer);
  }

  /**
   * Frees the port, and ends the callers' connections so that they reach whoever has it next. The
   * threads go on, for the node's other sockets.
   */
  public void stopListening() {
    inbound.close().awaitUninterruptibly();
  }

  private ChannelFuture dial(
      Address to, EventLoop loop, SimpleChannelInboundHandler<ByteBuf> replies, Runnable onProven) {
    // Calls leave from the address that this node listens on, so that a firewall can tell nodes
    // apart.
    InetSocketAddress from =
        bound == null || bound.getAddress().isAnyLocalAddress()
            ? null
            : new InetSocketAddress(bound.getAddress(), 0);
    return new Bootstrap()
        .group(loop)
        .channel(EventLoops.clientChannel())
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
        .handler(pipeline(true, _ -> replies, onProven, () -> noteLargeStep(to)))
        .connect(InetSocketAddress.createUnresolved(to.host(), to.port()), from);
  }

  private ChannelInitializer<Channel> pipeline(
      boolean client,
      Function<Channel, ChannelHandler> frames,
      Runnable onProven,
      Runnable onLarge) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel
            .config()
            .setWriteBufferWaterMark(BACKLOG)
            .setOption(ChannelOption.SO_KEEPALIVE, true);
        if (channel instanceof EpollSocketChannel) {
          channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, SILENCE_MILLIS);
          channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, 10);
        }
        Credentials.Tls tls = credentials.tls();
        if (tls != null) {
          channel
              .pipeline()
              .addLast((client ? tls.client() : tls.server()).newHandler(channel.alloc()));
        }
        channel
            .pipeline()
            .addLast(
                new Handshake(credentials.secret(), Versions.THIS_BUILD, client, onProven),
                Frames.decoder(onLarge),
                frames.apply(channel));
      }
    };
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Address to, Method<Q, R> method, Q request, Deadline deadline) {
    Trace trace = Trace.current();
    long number = calls.incrementAndGet();
    return trace == null
        ? submit(to, number, method, request, deadline, null)
        : submit(to, -number, method, request, deadline, new TracedCall(trace));
  }

  @Override
  public <Q> void send(Address to, Method<Q, ?> method, Q request) {
    var _ = submit(to, 0, method, request, Deadline.after(ONE_WAY_WAIT), null);
  }

  private <Q, R> CompletableFuture<R> submit(
      Address to,
      long number,
      Method<Q, R> method,
      Q request,
      Deadline deadline,
      @Nullable TracedCall traced) {
    CompletableFuture<R> reply = new CompletableFuture<>();
    try {
      if (loops.isShuttingDown()) {
        throw new RejectedExecutionException();
      }
      peerFor(to, method)
          .submit(
              new Peer.Call<>(
                  number,
                  Frames.encode(number, method.name().hashCode(), method.request(), request),
                  method,
                  deadline,
                  reply,
                  traced));
    } catch (RejectedExecutionException _) {
      reply.completeExceptionally(
          new RpcException(RpcException.Reason.NOT_SENT, "this node is closing"));
    }
    return reply;
  }

  private void noteLargeStep(Address with) {
    largeSteps.merge(with, 1L, Long::sum);
  }

  @Override
  public long largeTransferSteps(Address with) {
    return largeSteps.getOrDefault(with, 0L);
  }

  private Peer peerFor(Address to, Method<?, ?> method) {
    Loop own = method.ordered() ? null : Loop.current();
    Loop loop =
        own != null && peers.containsKey(own)
            ? own
            // The first loops are the first to work in rounds.
            : threads.reversed().get(Math.floorMod(to.hashCode(), Math.ceilDiv(threads.size(), 2)));
    Map<Address, Peer> ofLoop = requireNonNull(peers.get(loop));
    Peer peer = ofLoop.get(to);
    return peer != null
        ? peer
        : ofLoop.computeIfAbsent(to, _ -> new Peer(to, loop, this::dial, () -> noteLargeStep(to)));
  }

  @Override
  public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    Service<?, ?> taken =
        services.putIfAbsent(method.name().hashCode(), new Service<>(method, handler));
    if (taken != null) {
      throw new IllegalStateException(method.name() + " clashes with " + taken.method().name());
    }
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
