package turntable.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.Oid;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.v3.QueryExecutorImpl;
import turntable.bench.client.RawRows.Column;

/**
 * Writes the bytes that one connection's driver would send for a query, and keeps its prepared
 * statements as the driver would. RawBytesTest compares the two.
 */
final class RawRequests {
  /** How the driver has been set up to send statements. */
  enum Mode {
    LITERALS,
    UNNAMED,
    NAMED
  }

  /** The driver's count of statement names, which the two of us share. */
  private static final VarHandle NEXT_NAME = nextNameField();

  /** Its columns are known once it has run, and are in the formats that it will then ask for. */
  private record Prepared(long name, Column @Nullable [] columns) {}

  private static final long NO_NAME = 0;
  private static final Prepared UNNAMED = new Prepared(NO_NAME, null);

  private final QueryExecutor driver;
  private final Mode mode;
  private final int mostPrepared;
  private final Object2ObjectLinkedOpenHashMap<String, Prepared> prepared =
      new Object2ObjectLinkedOpenHashMap<>();
  private String sql = "";
  private Prepared running = UNNAMED;
  private long toClose = NO_NAME;

  RawRequests(QueryExecutor driver, Mode mode, int mostPrepared) {
    this.driver = driver;
    this.mode = mode;
    this.mostPrepared = mostPrepared;
  }

  private static VarHandle nextNameField() {
    try {
      return MethodHandles.privateLookupIn(QueryExecutorImpl.class, MethodHandles.lookup())
          .findVarHandle(QueryExecutorImpl.class, "nextUniqueID", long.class);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The text has a question mark for each value, and no other. */
  void write(String text, long[] values, ByteBuffer out) {
    sql = text;
    if (mode == Mode.LITERALS) {
      int start = begin(out, 'Q');
      writeText(out, i -> "('" + values[i] + "'::int8)");
      end(out, start);
      return;
    }
    if (toClose != NO_NAME) {
      int start = begin(out, 'C');
      writeName(out.put((byte) 'S'), toClose);
      end(out, start);
      toClose = NO_NAME;
    }
    running = prepared.getAndMoveToLast(sql);
    if (running == null) {
      running =
          mode == Mode.NAMED
              ? new Prepared((long) NEXT_NAME.getAndAdd((QueryExecutorImpl) driver, 1L), null)
              : UNNAMED;
      parse(values.length, out);
    }
    bind(values, out);
    if (running.columns() == null) {
      int start = begin(out, 'D');
      end(out.put((byte) 'P').put((byte) 0), start);
    }
    int start = begin(out, 'E');
    end(out.put((byte) 0).putInt(0), start);
    end(out, begin(out, 'S'));
  }

  private void parse(int values, ByteBuffer out) {
    int start = begin(out, 'P');
    writeName(out, running.name());
    writeText(out, i -> "$" + (i + 1));
    out.putShort((short) values);
    for (int i = 0; i < values; i++) {
      out.putInt(Oid.INT8);
    }
    end(out, start);
  }

  private void bind(long[] values, ByteBuffer out) {
    int start = begin(out, 'B');
    writeName(out.put((byte) 0), running.name());
    out.putShort((short) values.length);
    for (int i = 0; i < values.length; i++) {
      out.putShort((short) 1);
    }
    out.putShort((short) values.length);
    for (long value : values) {
      out.putInt(Long.BYTES).putLong(value);
    }
    Column[] columns = running.columns();
    if (columns == null) {
      out.putShort((short) 0);
    } else {
      // Every answer here has a number, so some column is always binary.
      out.putShort((short) columns.length);
      for (Column column : columns) {
        out.putShort((short) (column.binary() ? 1 : 0));
      }
    }
    end(out, start);
  }

  private void writeText(ByteBuffer out, IntFunction<String> value) {
    byte[] text = sql.getBytes(UTF_8);
    int from = 0;
    for (int at = 0, values = 0; at < text.length; at++) {
      if (text[at] == '?') {
        out.put(text, from, at - from).put(value.apply(values++).getBytes(UTF_8));
        from = at + 1;
      }
    }
    out.put(text, from, text.length - from).put((byte) 0);
  }

  private static void writeName(ByteBuffer out, long name) {
    if (name != NO_NAME) {
      out.put(("S_" + name).getBytes(UTF_8));
    }
    out.put((byte) 0);
  }

  private static int begin(ByteBuffer out, char type) {
    return out.put((byte) type).putInt(0).position() - Integer.BYTES;
  }

  private static void end(ByteBuffer out, int start) {
    out.putInt(start, out.position() - start);
  }

  /** Those of the last query, if it did not ask for a description. */
  Column @Nullable [] knownColumns() {
    return running.columns();
  }

  /** The last query has been prepared and described. */
  void described(Column[] columns) {
    if (mode == Mode.NAMED) {
      Column[] asked = new Column[columns.length];
      Arrays.setAll(
          asked, i -> new Column(columns[i].type(), driver.useBinaryForReceive(columns[i].type())));
      prepared.put(sql, new Prepared(running.name(), asked));
      if (prepared.size() > mostPrepared) {
        toClose = prepared.removeFirst().name();
      }
    }
  }

  /** The last query failed before it was described, and may have been prepared all the same. */
  void abandoned() {
    if (running.columns() == null) {
      toClose = running.name();
    }
  }
}
