package turntable.engine.write.piece;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import turntable.engine.run.AgainException;
import turntable.engine.run.Job;
import turntable.engine.run.Services;
import turntable.engine.write.lock.Places;
import turntable.engine.write.lock.Waits;
import turntable.engine.write.table.Transactions;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.net.Address;

/** Takes in the pieces that are sent to this node. */
public final class Pieces {
  private final Workshop shop;
  private final Assistant assistant;
  private final Understudy understudy;

  /** A lane is here only while it has work. */
  private final Map<Lane.Key, Lane> lanes = new ConcurrentHashMap<>();

  public Pieces(Services services, Transactions transactions, Waits waits, Address self) {
    this.shop = new Workshop(services, transactions, waits, self);
    this.assistant = new Assistant(shop);
    this.understudy = new Understudy(new Workshop(services, transactions, waits, self));
  }

  public Assistant assistant() {
    return assistant;
  }

  /** See {@link Understudy}. */
  public boolean rehearse(Request request) {
    return understudy.rehearse(request);
  }

  /** It blocks until the tables' writers are open. */
  public CompletableFuture<Reply> run(Job job, Request request) {
    if (shop.services().tables().filesOnly()) {
      throw AgainException.stepByStep();
    }
    understudy.noteRealRun();
    Arrival piece = new Arrival(job, request, shop, false);
    Lane.Key key = new Lane.Key(piece.lowestTarget(), piece.lowestAtPartner());
    Lane lane = lanes.get(key);
    if (lane != null ? lane.waitsForStorage() : piece.mayFetchUnderLock()) {
      fetchRowsOf(piece);
    }
    piece.forEachPlaces(Places::awaitEarlierThan);
    do {
      lane = lanes.computeIfAbsent(key, _ -> new Lane(shop, idle -> lanes.remove(key, idle)));
    } while (!lane.offer(piece));
    piece.forEachPlaces(Places::takeAll);
    return piece.reply();
  }

  /** A run without locks, on the piece's own thread, leaves its rows in the cache. */
  private void fetchRowsOf(Arrival piece) {
    Loan loan = Loan.ofNoLocks(shop);
    try {
      var _ = new BatchRuns(shop, loan).next(piece, Counterpart.UNHEARD);
    } finally {
      loan.end();
    }
  }

  /** A batch's locks may pass to another writer, which asks about them as it would ask a proxy. */
  public EngineProtocol.StillOpen stillOpen(long[] owners) {
    long[] open = Arrays.stream(owners).filter(shop.borrowers()::contains).toArray();
    return new EngineProtocol.StillOpen(open, open, Map.of());
  }
}
