package turntable.engine.write.piece;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import turntable.engine.run.Job;
import turntable.engineapi.Piece;
import turntable.engineapi.Reply;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.net.Transport;

/** Sends pieces' answers ahead of their commits, so that they outlive the writer. */
final class Foretelling {
  private Foretelling() {}

  /**
   * Starts to give the proxies their answers. The result waits, and tells if all took them. The
   * pieces of any other drop out.
   */
  static BooleanSupplier start(Transport transport, List<PieceRun> runs) {
    Map<Address, Map<Long, Reply.Ran>> byProxy = new LinkedHashMap<>(0);
    for (PieceRun run : runs) {
      Reply.Ran answers = run.hasAnswers() && run.writes() ? run.answers() : null;
      if (answers != null && run.arrival().mustForetell(answers)) {
        Job job = run.arrival().job();
        byProxy.computeIfAbsent(job.caller(), _ -> new HashMap<>()).put(job.id(), answers);
      }
    }
    Map<Address, CompletableFuture<Boolean>> heard = new HashMap<>(0);
    byProxy.forEach((proxy, answers) ->
        heard.put(
            proxy,
            transport
                .call(
                    proxy,
                    Piece.FORETELL,
                    new Piece.Foretold(answers),
                    Deadline.after(TimeLimits.SILENCE))
                .handle((_, failure) -> failure == null)));
    return () -> {
      heard.values().removeIf(CompletableFuture::join);
      runs.stream()
          .map(PieceRun::arrival)
          .filter(piece -> heard.containsKey(piece.job().caller()))
          .forEach(piece -> piece.sendBack(Reply.Why.WOULD_WAIT));
      return heard.isEmpty();
    };
  }
}
