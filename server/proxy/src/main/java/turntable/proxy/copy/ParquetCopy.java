package turntable.proxy.copy;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import turntable.parquet.Host;
import turntable.parquet.ParquetRows;
import turntable.parquet.RangedFile;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.schema.Definition;
import turntable.sql.type.Environment;

/**
 * The rows of a Parquet file that a client sends. Its description comes last, so the whole file
 * first goes to a temporary one.
 */
public final class ParquetCopy implements Iterator<@Nullable Object[]>, AutoCloseable {
  /** An upload leaves this much of the disk to others. */
  private static final long RESERVE_BYTES = 256 << 20;

  private static final long BYTES_PER_SPACE_CHECK = 16 << 20;

  private final CopyIn client;
  private final String table;
  private final List<Definition.TableColumn> columns;
  private final boolean chosen;
  private final Environment environment;
  private final Charge memory;
  private final CRC32C received = new CRC32C();
  private @Nullable FileChannel file;
  private @Nullable ParquetRows rows;
  private @Nullable Object @Nullable [] row;
  private boolean checked;

  /** With {@code chosen}, the statement lists its columns, and the file may have others too. */
  public ParquetCopy(
      CopyIn client,
      String table,
      List<Definition.TableColumn> columns,
      boolean chosen,
      Environment environment,
      MemoryAccount memory) {
    this.client = client;
    this.table = table;
    this.columns = columns;
    this.chosen = chosen;
    this.environment = environment;
    this.memory = memory.open("this Parquet file's footer or pages");
  }

  @Override
  public boolean hasNext() {
    if (rows == null) {
      rows =
          new ParquetRows(
              receive(),
              columns,
              chosen,
              new Budget(),
              (type, text) -> type.fromText(text, environment));
    }
    if (row == null) {
      try {
        row = rows.next();
      } catch (SqlException error) {
        throw error.with('W', "COPY " + table + ", " + rows.failedAt());
      }
      if (row == null && !checked) {
        requireAsReceived(requireNonNull(file));
        checked = true;
      }
    }
    return row != null;
  }

  @Override
  public @Nullable Object[] next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    environment.checkCancelled();
    @Nullable Object[] next = requireNonNull(row);
    row = null;
    return next;
  }

  private RangedFile receive() {
    try {
      Path path = Files.createTempFile("copy", ".parquet");
      FileStore disk = Files.getFileStore(path.getParent());
      file =
          FileChannel.open(
              path,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
      long unchecked = 0;
      for (byte[] part = client.nextMessage(); part != null; part = client.nextMessage()) {
        received.update(part);
        unchecked += part.length;
        if (unchecked > BYTES_PER_SPACE_CHECK) {
          unchecked = 0;
          if (disk.getUsableSpace() < RESERVE_BYTES) {
            throw new IOException("its temporary directory is nearly full");
          }
        }
        for (ByteBuffer bytes = ByteBuffer.wrap(part); bytes.hasRemaining(); ) {
          file.write(bytes);
        }
      }
      return RangedFile.of(file, file.size());
    } catch (IOException e) {
      throw new SqlException(
          SqlState.DISK_FULL, "the proxy cannot hold the Parquet file: " + e.getMessage());
    }
  }

  /** Most Parquet files have no checksums, so the disk could have changed any row unnoticed. */
  private void requireAsReceived(FileChannel stored) {
    CRC32C found = new CRC32C();
    ByteBuffer part = ByteBuffer.allocate(64 << 10);
    try {
      for (long at = 0; stored.read(part.clear(), at) > 0; at += part.limit()) {
        environment.checkCancelled();
        found.update(part.flip());
      }
      if (found.getValue() != received.getValue()) {
        throw new IOException("it is damaged");
      }
    } catch (IOException e) {
      throw new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "the proxy cannot read back its copy of the Parquet file: " + e.getMessage())
          .with('H', "Nothing was changed. Send it again.");
    }
  }

  private final class Budget implements Host {
    @Override
    public void reserve(long bytes) {
      if (bytes > 0) {
        memory.add(bytes);
      } else {
        memory.remove(-bytes);
      }
    }

    @Override
    public void checkCancelled() {
      environment.checkCancelled();
    }
  }

  @Override
  public void close() {
    memory.close();
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
