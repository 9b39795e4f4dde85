package turntable.system.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member.Role;
import turntable.engineapi.Partnership;

/** A piece gives up its wait for a row at its partner, whose thread for that news is late. */
public final class LateDismissal {
  private static final String ADD = "UPDATE savings SET n = n + 1 WHERE k = ";

  private LateDismissal() {}

  public static void main(String[] arguments) {
    Scenarios.play(arguments, "a late dismissal", LateDismissal::addBesideIt);
  }

  private static String piece(int own, int saved) {
    return ADD + saved + "; UPDATE checking SET n = n + 1 WHERE k = " + own;
  }

  private static String addBesideIt(Testbed bed) {
    Client holder = bed.client(1);
    for (String table : List.of("checking", "savings")) {
      Scenarios.createCounter(holder, table);
      holder.run("INSERT INTO " + table + " SELECT generate_series(2, 5), 0");
    }
    holder.run("ALTER TABLE savings SET ENGINE b");
    Client waiter = bed.client(1);
    PieceReads.warmUp(bed, waiter, piece(1, 1));
    bed.delayToAll(bed.writerOf(holder, "checking", Engine.A).address, Role.CATALOG, 20);
    AtomicBoolean reused = new AtomicBoolean();
    CompletableFuture<Void> dismissed = holdBackDismissal(bed, reused);

    AtomicBoolean over = new AtomicBoolean();
    AtomicLong acknowledged = new AtomicLong();
    List<CompletableFuture<String>> work = new ArrayList<>();
    for (String request : List.of(piece(2, 2), piece(3, 2), piece(4, 2), ADD + 2)) {
      Client client = bed.client(1);
      work.add(
          bed.meanwhile(() -> {
            while (!over.get()) {
              client.runInBlock(request);
              acknowledged.incrementAndGet();
            }
            return "done";
          }));
      bed.pause(7);
    }
    holder.run("BEGIN");
    holder.run(ADD + 1);
    work.add(
        bed.meanwhile(() -> {
          waiter.runInBlock(piece(1, 1));
          return "done";
        }));
    dismissed.join();
    holder.run("COMMIT");
    bed.pause(1_000);
    over.set(true);
    List<String> ends = work.stream().map(CompletableFuture::join).distinct().toList();
    long stored = holder.run("SELECT n FROM savings WHERE k = 2").number();
    return ends
        + ", lost "
        + (acknowledged.get() - stored)
        + (reused.get() ? ", ran under dismissed locks" : "");
  }

  /** It is served just after any further turn of its batch. Returns when it has been sent. */
  private static CompletableFuture<Void> holdBackDismissal(Testbed bed, AtomicBoolean reused) {
    CompletableFuture<Void> sent = new CompletableFuture<>();
    CompletableFuture<Void> served = new CompletableFuture<>();
    IntConsumer serveAfter =
        millis -> {
          var _ =
              bed.meanwhile(() -> {
                bed.pause(millis);
                return served.complete(null);
              });
        };
    AtomicLong batch = new AtomicLong();
    bed.cluster().wires.servedAfter =
        request -> {
          if (request instanceof Partnership.Await wish) {
            batch.compareAndSet(0, wish.batch());
          } else if (request instanceof Partnership.Turn turn && turn.batch() == batch.get()) {
            if (sent.isDone()) {
              reused.set(true);
              serveAfter.accept(3);
            } else {
              batch.set(0);
            }
          } else if (request instanceof Partnership.End end
              && end.batch() == batch.get()
              && sent.complete(null)) {
            serveAfter.accept(300);
            return served;
          }
          return CompletableFuture.completedFuture(null);
        };
    return sent;
  }
}
