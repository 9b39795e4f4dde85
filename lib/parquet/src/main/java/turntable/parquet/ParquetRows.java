package turntable.parquet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Vector;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.type.TypeCodec;

/** A file's rows for COPY, as the values of some table columns. Damage gives COPY's own code. */
public final class ParquetRows {
  /** Reads a string as a value of a type, as COPY's text format would. */
  public interface Parser extends BiFunction<TypeCodec, String, Object> {}

  private final List<Definition.TableColumn> targets;
  private final List<UnaryOperator<Object>> conversions = new ArrayList<>();
  private final FileScan scan;
  private Batch batch = new Batch(new Vector[0], 0);
  private int next;
  private long taken;
  private FileScan.FailedAt failure = new FileScan.FailedAt(0, -1);

  /** Columns are matched by name. Unless {@code chosen}, the file must have no others. */
  public ParquetRows(
      RangedFile bytes,
      List<Definition.TableColumn> targets,
      boolean chosen,
      Host host,
      Parser parser) {
    this.targets = targets;
    try {
      ParquetFile file = ParquetFile.open(bytes, host);
      List<Output> outputs = new ArrayList<>();
      List<Integer> matches = match(targets, file.columnNames(), chosen);
      for (int i = 0; i < targets.size(); i++) {
        Conversions.Load load = Conversions.of(file, matches.get(i), targets.get(i), parser);
        outputs.add(load.output());
        conversions.add(load.convert());
      }
      scan = new FileScan(file, bytes, outputs, Selection.all(), host);
    } catch (SqlException e) {
      throw forCopy(e);
    }
  }

  private static SqlException forCopy(SqlException e) {
    return e.state() == SqlState.DATA_CORRUPTED
        ? new SqlException(SqlState.BAD_COPY_FILE_FORMAT, e.getMessage())
        : e;
  }

  private static List<Integer> match(
      List<Definition.TableColumn> targets, List<String> present, boolean chosen) {
    List<Integer> matches = targets.stream().map(target -> match(target.name(), present)).toList();
    for (int column = 0; column < present.size(); column++) {
      int uses = Collections.frequency(matches, column);
      if (uses > 1) {
        throw mismatch("the file's column \"" + present.get(column) + "\" matches several columns");
      }
      if (uses == 0 && !chosen) {
        throw mismatch(
            "the file has a column \"" + present.get(column) + "\", and the table does not");
      }
    }
    if (targets.isEmpty()) {
      throw SqlException.unsupported("COPY from Parquet into a table without columns");
    }
    return matches;
  }

  /** SQL folds names to lower case and files do not, so case decides only where it must. */
  private static int match(String name, List<String> present) {
    List<String> exact = present.stream().filter(name::equals).toList();
    List<String> found =
        exact.isEmpty() ? present.stream().filter(name::equalsIgnoreCase).toList() : exact;
    if (found.size() != 1) {
      throw mismatch(
              "the file has "
                  + (found.isEmpty() ? "no column" : "several columns named")
                  + " \""
                  + name
                  + "\"")
          .with('D', "Its columns are " + present.stream().limit(100).toList() + ".");
    }
    return present.indexOf(found.getFirst());
  }

  private static SqlException mismatch(String message) {
    return new SqlException(SqlState.BAD_COPY_FILE_FORMAT, message)
        .with(
            'H',
            "Columns are matched by name. To load only some, list them after the table's name.");
  }

  /** The record, counted from one, and perhaps the column at which {@link #next} failed. */
  public String failedAt() {
    return "record "
        + (failure.row() + 1)
        + (failure.output() < 0 ? "" : ", column " + targets.get(failure.output()).name());
  }

  /** Null at the end. */
  public @Nullable Object @Nullable [] next() {
    if (next == batch.size() && !readBatch()) {
      return null;
    }
    @Nullable Object[] row = new Object[conversions.size()];
    for (int i = 0; i < row.length; i++) {
      Object value = batch.columns()[i].get(next);
      try {
        row[i] = value == null ? null : conversions.get(i).apply(value);
      } catch (SqlException e) {
        failure = new FileScan.FailedAt(taken, i);
        throw e;
      }
    }
    next++;
    taken++;
    return row;
  }

  private boolean readBatch() {
    try {
      Batch more = scan.next();
      if (more != null) {
        batch = more;
        next = 0;
      }
      return more != null;
    } catch (SqlException e) {
      failure = scan.failedAt();
      throw forCopy(e);
    }
  }
}
