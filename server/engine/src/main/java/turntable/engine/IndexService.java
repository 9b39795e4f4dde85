package turntable.engine;

import java.time.Duration;
import turntable.engineapi.CandidateCheck;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Reply;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.table.Tables;
import turntable.table.read.ChangedRowsCheck;

/** Serves the steps of making an index. Each answers in about a second, and any node can go on. */
final class IndexService {
  private static final Duration STEP = Duration.ofSeconds(1);
  private static final int VERSIONS_PER_STEP = 20_000;

  private IndexService() {}

  static void serve(Transport transport, Tables tables) {
    transport.serveBlocking(
        EngineProtocol.BUILD_INDEXES, at -> tables.buildIndexes(at.tableId(), at.position(), STEP));
    transport.serveBlocking(
        EngineProtocol.INDEX_BUILDS,
        _ ->
            new EngineProtocol.IndexBuilds(
                tables.indexBuilds().stream()
                    .map(build ->
                        new EngineProtocol.IndexBuild(
                            build.tableId(),
                            build.done(),
                            build.total(),
                            build.badFile() == null ? null : Reply.Failed.of(build.badFile())))
                    .toList()));
    transport.serveBlocking(CandidateCheck.METHOD, request -> check(request, tables));
  }

  private static CandidateCheck.Reached check(CandidateCheck request, Tables tables) {
    long from = request.from().version();
    ChangedRowsCheck.Reached reached =
        new ChangedRowsCheck(
                tables.at(request.tableId(), request.head(), request.position(), request.table()),
                request.index(),
                request.unique(),
                change -> tables.read(change, request.table()))
            .check(
                new ChangedRowsCheck.Reached(from, request.from().rows()),
                tables.changesBetween(
                    request.tableId(),
                    from,
                    Math.min(request.head(), from + VERSIONS_PER_STEP),
                    request.position(),
                    request.table()),
                Deadline.after(STEP));
    return reached == null
        ? CandidateCheck.Reached.NOWHERE
        : new CandidateCheck.Reached(reached.version(), reached.rows());
  }
}
