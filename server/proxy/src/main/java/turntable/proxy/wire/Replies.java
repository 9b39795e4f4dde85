package turntable.proxy.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import turntable.proxy.notify.Notification;
import turntable.sql.SqlException;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** Writes the server's messages. They are held until a flush, or until enough have gathered. */
public final class Replies {
  /** One column of a RowDescription. {@code modifier} may say more than that of its type. */
  public record Field(
      String name, SqlType type, int modifier, int tableOid, int columnNumber, boolean binary) {
    public static Field of(String name, SqlType type) {
      return new Field(name, type, type.typmod(), 0, 0, false);
    }

    /** See {@link AccessLists}. */
    public boolean isAccessList() {
      return type.array() && AccessLists.include(tableOid, columnNumber);
    }

    public Field withType(SqlType changed) {
      return new Field(name, changed, modifier, tableOid, columnNumber, binary);
    }

    public Field inFormat(boolean isBinary) {
      return new Field(name, type, modifier, tableOid, columnNumber, isBinary);
    }

    /** As a statement describes it, before its constants are worked out for a run. */
    public Field asPrepared() {
      return new Field(name, type, type.typmod(), tableOid, columnNumber, binary);
    }
  }

  private static final int FLUSH_BYTES = 1 << 16;
  private static final int FIRST_BUFFER_BYTES = 512;

  private final Consumer<ByteBuf> socket;

  /** Null between bursts, so an idle connection holds no buffer. */
  private @Nullable ByteBuf buffer;

  private int lengthAt;

  /** Where the last BindComplete begins, or -1 once it has gone out. */
  private int boundAt = -1;

  Replies(Consumer<ByteBuf> socket) {
    this.socket = socket;
  }

  public void authentication(int code, byte[] data) {
    begin('R').writeInt(code).writeBytes(data);
    end();
  }

  public void negotiateProtocolVersion(int version, List<String> unknownOptions) {
    begin('v').writeInt(version).writeInt(unknownOptions.size());
    unknownOptions.forEach(this::string);
    end();
  }

  public void backendKey(int processId, int secret) {
    begin('K').writeInt(processId).writeInt(secret);
    end();
  }

  public void parameterStatus(String name, String value) {
    begin('S');
    string(name);
    string(value);
    setLength();
  }

  public void notifications(int processId, List<Notification> notifications) {
    for (Notification each : notifications) {
      begin('A').writeInt(processId);
      string(each.channel());
      string(each.payload());
      end();
    }
    flush();
  }

  public void readyForQuery(char status) {
    begin('Z').writeByte(status);
    setLength();
    flush();
  }

  public void parseComplete() {
    empty('1');
  }

  public void bindComplete() {
    boundAt = out().writerIndex();
    empty('2');
  }

  /** Takes back the last BindComplete and all after it, unless the client may have it. */
  public void withdrawBindComplete() {
    if (boundAt >= 0) {
      out().writerIndex(boundAt);
      boundAt = -1;
    }
  }

  public void closeComplete() {
    empty('3');
  }

  public void noData() {
    empty('n');
  }

  public void emptyQuery() {
    empty('I');
  }

  public void portalSuspended() {
    empty('s');
  }

  public void commandComplete(String tag) {
    begin('C');
    string(tag);
    end();
  }

  public void parameterDescription(List<SqlType> types) {
    ByteBuf out = begin('t').writeShort(types.size());
    types.forEach(type -> out.writeInt(Types.oid(type)));
    end();
  }

  public void rowDescription(List<Field> fields) {
    describe(fields, (_, _) -> {});
    flushIfFull();
  }

  /** {@code tables} is told where each column's table stands, and which column that is. */
  private void describe(List<Field> fields, ObjIntConsumer<Integer> tables) {
    ByteBuf out = begin('T').writeShort(fields.size());
    for (int column = 0; column < fields.size(); column++) {
      Field field = fields.get(column);
      SqlType type = field.type().isDomain() ? field.type().plain() : field.type();
      string(field.name());
      tables.accept(out.writerIndex(), column);
      out.writeInt(field.tableOid())
          .writeShort(field.columnNumber())
          .writeInt(field.isAccessList() ? AccessLists.TYPE_OID : Types.oid(type))
          .writeShort(Types.length(field.type()))
          .writeInt(type.named() == null ? Math.max(-1, field.modifier()) : -1)
          .writeShort(field.binary() ? 1 : 0);
    }
    setLength();
  }

