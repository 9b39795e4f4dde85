package turntable.system.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.ongres.scram.common.*;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.SocketFactoryFactory;
import turntable.client.Endpoint;
import turntable.system.EmbeddedCluster;

/** A client that sends whatever messages it is told to, and puts the replies in words. */
final class RawClient implements AutoCloseable {
  static final String CLOSED = "closed";
  static final byte[] SYNC = message('S');
  static final byte[] FLUSH = message('H');

  private static final int PROTOCOL_3 = 3 << 16;
  private static final int CANCEL_REQUEST = 80877102;
  private static final int READ_TIMEOUT_MILLIS = 60_000;

  /** The fields of an error at which drivers prepare their statement again. */
  private static final Set<String> ROUTINES =
      Set.of("RFetchPreparedStatement", "RRevalidateCachedQuery", "RtransformAssignedExpr");

  private final Socket socket;
  private final DataInputStream in;
  private byte[] backendKey;
  private final Set<String> reportedSettings = new TreeSet<>();

  /** Connects, and sends nothing. */
  RawClient(int port) throws IOException {
    // The driver's sockets also work in virtual time.
    socket =
        EmbeddedCluster.unchecked(() -> SocketFactoryFactory.getSocketFactory(new Properties()))
            .createSocket();
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    in = new DataInputStream(socket.getInputStream());
  }

  static RawClient loggedIn(Endpoint endpoint) throws IOException {
    RawClient client = new RawClient(endpoint.port());
    assertThat(client.logIn(endpoint).getLast()).isEqualTo("Z I");
    return client;
  }

  /** Takes further start-up parameters, each name before its value, and returns the replies. */
  List<String> logIn(Endpoint endpoint, String... parameters) throws IOException {
    send(startup(endpoint, parameters));
    in.readByte();
    if (ByteBuffer.wrap(body()).getInt() != 0) {
      proveByScram(endpoint.password());
    }
    return repliesUntil("Z");
  }

  void stopSending() throws IOException {
    socket.shutdownOutput();
  }

  static byte[] startup(Endpoint endpoint, String... parameters) {
    List<Object> fields =
        new ArrayList<>(
            List.of(PROTOCOL_3, "user", endpoint.user(), "database", endpoint.database()));
    fields.addAll(List.of(parameters));
    fields.add("");
    byte[] typed = message('_', fields.toArray());
    return Arrays.copyOfRange(typed, 1, typed.length);
  }

  /** Strings get their terminator; a Character is one byte, a Short two and an Integer four. */
  static byte[] message(char type, Object... fields) {
    ByteBuf out = Unpooled.buffer().writeByte(type).writeInt(0);
    for (Object field : fields) {
      switch (field) {
        case String text -> out.writeBytes(text.getBytes(UTF_8)).writeByte(0);
        case Character letter -> out.writeByte(letter);
        case Short number -> out.writeShort(number);
        case Integer number -> out.writeInt(number);
        default -> out.writeBytes((byte[]) field);
      }
    }
    return ByteBufUtil.getBytes(out.setInt(1, out.writerIndex() - 1));
  }

  static byte[] query(String sql) {
    return message('Q', sql);
  }

  static byte[] parse(String name, String sql) {
    return message('P', name, sql, (short) 0);
  }

  static byte[] describe(char kind, String name) {
    return message('D', kind, name);
  }

  static byte[] execute(String portal, int rows) {
    return message('E', portal, rows);
  }

  static byte[] copyData(String text) {
    return message('d', (Object) text.getBytes(StandardCharsets.ISO_8859_1));
  }

  /** With parameters as text. */
  static byte[] bind(
      String portal, String statement, int resultFormat, @Nullable String... parameters) {
    List<Object> fields =
        new ArrayList<>(List.of(portal, statement, (short) 0, (short) parameters.length));
    for (String parameter : parameters) {
      fields.addAll(
          parameter == null
              ? List.of(-1)
              : List.of(parameter.length(), parameter.getBytes(StandardCharsets.ISO_8859_1)));
    }
    fields.addAll(List.of((short) 1, (short) resultFormat));
    return message('B', fields.toArray());
  }

