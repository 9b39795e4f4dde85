package turntable.bench.client;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** As much of a socket as the driver uses. A read waits until its {@link Lane} has seen bytes. */
final class LaneSocket extends Socket {
  private static final long FULL_PAUSE_NANOS = 1_000_000;

  /** TLS would otherwise make one system call for a header, and another for its record. */
  private static final int SMALL_ANSWER_BYTES = 512;

  private final SocketChannel channel = SocketChannel.open();
  private final Lane lane;
  private final LongConsumer delays;
  private volatile @Nullable Thread reader;
  private volatile boolean readable;
  private volatile long readableSince;
  private int timeoutMillis;
  private int firstByte = -1;

  // Only the lane's own thread uses these.
  private @Nullable Runnable whenReadable;
  private long awaitedSince;

  /** {@code delays} is told for how many nanoseconds, at most, an answer lay unread. */
  LaneSocket(Lane lane, LongConsumer delays) throws IOException {
    this.lane = lane;
    this.delays = delays;
  }

  @Override
  public void connect(SocketAddress server, int timeout) throws IOException {
    channel.socket().connect(server, timeout);
    channel.configureBlocking(false);
    lane.watch(channel, this);
  }

  void readableSince(long nanoTime) {
    if (!readable) {
      readableSince = nanoTime;
    }
    readable = true;
    LockSupport.unpark(reader);
    if (whenReadable != null) {
      lane.runSoon(whenReadable);
      whenReadable = null;
    }
  }

  /** A server's first word is either that it will not encrypt, or a request for the password. */
  boolean isUnencrypted() {
    return firstByte == 'N' || firstByte == 'R';
  }

  ByteBuffer scratch() {
    return lane.scratch();
  }

  void sendAtOnce(ByteBuffer request) throws IOException {
    channel.write(request);
    if (request.hasRemaining()) {
      throw new IOException("the server has not read the last request");
    }
  }

  void whenReadable(Runnable task) {
    awaitedSince = System.nanoTime();
    readable = false;
    whenReadable = task;
  }

  int receiveAtOnce(ByteBuffer into) throws IOException {
    readable = false;
    int count = channel.read(into);
    delays.accept(System.nanoTime() - Math.max(awaitedSince, readableSince));
    return count;
  }

  private int receive(ByteBuffer into) throws IOException {
    long began = System.nanoTime();
    int count = 0;
    while (count == 0 && into.hasRemaining()) {
      awaitBytes(began);
      readable = false;
      count = channel.read(into);
    }
    if (firstByte < 0 && count > 0) {
      firstByte = into.get(into.position() - count);
    }
    if (!into.hasRemaining()) {
      readable = true;
    }
    delays.accept(System.nanoTime() - Math.max(began, readableSince));
    return count;
  }

  private void awaitBytes(long began) throws SocketTimeoutException {
    reader = Thread.currentThread();
    while (!readable && channel.isOpen()) {
      long left = began + TimeUnit.MILLISECONDS.toNanos(timeoutMillis) - System.nanoTime();
      if (timeoutMillis == 0) {
        LockSupport.park();
      } else if (left > 0) {
        LockSupport.parkNanos(left);
      } else {
        throw new SocketTimeoutException();
      }
    }
    reader = null;
  }

  @Override
  public InputStream getInputStream() {
    InputStream unbuffered =
        new InputStream() {
          @Override
          public int read() throws IOException {
            ByteBuffer one = ByteBuffer.allocate(1);
            return receive(one) < 0 ? -1 : Byte.toUnsignedInt(one.get(0));
          }

          @Override
          public int read(byte[] bytes, int from, int length) throws IOException {
            return receive(ByteBuffer.wrap(bytes, from, length));
          }
        };
    return new BufferedInputStream(unbuffered, SMALL_ANSWER_BYTES);
  }

  @Override
  public OutputStream getOutputStream() {
    return new OutputStream() {
      @Override
      public void write(int one) throws IOException {
        write(new byte[] {(byte) one});
      }

      @Override
      public void write(byte[] bytes, int from, int length) throws IOException {
        for (ByteBuffer rest = ByteBuffer.wrap(bytes, from, length); rest.hasRemaining(); ) {
          if (channel.write(rest) == 0) {
            LockSupport.parkNanos(FULL_PAUSE_NANOS);
          }
        }
      }
    };
  }

  @Override
  public void setSoTimeout(int millis) {
    timeoutMillis = millis;
  }

  @Override
  public int getSoTimeout() {
    return timeoutMillis;
  }

  @Override
  public boolean isConnected() {
    return channel.isConnected();
  }

  @Override
  public boolean isClosed() {
    return !channel.isOpen();
  }

  @Override
  public void setTcpNoDelay(boolean on) throws SocketException {
    channel.socket().setTcpNoDelay(on);
  }

  @Override
  public void setKeepAlive(boolean on) throws SocketException {
    channel.socket().setKeepAlive(on);
  }

  @Override
  public int getSendBufferSize() throws SocketException {
    return channel.socket().getSendBufferSize();
  }

  @Override
  public int getSoLinger() throws SocketException {
    return channel.socket().getSoLinger();
  }

  @Override
  public void shutdownInput() throws IOException {
    channel.shutdownInput();
  }

  @Override
  public void shutdownOutput() throws IOException {
    channel.shutdownOutput();
  }

  @Override
  public void close() throws IOException {
    super.close();
    channel.close();
    LockSupport.unpark(reader);
  }
}
