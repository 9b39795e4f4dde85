package turntable.system.simulation;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketImpl;
import java.util.concurrent.Semaphore;
import javax.net.SocketFactory;

/** A client's socket, whose other end is a channel in the same simulated process. */
public final class Pipe extends Socket {
  /** The driver makes one of these by its name, and asks it for a socket with no address. */
  public static final class Factory extends SocketFactory {
    static final ScopedValue<ChannelHandler> ACCEPTOR = ScopedValue.newInstance();

    @Override
    public Socket createSocket() throws IOException {
      Pipe pipe = new Pipe();
      if (ACCEPTOR.isBound()) {
        pipe.join(ACCEPTOR.get());
      }
      return pipe;
    }

    @Override
    public Socket createSocket(String host, int port) throws IOException {
      return createSocket();
    }

    @Override
    public Socket createSocket(InetAddress host, int port) throws IOException {
      return createSocket();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress local, int localPort)
        throws IOException {
      return createSocket();
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort)
        throws IOException {
      return createSocket();
    }
  }

  private static final int BUFFER_BYTES = 8_192;

  private final ByteBuf received = Unpooled.buffer();
  private final Semaphore news = new Semaphore(0);
  private EmbeddedChannel channel;

  /** Then, as on a socket, only a later read shows that the other end has closed. */
  private boolean dialled;

  private Pipe() throws IOException {
    super((SocketImpl) null);
  }

  @Override
  public void connect(SocketAddress to, int timeout) throws IOException {
    dialled = true;
    join(NodeHooks.acceptorAt(((InetSocketAddress) to).getPort()));
  }

  private void join(ChannelHandler acceptor) {
    channel =
        new EmbeddedChannel(acceptor) {
          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
          }

          @Override
          protected void handleOutboundMessage(Object message) {
            received.discardReadBytes().writeBytes((ByteBuf) message);
            ((ByteBuf) message).release();
            news.release();
          }
        };
    var _ = channel.closeFuture().addListener(_ -> news.release());
  }

  @Override
  public InputStream getInputStream() {
    return new InputStream() {
      @Override
      public int read() {
        return awaitBytes() ? received.readUnsignedByte() : -1;
      }

      @Override
      public int read(byte[] into, int offset, int length) {
        if (length > 0 && !awaitBytes()) {
          return -1;
        }
        int count = Math.min(length, received.readableBytes());
        received.readBytes(into, offset, count);
        return count;
      }
    };
  }

  private boolean awaitBytes() {
    while (!received.isReadable() && channel.isOpen()) {
      news.acquireUninterruptibly();
    }
    return received.isReadable();
  }

  @Override
  public OutputStream getOutputStream() {
    return new OutputStream() {
      @Override
      public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) {
        if (isSimulated() && (channel.isOpen() || !dialled)) {
          channel.writeInbound(Unpooled.copiedBuffer(bytes, offset, length));
        }
      }
    };
  }

  @Override
  public boolean isConnected() {
    return channel != null;
  }

  @Override
  public void close() {
    if (isSimulated() && isConnected()) {
      var _ = channel.close();
    }
  }

  private static boolean isSimulated() {
    return Thread.currentThread().isVirtual();
  }

  @Override
  public int getSendBufferSize() {
    return BUFFER_BYTES;
  }

  @Override
  public int getReceiveBufferSize() {
    return BUFFER_BYTES;
  }

  @Override
  public int getSoTimeout() {
    return 0;
  }

  @Override
  public void setSoTimeout(int millis) {}

  @Override
  public void setTcpNoDelay(boolean on) {}

  @Override
  public void setKeepAlive(boolean on) {}
}
