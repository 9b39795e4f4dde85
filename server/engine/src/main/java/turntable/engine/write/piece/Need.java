package turntable.engine.write.piece;

import java.nio.ByteBuffer;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.Job;
import turntable.engine.write.lock.LockedKeys;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.table.TableWriter;
import turntable.engineapi.LockMode;
import turntable.engineapi.Partnership;

/** A lock that a piece needs. */
sealed interface Need {
  long tableId();

  /** A null key stands for the table. */
  record Here(TableWriter writer, @Nullable RowKey key, LockMode mode) implements Need {
    static Here of(Partnership.Lock lock, TableWriter writer) {
      return new Here(
          writer,
          lock.key().length == 0
              ? null
              : LockedKeys.decode(lock.key(), writer.layout()).keySet().iterator().next(),
          lock.mode());
    }

    @Override
    public long tableId() {
      return writer.tableId();
    }

    /** Keeps a piece's place for its single statements. */
    void reserve(Job piece, long since) {
      if (key == null) {
        writer.locks().noteWaited(piece.terms().session(), null, since);
      } else {
        writer.locks().reserve(piece.terms().session(), piece.caller(), key, mode, since);
      }
    }

    Partnership.Lock at(int position) {
      return new Partnership.Lock(
          position, tableId(), LockedKeys.encode(key == null ? Map.of() : Map.of(key, mode)), mode);
    }
  }

  record AtPartner(long tableId, ByteBuffer key, LockMode mode) implements Need {}
}
