package turntable.proxy.copy;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;
import turntable.kernel.ScratchDisk;
import turntable.parquet.Host;
import turntable.parquet.ParquetRows;
import turntable.parquet.RangedFile;
import turntable.sql.SqlException;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.schema.Definition;
import turntable.sql.type.Environment;

/**
 * The rows of a Parquet file that a client sends. Its description comes last, so the whole file
 * first goes to a temporary one.
 */
public final class ParquetCopy implements Iterator<@Nullable Object[]>, AutoCloseable {
  private final CopyIn client;
  private final String table;
  private final List<Definition.TableColumn> columns;
  private final boolean chosen;
  private final Environment environment;
  private final Charge memory;
  private final ScratchDisk disk;
  private @Nullable Upload file;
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
      MemoryAccount memory,
      ScratchDisk disk) {
    this.disk = disk;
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
        requireNonNull(file).requireAsReceived(environment::checkCancelled);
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
    file = new Upload(disk);
    for (byte[] part = client.nextMessage(); part != null; part = client.nextMessage()) {
      file.append(part);
    }
    return file;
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
    if (file != null) {
      file.close();
    }
  }
}
