package turntable.lake;

import java.util.BitSet;
import java.util.function.Supplier;
import turntable.parquet.Host;
import turntable.parquet.ParquetFile;

/** Keeps what scans would otherwise work out again. Nothing that it gives may be changed. */
public interface LakeCache {
  /** For a reader that opens each file once. */
  LakeCache NONE =
      new LakeCache() {
        @Override
        public ParquetFile footer(StoredFile file, Host host) {
          return ParquetFile.open(file, host);
        }

        @Override
        public BitSet deleted(LakeFile file, Supplier<BitSet> read) {
          return read.get();
        }
      };

  ParquetFile footer(StoredFile file, Host host);

  /** The positions that the file's deletes take away. */
  BitSet deleted(LakeFile file, Supplier<BitSet> read);
}
