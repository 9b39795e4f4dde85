package turntable.lake;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.parquet.FileScan;
import turntable.parquet.Holding;
import turntable.parquet.Host;
import turntable.parquet.Output;
import turntable.parquet.ParquetFile;
import turntable.parquet.Selection;
import turntable.parquet.page.Damage;

/** A scan of a data or delete file, which must be the one described, and whose errors name it. */
final class NamedScan implements BatchStream {
  private final StoredFile file;
  private final long rows;
  private final Function<ParquetFile, List<Output>> outputs;
  private final Selection selection;
  private final LakeCache cache;
  private final Holding memory;
  private @Nullable FileScan scan;

  /** {@code outputs} may refuse the file by throwing. */
  NamedScan(
      StoredFile file,
      long rows,
      Function<ParquetFile, List<Output>> outputs,
      Selection selection,
      LakeCache cache,
      Host host) {
    this.cache = cache;
    this.file = file;
    this.rows = rows;
    this.outputs = outputs;
    this.selection = selection;
    memory = new Holding(host);
  }

  @Override
  public @Nullable Batch next() {
    return FileErrors.<@Nullable Batch>naming(file.entry().location(), () -> opened().next());
  }

  private FileScan opened() {
    if (scan == null) {
      ParquetFile footer = cache.footer(file, memory);
      if (footer.rows() != rows) {
        throw Damage.of("it has " + footer.rows() + " rows, and its table says " + rows);
      }
      scan = new FileScan(footer, file, outputs.apply(footer), selection, memory);
    }
    return scan;
  }

  long rowsExamined() {
    return scan == null ? 0 : scan.rowsExamined();
  }

  /** Reads to the end, and closes. */
  void forEach(Consumer<Batch> action) {
    try (NamedScan _ = this) {
      for (Batch batch = next(); batch != null; batch = next()) {
        action.accept(batch);
      }
    }
  }

  @Override
  public void close() {
    if (scan != null) {
      scan.close();
    }
    memory.resize(0);
  }
}
