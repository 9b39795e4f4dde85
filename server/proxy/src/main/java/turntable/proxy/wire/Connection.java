package turntable.proxy.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.net.Deadline;
import turntable.net.EagerThreads;
import turntable.net.Seating;
import turntable.net.Strand;
import turntable.net.Trace;
import turntable.sql.SqlException;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;

/** One client's socket, as the thread that serves it sees it. That thread's calls block. */
public final class Connection {
  private static final int SSL_REQUEST = 80877103;
  private static final int GSS_REQUEST = 80877104;

  /**
   * Reading pauses while this much waits, so that a fast sender fills its own buffers, not ours.
   */
  private static final int MAX_QUEUED_BYTES = 1 << 19;

  /** It pauses at this much unless the account has room for the whole queue. */
  private static final int FREE_QUEUED_BYTES = 1 << 14;

  /** What a queued message costs besides its body. */
  private static final int MESSAGE_OVERHEAD_BYTES = 96;

  /** A longer message may take too long to parse on a network thread. */
  private static final int SHORT_MESSAGE_BYTES = 1 << 13;

  /** A client that takes longer to read its last answers is moved later. */
  private static final long DRAIN_MILLIS = 20;

  /** Who may use the session's state, its messages and its replies. */
  private enum Holder {
    OWN_THREAD,
    /** Whichever claims it first. */
    NOBODY,
    BORROWER
  }

  private final AtomicReference<Holder> holder = new AtomicReference<>(Holder.OWN_THREAD);
  private volatile Runnable borrower = () -> {};

  private final Channel channel;
  private final Seating.Seat seat;
  private final Line line;
  private final Framer framer;
  private final @Nullable Encryption tls;

  private final Queue<Message> inbox = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final Charge queueRoom;
  private final Replies replies = new Replies(this::send);

  /**
   * The thread that last waited here: the session's own, or during COPY one that pulls its rows.
   */
  private volatile @Nullable Thread server;

  private long taken;

  /** The large messages that have been taken, and not yet released. */
  private final List<Message> inHand = new ArrayList<>(0);

  /** Written by the network thread alone. */
  private volatile long received;

  private volatile boolean authenticated;
  private volatile boolean encrypted;
  private volatile boolean paused;
  private volatile boolean stoppedSending;
  private volatile Runnable onClose = () -> {};

  /** Why no message will follow those that are queued. */
  private volatile @Nullable ConnectionEnded end;

  /** What the serving thread is to do once it is between transactions. */
  private volatile @Nullable Runnable errand;

  /** Likewise, what it is to tell the client. */
  private final AtomicReference<@Nullable Runnable> news = new AtomicReference<>();

  private volatile boolean betweenTransactions;

  /** Null unless reading has stopped for a hand-over. Only the network thread uses it. */
  private @Nullable HandOver handOver;

  Connection(
      Channel channel,
      Seating.Seat seat,
      Line line,
      @Nullable Encryption tls,
      MemoryAccount account) {
    this.framer = new Framer(account);
    this.queueRoom = account.open("queued messages");
    this.channel = channel;
    this.seat = seat;
    this.line = line;
    this.tls = tls;
  }

  void start(Consumer<Connection> serve) {
    channel.pipeline().addLast(new Receiver(false));
    EagerThreads.unstarted("session", () -> serve.accept(this)).start();
  }

  /** For a client that logged in at another process, which had read these bytes ahead. */
  void resume(byte[] unread) {
    authenticated = true;
    framer.expectTypes();
    Receiver receiver = new Receiver(true);
    channel.pipeline().addLast(receiver);
    receiver.read(Unpooled.wrappedBuffer(unread));
  }

  /** Says whether an errand may run during the wait for the next message. */
  public void setBetweenTransactions(boolean between) {
    betweenTransactions = between;
  }

  /** From any thread. The serving thread runs it once, and it replaces any that has not yet run. */
  public void runBetweenTransactions(Runnable next) {
    errand = next;
    if (betweenTransactions) {
      LockSupport.unpark(server);
    }
  }