  /** The same columns of several tables, in one RowDescription that is written once. */
  public static final class Description {
    /** From a column's table to its format. */
    private static final int FORMAT_AFTER = 16;

    private final byte[] message;
    private final int[] tableAt;

    public Description(List<Field> fields) {
      Replies scratch = new Replies(_ -> {});
      tableAt = new int[fields.size()];
      scratch.describe(fields, (at, column) -> tableAt[column] = at);
      message = ByteBufUtil.getBytes(scratch.drain());
    }
  }

  /** Both functions are given a column's place. */
  public void rowDescription(Description columns, IntUnaryOperator tableOid, IntPredicate binary) {
    int start = out().writerIndex();
    ByteBuf out = out().writeBytes(columns.message);
    for (int column = 0; column < columns.tableAt.length; column++) {
      int at = start + columns.tableAt[column];
      out.setInt(at, tableOid.applyAsInt(column))
          .setShort(at + Description.FORMAT_AFTER, binary.test(column) ? 1 : 0);
    }
  }

  /** Passes on whole messages that were encoded elsewhere. */
  public void encoded(byte[] messages) {
    if (messages.length >= FLUSH_BYTES) {
      flush();
      socket.accept(Unpooled.wrappedBuffer(messages));
    } else {
      if (out().writableBytes() < messages.length) {
        // Room for the messages that end an answer, and not twice the whole.
        out()
            .capacity(
                Math.max(out().writerIndex() + messages.length + 64, 2 * out().writerIndex()));
      }
      out().writeBytes(messages);
      flushIfFull();
    }
  }

  public void copyIn(boolean binary, int columns) {
    copyResponse('G', binary, columns);
    flush();
  }

  public void copyOut(boolean binary, int columns) {
    copyResponse('H', binary, columns);
  }

  public void copyData(Consumer<ByteBuf> content) {
    content.accept(begin('d'));
    end();
  }

  public void copyDone() {
    empty('c');
  }

  public void error(SqlException error) {
    report('E', "ERROR", error);
  }

  public void fatal(SqlException error) {
    report('E', "FATAL", error);
  }

  /** Goes out at once, so a statement that raises many waits for its client. */
  public void notice(String severity, SqlException notice) {
    report('N', severity, notice);
    flush();
  }

  /** Hands everything to the socket, first waiting while the client is behind. */
  public void flush() {
    if (buffer != null) {
      socket.accept(drain());
    }
  }

  ByteBuf drain() {
    ByteBuf pending = out();
    buffer = null;
    boundAt = -1;
    return pending;
  }

  private void copyResponse(char type, boolean binary, int columns) {
    int format = binary ? 1 : 0;
    ByteBuf out = begin(type).writeByte(format).writeShort(columns);
    for (int i = 0; i < columns; i++) {
      out.writeShort(format);
    }
    end();
  }

  private void report(char type, String severity, SqlException error) {
    begin(type);
    field('S', severity);
    field('V', severity);
    field('C', error.code());
    field('M', error.getMessage());
    error.without('C').fields().forEach(this::field);
    out().writeByte(0);
    setLength();
  }

  private void field(char code, String value) {
    out().writeByte(code);
    string(value.replace('\0', ' '));
  }

  private void string(String value) {
    out().writeCharSequence(value, UTF_8);
    out().writeByte(0);
  }

  private void empty(char type) {
    begin(type);
    end();
  }

  private ByteBuf begin(char type) {
    ByteBuf out = out().writeByte(type);
    lengthAt = out.writerIndex();
    return out.writeInt(0);
  }

  private void end() {
    setLength();
    flushIfFull();
  }

  /** By itself, it ends a message that is written where no error could be reported. */
  private void setLength() {
    out().setInt(lengthAt, out().writerIndex() - lengthAt);
  }

  private void flushIfFull() {
    if (out().readableBytes() >= FLUSH_BYTES) {
      flush();
    }
  }

  private ByteBuf out() {
    if (buffer == null) {
      buffer = Unpooled.buffer(FIRST_BUFFER_BYTES);
    }
    return buffer;
  }
}
