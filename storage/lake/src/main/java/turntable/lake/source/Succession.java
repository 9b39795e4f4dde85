package turntable.lake.source;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.Gatherers;
import turntable.blob.ForeignStore.Entry;
import turntable.lake.DeleteFile;
import turntable.lake.Fact;
import turntable.lake.LakeColumn;
import turntable.lake.LakeFile;
import turntable.lake.LakeSnapshot;
import turntable.lake.PackedFacts;
import turntable.parquet.Host;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Gathers the next snapshot's files. Those that the last one had keep their row ids. */
final class Succession {
  /** Each request is mostly a wait. */
  private static final int REQUESTS_AT_ONCE = 64;

  /** About what a file's description takes, and each column's facts in it. */
  private static final int FILE_BYTES = 600;

  private static final int FACT_BYTES = 120;

  /** A table may list a file twice, and then has its rows twice. */
  private final Map<Entry, Queue<LakeFile>> unclaimed = new HashMap<>();

  private final List<LakeFile> files = new ArrayList<>();
  private long nextRowId;

  Succession(LakeSnapshot previous) {
    nextRowId = previous.nextRowId();
    previous
        .files()
        .forEach(
            file -> unclaimed.computeIfAbsent(file.entry(), _ -> new ArrayDeque<>(1)).add(file));
  }

  /** What to reserve for a file, as soon as it is found. */
  static long bytesOf(Map<?, ?> facts, int deletes) {
    long known =
        facts instanceof PackedFacts packed
            ? packed.bytes().length
            : (long) FACT_BYTES * facts.size();
    return FILE_BYTES + known + (long) Long.BYTES * deletes;
  }

  /** Makes a request for each item, many at a time, and keeps their order. */
  static <T, R> List<R> askForEach(List<T> items, Function<T, R> request, Host host) {
    return items.stream()
        .peek(_ -> host.checkCancelled())
        .gather(Gatherers.<T, R>mapConcurrent(REQUESTS_AT_ONCE, request))
        .toList();
  }

  void add(Entry entry, long rows, Map<Integer, List<Fact>> facts, List<DeleteFile> deletes) {
    if (rows < 0 || rows > Integer.MAX_VALUE) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the file \"%s\" is said to have %d rows, and the limit is %d"
              .formatted(entry.location(), rows, Integer.MAX_VALUE));
    }
    Queue<LakeFile> same = unclaimed.get(entry);
    LakeFile known = same == null ? null : same.poll();
    if (known != null && known.rows() == rows) {
      files.add(new LakeFile(entry, rows, known.idBase(), facts, deletes));
    } else if (rows > 0) {
      files.add(new LakeFile(entry, rows, nextRowId, facts, deletes));
      nextRowId += rows;
    }
  }

  LakeSnapshot finish(long id, List<LakeColumn> columns) {
    files.sort(Comparator.comparingLong(LakeFile::idBase));
    return new LakeSnapshot(id, columns, files, nextRowId);
  }
}