  /** As {@link #runBetweenTransactions}, but neither takes the other's place. */
  public void tellBetweenTransactions(Runnable tell) {
    news.set(tell);
    if (betweenTransactions) {
      LockSupport.unpark(server);
    }
  }

  /** Stops reading, so that the socket can go to another process. Null if it cannot go just now. */
  public @Nullable HandOver beginHandOver() {
    if (!channel.writeAndFlush(Unpooled.EMPTY_BUFFER).awaitUninterruptibly(DRAIN_MILLIS)) {
      return null;
    }
    return CompletableFuture.<@Nullable HandOver>supplyAsync(this::stopReading, channel.eventLoop())
        .join();
  }

  private @Nullable HandOver stopReading() {
    ByteBuf unread = Unpooled.buffer();
    if (!inbox.stream().allMatch(message -> message.putBack(unread)) || !framer.putBack(unread)) {
      return null;
    }
    handOver =
        new HandOver(
            channel,
            encrypted,
            ByteBufUtil.getBytes(unread),
            () -> end == null && !stoppedSending,
            this::endHandOver);
    throttle();
    return handOver;
  }

  private void endHandOver(boolean gone) {
    if (gone) {
      channel.pipeline().remove(Receiver.class);
      // The other process answers these. Left here, they would run twice.
      inbox.forEach(Message::release);
      inbox.clear();
      framer.close();
      finish(new ConnectionEnded(null));
    } else {
      handOver = null;
      throttle();
    }
  }

  public Replies replies() {
    return replies;
  }

  public Seating.Seat seat() {
    return seat;
  }

  /** How many messages have arrived. */
  public long received() {
    return received;
  }

  /** How many messages have been taken. */
  public long taken() {
    return taken;
  }

  public boolean encrypted() {
    return encrypted;
  }

  public Line line() {
    return line;
  }

  /**
   * Lifts the limit on a stranger's messages. The action runs on a network thread if the client
   * vanishes.
   */
  public void admit(Runnable whenClosed) {
    onClose = whenClosed;
    authenticated = true;
  }

  /**
   * Waits while messages go to {@code next}, on the network thread. That then has the session to
   * itself, until it calls {@link #lendOn} or {@link #giveBack}. This returns once the session's
   * own thread has something to do, or the time has come.
   */
  public void lend(Runnable next, @Nullable Deadline until) {
    server = Thread.currentThread();
    borrower = next;
    holder.set(Holder.NOBODY);
    while (holder.get() != Holder.OWN_THREAD) {
      if ((!inbox.isEmpty() || needsOwnThread() || (until != null && until.passed()))
          && holder.compareAndSet(Holder.NOBODY, Holder.OWN_THREAD)) {
        return;
      }
      if (until == null) {
        LockSupport.park();
      } else {
        LockSupport.parkNanos(Math.max(until.remainingNanos(), Strand.TICK.toNanos()));
      }
    }
  }

  /** Whether there is anything to do that no borrower may, or a client that does not read. */
  public boolean needsOwnThread() {
    return end != null
        || stoppedSending
        || (betweenTransactions && (errand != null || news.get() != null))
        || !channel.isWritable();
  }

  /** For a borrower that has nothing left to do. */
  public void lendOn() {
    holder.set(Holder.NOBODY);
    if (!inbox.isEmpty() || needsOwnThread()) {
      LockSupport.unpark(server);
    }
  }

  /** For a borrower that leaves the queued messages to the session's own thread. */
  public void giveBack() {
    holder.set(Holder.OWN_THREAD);
    LockSupport.unpark(server);
  }

  /** A copy to read, or null if the message is too long for a network thread. */
  public static @Nullable Message copyOfShort(Message message) {
    return cost(message) > SHORT_MESSAGE_BYTES ? null : new Message(message);
  }

  /** Waits for the next message and leaves it queued. */
  public Message peek() {
    Message next;
    while ((next = poll()) == null) {
      Trace.awaiting("client");
      LockSupport.park();
      Trace.awaiting(null);
    }
    return next;
  }

  public boolean hasNext() {
    return !inbox.isEmpty();
  }

  /** A copy of the next message, if it has arrived and is short. */
  public @Nullable Message preview() {
    Message next = inbox.peek();
    return next == null ? null : copyOfShort(next);
  }

