package turntable.parquet;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import turntable.parquet.page.Bytes;

/** Gives a file a footer that DuckDB would not write. */
final class Footers {
  private Footers() {}

  static FileMetaData of(Path file) throws IOException {
    return ParquetFile.open(new MemoryFile(Files.readAllBytes(file)), new Budget()).footer();
  }

  static void replace(Path file, FileMetaData footer) throws IOException {
    byte[] old = Files.readAllBytes(file);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(old);
    Util.writeFileMetaData(footer, out);
    byte[] trailer = Arrays.copyOfRange(old, old.length - 8, old.length);
    Bytes.setInt(trailer, 0, out.size() - old.length);
    out.write(trailer);
    Files.write(file, out.toByteArray());
  }
}
