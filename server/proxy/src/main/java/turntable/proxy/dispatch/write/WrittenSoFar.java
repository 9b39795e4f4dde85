package turntable.proxy.dispatch.write;

import java.util.ArrayList;
import java.util.List;
import turntable.engineapi.BulkWrite;
import turntable.engineapi.KeyReport;
import turntable.engineapi.KeyWatch;
import turntable.engineapi.Reply;
import turntable.proxy.dispatch.result.HeldResult;
import turntable.proxy.dispatch.result.Result;
import turntable.sql.memory.WorkMemory;

/** What earlier writers have done of a write that flips have interrupted. */
final class WrittenSoFar {
  private final List<Result.Chunk> returned = new ArrayList<>();
  private BulkWrite.Progress progress = BulkWrite.Progress.NONE;
  private List<KeyReport> keyReports = List.of();
  private long count;
  private long bytes;

  BulkWrite.Progress progress() {
    return progress;
  }

  void add(Reply.PartlyWritten piece, HeldResult rows) {
    progress =
        new BulkWrite.Progress(
            progress.lots() + piece.lots(), piece.done().staged(), piece.saved());
    keyReports = keyReportsWith(piece.done());
    take(rows);
  }

  /** The whole write's answer, given its last piece's. */
  HeldResult answerWith(HeldResult last) {
    take(last);
    return new HeldResult(returned, count, last.engine());
  }

  List<KeyReport> keyReportsWith(Reply.Written next) {
    if (keyReports.isEmpty()) {
      return next.keyReports();
    }
    List<KeyReport> joined = new ArrayList<>();
    int rows = keyReports.stream().mapToInt(KeyReport::rows).max().orElseThrow();
    long total = 0;
    for (int watch = 0; watch < keyReports.size(); watch++) {
      joined.add(keyReports.get(watch).followedBy(next.keyReports().get(watch), rows));
      total += joined.getLast().keys().length;
    }
    if (total > KeyWatch.MAX_BYTES) {
      throw KeyWatch.tooMany();
    }
    return joined;
  }

  private void take(HeldResult rows) {
    count += rows.count();
    for (Result.Chunk chunk = rows.next(); chunk != null; chunk = rows.next()) {
      returned.add(chunk);
      bytes += chunk.dataRows().length;
    }
    WorkMemory.expect(bytes);
  }
}