  /** Parse, Bind and Execute, all unnamed. */
  static byte[] run(String sql) {
    return together(parse("", sql), bind("", "", 0), execute("", 0));
  }

  static byte[] together(byte[]... messages) {
    return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(messages));
  }

  Set<String> reportedSettings() {
    return reportedSettings;
  }

  void send(byte[]... messages) throws IOException {
    socket.getOutputStream().write(together(messages));
  }

  /**
   * Asks to cancel this session's statement, with a key that is wrong unless {@code error} is zero.
   */
  void cancelThrough(int port, int error) throws IOException {
    ByteBuffer key = ByteBuffer.wrap(backendKey);
    try (RawClient request = new RawClient(port)) {
      request.send(
          ByteBuffer.allocate(16)
              .putInt(16)
              .putInt(CANCEL_REQUEST)
              .putInt(key.getInt())
              .putInt(key.getInt() + error)
              .array());
      request.repliesUntil(CLOSED);
    }
  }

  /** The replies up to the first that starts with {@code last}, or to the connection's end. */
  List<String> repliesUntil(String last) throws IOException {
    List<String> replies = new ArrayList<>();
    try {
      do {
        replies.add(inWords((char) in.readByte(), body()));
      } while (!replies.getLast().startsWith(last));
    } catch (EOFException | SocketException _) {
      replies.add(CLOSED);
    }
    return replies;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private byte[] body() throws IOException {
    return in.readNBytes(in.readInt() - Integer.BYTES);
  }

  private String inWords(char type, byte[] body) {
    List<String> strings = List.of(new String(body, UTF_8).split("\0", -1));
    return type
        + " "
        + switch (type) {
          case 'E', 'N' ->
              strings.stream()
                      .filter(field -> field.startsWith("C"))
                      .findFirst()
                      .orElseThrow()
                      .substring(1)
                  + strings.stream()
                      .filter(ROUTINES::contains)
                      .map(field -> " " + field)
                      .findFirst()
                      .orElse("");
          case 'C', 'Z' -> strings.getFirst();
          case 'S' -> {
            reportedSettings.add(strings.getFirst());
            yield strings.getFirst() + "=" + strings.get(1);
          }
          case 'K' -> {
            backendKey = body;
            yield "";
          }
          case 'T' -> HexFormat.of().formatHex(withoutTableIds(body));
          default -> HexFormat.of().formatHex(body);
        };
  }

  private static byte[] withoutTableIds(byte[] rowDescription) {
    ByteBuf fields = Unpooled.wrappedBuffer(rowDescription);
    for (int count = fields.readShort(); count > 0; count--) {
      fields.skipBytes(fields.bytesBefore((byte) 0) + 1);
      fields.setInt(fields.readerIndex(), 0).skipBytes(18);
    }
    return rowDescription;
  }

  private void proveByScram(String password) throws IOException {
    ScramMechanism mechanism = ScramMechanism.SCRAM_SHA_256;
    String first = "n=,r=nonce";
    send(message('p', mechanism.getName(), first.length() + 3, ("n,," + first).getBytes(UTF_8)));
    in.readByte();
    String challenge = new String(body(), UTF_8).substring(Integer.BYTES);
    String[] parts = challenge.split(",", -1);
    byte[] salted =
        ScramFunctions.saltedPassword(
            mechanism,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            Base64.getDecoder().decode(parts[1].substring(2)),
            Integer.parseInt(parts[2].substring(2)));
    byte[] key = ScramFunctions.clientKey(mechanism, salted);
    String last = "c=biws," + parts[0];
    byte[] proof =
        ScramFunctions.clientProof(
            key,
            ScramFunctions.clientSignature(
                mechanism,
                ScramFunctions.storedKey(mechanism, key),
                String.join(",", first, challenge, last)));
    send(
        message(
            'p',
            (Object) (last + ",p=" + Base64.getEncoder().encodeToString(proof)).getBytes(UTF_8)));
  }
}
