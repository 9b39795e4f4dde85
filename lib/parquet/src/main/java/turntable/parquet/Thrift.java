package turntable.parquet;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;
import turntable.parquet.page.Damage;
import turntable.sql.SqlException;

/** Parses a file's footer, page headers and page indexes. */
final class Thrift {
  /** About how much larger a structure is as objects. */
  static final int GROWTH = 20;

  /** Thrift allocates a list or a string as soon as it reads its length. */
  private static final int MAX_ELEMENTS = 1 << 20;

  private static final int MAX_STRING_BYTES = 16 << 20;

  private Thrift() {}

  static <T extends TBase<?, ?>> T parse(T structure, byte[] bytes, int start, int length) {
    return parse(structure, new ByteArrayInputStream(bytes, start, length));
  }

  static <T extends TBase<?, ?>> T parse(T structure, InputStream in) {
    try {
      structure.read(
          new TCompactProtocol(new TIOStreamTransport(in), MAX_STRING_BYTES, MAX_ELEMENTS));
      return structure;
    } catch (SqlException failedRead) {
      throw failedRead;
    } catch (TException | RuntimeException | StackOverflowError _) {
      throw Damage.of("its footer, a page's header or an index cannot be read");
    }
  }
}
