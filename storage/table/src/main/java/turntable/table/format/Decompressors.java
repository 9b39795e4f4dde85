package turntable.table.format;

import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Reuses zstd's native state, which costs more to make than a page does to decompress. */
public final class Decompressors {
  private static final int MAX_IDLE = 16;

  private final Queue<ZstdDecompressCtx> idle = new ArrayBlockingQueue<>(MAX_IDLE);

  public byte[] decompress(byte[] source, int start, int length, int rawLength) {
    ZstdDecompressCtx spare = idle.poll();
    ZstdDecompressCtx zstd = spare == null ? new ZstdDecompressCtx() : spare;
    try {
      byte[] raw = new byte[rawLength];
      if (zstd.decompressByteArray(raw, 0, rawLength, source, start, length) != rawLength) {
        throw new SqlException(
            SqlState.DATA_CORRUPTED, "a data page is shorter than its index says");
      }
      return raw;
    } finally {
      if (!idle.offer(zstd)) {
        zstd.close();
      }
    }
  }
}
