package turntable.lake.source;

import java.io.IOException;
import java.util.Arrays;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import turntable.blob.ForeignStore;
import turntable.lake.FileErrors;
import turntable.parquet.Host;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** A store as Iceberg's library reads metadata from it: whole files, and never a write. */
record MetadataFiles(ForeignStore store, Host host) implements FileIO {
  /**
   * Writers aim at manifests of 8 MB. A table with a long history may have ten times that in JSON.
   */
  private static final int MAX_BYTES = 256 << 20;

  private static final long ANY_LENGTH = -1;

  @Override
  public InputFile newInputFile(String location) {
    return newInputFile(location, ANY_LENGTH);
  }

  @Override
  public InputFile newInputFile(String location, long length) {
    host.checkCancelled();
    return new InMemoryInputFile(
        location, FileErrors.naming(location, () -> read(location, length)));
  }

  private byte[] read(String location, long length) {
    ForeignStore.Entry entry = store.stat(location);
    if (length > 0) {
      requireSize(entry, length);
    }
    if (entry.size() > MAX_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "a metadata file may have " + (MAX_BYTES >> 20) + " MB");
    }
    // Nothing tells when the library is done with it, so this only makes sure that it has room.
    host.reserve(entry.size());
    host.reserve(-entry.size());
    byte[] bytes = new byte[(int) entry.size()];
    store.read(entry, 0, bytes, 0, bytes.length);
    if (location.endsWith(".avro") && !isWholeAvro(bytes)) {
      throw new SqlException(SqlState.DATA_CORRUPTED, "it is damaged, or was cut short");
    }
    return bytes;
  }

  static ForeignStore.Entry requireSize(ForeignStore.Entry entry, long size) {
    if (entry.size() != size) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED, "it has " + entry.size() + " bytes, and its table says " + size);
    }
    return entry;
  }

  /**
   * Avro's reader takes a block that was cut short for the end, which would lose files unnoticed.
   */
  private static boolean isWholeAvro(byte[] bytes) {
    BinaryDecoder in = DecoderFactory.get().binaryDecoder(bytes, null);
    byte[] first = new byte[DataFileConstants.SYNC_SIZE];
    byte[] mark = new byte[DataFileConstants.SYNC_SIZE];
    try {
      in.skipFixed(DataFileConstants.MAGIC.length);
      for (long entries = in.readMapStart(); entries > 0; entries = in.mapNext()) {
        for (long i = 0; i < entries; i++) {
          in.skipString();
          in.skipBytes();
        }
      }
      in.readFixed(first);
      while (!in.isEnd()) {
        long rows = in.readLong();
        in.skipBytes();
        in.readFixed(mark);
        if (rows < 0 || !Arrays.equals(first, mark)) {
          return false;
        }
      }
      return true;
    } catch (IOException | RuntimeException _) {
      return false;
    }
  }

  @Override
  public OutputFile newOutputFile(String location) {
    throw new UnsupportedOperationException("a foreign table is never written");
  }

  @Override
  public void deleteFile(String location) {
    throw new UnsupportedOperationException("a foreign file is never deleted");
  }
}
