package turntable.engine.write.piece;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import turntable.engine.run.AgainException;
import turntable.engine.run.Job;
import turntable.engine.run.Services;
import turntable.engine.sequence.SequenceLeases;
import turntable.engine.write.lock.Places;
import turntable.engine.write.lock.Waits;
import turntable.engine.write.table.Transactions;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Partnership;
import turntable.engineapi.Piece;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.net.Address;

/** Takes in the pieces that are sent to this node. */
public final class Pieces {
  /** Forgetting one costs a wait for a commit. */
  private static final int MAX_LINES = 10_000;

  private final PieceContext context;
  private final GuestBatches guests;
  private final WarmUp warmUp;
  private final NewestRoutes routes = new NewestRoutes();

  /** A lane is here only while it has work. */
  private final Map<Lane.Key, Lane> lanes = new ConcurrentHashMap<>();

  /** A lane may close and open again while its last batch is still open at the partner. */
  private final Cache<Lane.Key, Line> lines =
      Caffeine.newBuilder().maximumSize(MAX_LINES).executor(Runnable::run).build();

  public Pieces(
      Services services,
      Transactions transactions,
      Waits waits,
      Address self,
      SequenceLeases leases) {
    this.context = new PieceContext(services, transactions, waits, self, leases);
    this.guests = new GuestBatches(context);
    this.warmUp =
        new WarmUp(new PieceContext(services, transactions, waits, self, leases.takingNone()));
  }

  public GuestBatches guests() {
    return guests;
  }

  /** See {@link WarmUp}. */
  public boolean rehearse(Request request) {
    return warmUp.rehearse(request);
  }

  /** It blocks until the tables' writers are open. */
  public CompletableFuture<Reply> run(Job job, Request request) {
    if (context.services().tables().filesOnly()) {
      throw AgainException.stepByStep();
    }
    warmUp.noteRealRun();
    requireNewestRoutes(((Request.RunPiece) request.work()).piece());
    Arrival piece = new Arrival(job, request, context, false);
    Lane.Key key = new Lane.Key(piece.lowestTarget(), piece.lowestAtPartner());
    Lane lane = lanes.get(key);
    if (lane != null ? lane.waitsForStorage() : piece.mayFetchUnderLock()) {
      fetchRowsOf(piece);
    }
    piece.forEachPlaces(Places::awaitEarlierThan);
    do {
      lane =
          lanes.computeIfAbsent(
              key,
              _ ->
                  new Lane(
                      context, partner -> lineOf(key, partner), idle -> lanes.remove(key, idle)));
    } while (!lane.offer(piece));
    piece.forEachPlaces(Places::takeAll);
    return piece.reply();
  }

  private void requireNewestRoutes(Piece piece) {
    if (routes.note(piece)) {
      lanes.values().forEach(lane -> lane.sendBack(each -> routes.isOutdated(each.piece())));
    }
    if (routes.isOutdated(piece)) {
      throw AgainException.overtaken();
    }
  }

  private Line lineOf(Lane.Key key, Address partner) {
    Line line = lines.getIfPresent(key);
    if (line == null || !line.goesOnAt(partner)) {
      boolean known = context.services().catalog().version() >= Partnership.LINES_SINCE;
      line = new Line(known ? context.services().ids().next() : 0, partner);
      lines.put(key, line);
    }
    return line;
  }

  /** A run without locks, on the piece's own thread, leaves its rows in the cache. */
  private void fetchRowsOf(Arrival piece) {
    Loan loan = Loan.ofNoLocks(context);
    try {
      var _ = new BatchRuns(context, loan).next(piece, Counterpart.UNHEARD);
    } finally {
      loan.end();
    }
  }

  /** A batch's locks may pass to another writer, which asks about them as it would ask a proxy. */
  public EngineProtocol.StillOpen stillOpen(long[] owners) {
    long[] open = Arrays.stream(owners).filter(context.borrowers()::contains).toArray();
    return new EngineProtocol.StillOpen(open, open, Map.of(), Map.of());
  }
}
