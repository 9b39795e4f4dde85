package turntable.engine;

import java.time.ZoneOffset;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import turntable.dialectb.DialectB;
import turntable.engineapi.witness.Answer;
import turntable.engineapi.witness.Builds;
import turntable.engineapi.witness.Trial;
import turntable.kernel.Planner;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.plan.Plan;

/** Engine B's part in drift checks. */
final class WitnessService {
  private WitnessService() {}

  static void serve(Transport transport) {
    long build = Builds.of(DialectB.class, Planner.class, Plan.class);
    transport.serve(Trial.BUILD, _ -> CompletableFuture.completedFuture(build));
    transport.serveBlocking(
        Trial.RUN,
        request -> {
          try {
            return request
                .trial()
                .run(
                    DialectB.compile(request.statement()),
                    request.statement().sources(),
                    ZoneOffset.UTC);
          } catch (SqlException e) {
            return new Trial.Answers(
                Collections.nCopies(
                    Trial.queries(request.statement().program()).size()
                        * request.trial().rounds().size(),
                    Answer.failed(e.state())));
          }
        });
  }
}