  /** The messages that have arrived and are not yet taken. They must be left unread. */
  public Iterable<Message> queued() {
    return inbox;
  }

  /** Copies of an unread message and of those that have arrived after it, up to any long one. */
  public List<Message> previewFrom(Message first, int most) {
    return Stream.concat(Stream.of(first), inbox.stream())
        .limit(most)
        .takeWhile(each -> cost(each) <= SHORT_MESSAGE_BYTES)
        .map(Message::new)
        .toList();
  }

  /** Whether a message arrived in time. */
  public boolean await(Deadline deadline) {
    while (poll() == null) {
      if (deadline.passed()) {
        return false;
      }
      Trace.awaiting("client");
      LockSupport.parkNanos(deadline.remainingNanos());
      Trace.awaiting(null);
    }
    return true;
  }

  public Message take() {
    Message next = peek();
    betweenTransactions = false;
    if (next.type() == 'X') {
      // Closing would drop the answers that a slow reader is still owed.
      awaitSocket(
          channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> LockSupport.unpark(server))
              ::isDone);
    }
    if (cost(next) > SHORT_MESSAGE_BYTES) {
      EagerThreads.giveWay();
    }
    return removeNext();
  }

  /** For a borrower that has answered so many messages. */
  public void drop(int count) {
    for (int i = 0; i < count; i++) {
      removeNext();
    }
  }

  private Message removeNext() {
    Message next = inbox.remove();
    taken++;
    if (next.isCharged()) {
      inHand.add(next);
    }
    long queued = queuedBytes.addAndGet(-cost(next));
    if (queued == 0 && queueRoom.bytes() > 0) {
      queueRoom.close();
    }
    if (paused && queued < queueLimit() / 2) {
      channel.eventLoop().execute(this::throttle);
    }
    return next;
  }

  /** What working on the large messages in hand may take, beyond the messages themselves. */
  public long bytesToWorkOn() {
    long bytes = 0;
    for (Message message : inHand) {
      bytes +=
          message.length() > Framer.MAX_LIGHT_BYTES ? (Framer.COPIES - 1L) * message.length() : 0;
    }
    return bytes;
  }

  /** Says that the messages taken so far have been dealt with. */
  public void release() {
    inHand.forEach(Message::release);
    inHand.clear();
  }

  /** From any thread: drops what is queued and makes the serving thread's next wait fail. */
  public void abort(SqlException reason) {
    finish(new ConnectionEnded(reason));
  }

  public void throwIfAborted() {
    ConnectionEnded ended = end;
    if (ended != null && ended.reason() != null) {
      throw ended;
    }
  }

  /** Sends what is buffered, as far as the socket takes it, and closes. */
  public void close() {
    if (channel.eventLoop().isShuttingDown()) {
      return;
    }
    release();
    finish(new ConnectionEnded(null));
    channel
        .eventLoop()
        .execute(() -> {
          inbox.forEach(Message::release);
          queueRoom.close();
        });
    if (Relay.carries(channel)) {
      return;
    }
    var _ = channel.writeAndFlush(replies.drain()).addListener(ChannelFutureListener.CLOSE);
    if (!channel.isWritable()) {
      var _ = channel.close();
    }
  }

  private @Nullable Message poll() {
    server = Thread.currentThread();
    // Either may block, and so use up the wake-up that was meant for the next.
    for (boolean again = betweenTransactions; again; ) {
      again = runWhatIsDue() && inbox.isEmpty() && end == null;
    }
    ConnectionEnded ended = stoppedSending && end == null ? new ConnectionEnded(null) : end;
    Message next = inbox.peek();
    // Like PostgreSQL, finish what a client sent before it hung up.
    if (ended != null && (next == null || ended.reason() != null)) {
      throw ended;
    }
    return next;
  }

  private boolean runWhatIsDue() {
    Runnable tell = news.get() == null ? null : news.getAndSet(null);
    if (tell != null) {
      tell.run();
    }
    Runnable due = errand;
    if (due != null) {
      errand = null;
      due.run();
    }
    return tell != null || due != null;
  }

  private void send(ByteBuf bytes) {
    // A borrower cannot wait. It answers one short request, and then gives the session back.
    if (!channel.isWritable() && holder.get() != Holder.BORROWER) {
      awaitSocket(channel::isWritable);
    }
    var _ = channel.writeAndFlush(bytes, channel.voidPromise());
  }

  private void awaitSocket(BooleanSupplier ready) {
    server = Thread.currentThread();
    while (!ready.getAsBoolean()) {
      ConnectionEnded ended = end;
      if (ended != null) {
        throw ended;
      }
      LockSupport.park();
    }
  }

  private void finish(ConnectionEnded why) {
    if (end == null) {
      end = why;
    }
    LockSupport.unpark(server);
  }

  /**
   * On the network thread. The flag is raised before the count is read, so that take() cannot miss
   * it.
   */
  private void throttle() {
    if (Relay.carries(channel)) {
      return;
    }
    paused = true;
    paused = queuedBytes.get() >= queueLimit();
    channel.config().setAutoRead(!paused && handOver == null);
  }

  private int queueLimit() {
    return queueRoom.bytes() > 0 ? MAX_QUEUED_BYTES : FREE_QUEUED_BYTES;
  }

  private static int cost(Message message) {
    return message.length() + MESSAGE_OVERHEAD_BYTES;
  }

  private final class Receiver extends ChannelInboundHandlerAdapter {

    private final Set<Integer> negotiated = new HashSet<>();
    private long count;
    private boolean started;
    private boolean saidGoodbye;

    Receiver(boolean started) {
      this.started = started;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
      if (handOver != null) {
        handOver.spoil();
      }
      read((ByteBuf) input);
    }

    void read(ByteBuf bytes) {
      try {
        long now = System.nanoTime();
        Message message;
        while (end == null && (message = framer.next(bytes, authenticated)) != null) {
          if (started || !negotiate(message, bytes)) {
            message.noteArrival(now);
            enqueue(message);
          }
        }
      } catch (SqlException malformed) {
        abort(malformed);
      } finally {
        bytes.release();
      }
    }

    private void enqueue(Message message) {
      saidGoodbye = message.type() == 'X';
      received = ++count;
      if (queuedBytes.get() + cost(message) >= FREE_QUEUED_BYTES && queueRoom.bytes() == 0) {
        boolean _ = queueRoom.addIfHalfFree(MAX_QUEUED_BYTES);
      }
      long queued = queuedBytes.addAndGet(cost(message));
      inbox.add(message);
      if (queued >= queueLimit() && !paused) {
        throttle();
      }
    }

    /** Answers a request for encryption, and says whether the message was one. */
    private boolean negotiate(Message message, ByteBuf following) {
      int code = message.length() == Integer.BYTES ? ByteBuffer.wrap(message.body()).getInt() : 0;
      if ((code != SSL_REQUEST && code != GSS_REQUEST) || !negotiated.add(code)) {
        started = true;
        framer.expectTypes();
        return false;
      }
      Encryption offered = code == SSL_REQUEST ? tls : null;
      // Bytes sent ahead of the handshake would pass for encrypted ones.
      if (offered != null && following.isReadable()) {
        throw Message.violation("received unencrypted data after SSL request");
      }
      var _ = channel.writeAndFlush(Unpooled.buffer(1).writeByte(offered == null ? 'N' : 'S'));
      if (offered != null) {
        channel.pipeline().addFirst(offered.handlerFor(channel));
        encrypted = true;
      }
      return true;
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      Thread waiting = server;
      if (!inbox.isEmpty() && holder.compareAndSet(Holder.NOBODY, Holder.BORROWER)) {
        borrower.run();
      } else if (waiting != null) {
        seat.wake(waiting);
      }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      LockSupport.unpark(server);
    }

    /** A client that stops sending after its goodbye may still read. Any other has vanished. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof ChannelInputShutdownEvent) {
        stoppedSending = true;
        LockSupport.unpark(server);
        if (saidGoodbye) {
          HalfClosed.keepWriting(channel);
        } else {
          var _ = context.close();
        }
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      framer.close();
      finish(new ConnectionEnded(null));
      if (!saidGoodbye) {
        onClose.run();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }
}
