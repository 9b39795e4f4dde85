package turntable.system.simulation;

import java.time.Duration;
import java.util.List;
import turntable.engineapi.Partnership;
import turntable.engineapi.Request;

/**
 * Payments through one fee row, most of them in one piece, while their tables flip together and
 * apart. Two runs in three also have random faults, and in the others engine nodes join.
 */
public final class PaymentSeeds {
  /** From this seed on no payment goes statement by statement. */
  static final long ONLY_PIECES = 1L << 40;

  /** From this seed to that one, so many pay that they wait as a crowd. */
  static final long CROWDS = ONLY_PIECES / 2;

  /** From this seed to that one, so many that batches are sliced, screened and told in parts. */
  static final long THRONGS = CROWDS / 2;

  private static final List<String> TABLES = List.of("accounts", "payments", "entries", "fees");

  private PaymentSeeds() {}

  public static void main(String[] arguments) {
    Seeds.play(arguments, PaymentSeeds::run);
  }

  private static Run.Report run(long seed) {
    Storm storm = new Storm(seed);
    Journal journal = storm.journal;
    int payers =
        seed < THRONGS || seed >= ONLY_PIECES
            ? storm.world.anyOf(List.of(2, 6))
            : seed >= CROWDS ? 14 : 60;
    FeeLedger ledger = new FeeLedger(storm.world, journal, storm.calm, seed >= ONLY_PIECES);
    storm.add(payers, 30, ledger::pay);
    storm.add(1, 300, ledger::look);
    storm.addFlips(TABLES);
    Cluster cluster = storm.cluster(new Cluster.Shape(false, false, false, Duration.ofMinutes(1)));
    cluster.wires.listener =
        message -> {
          if (message instanceof Request request
              && request.work() instanceof Request.RunPiece run) {
            journal.count(
                run.piece().partner() == null ? "pieces for one writer" : "pieces for two");
          } else if (message instanceof Partnership.Await) {
            journal.count("waits at a partner");
          } else if (message instanceof Partnership.Turn turn
              && turn.pieces().size() > 1
              && turn.pieces().getFirst().request() == null
              && turn.pieces().getLast().request() != null) {
            journal.count("batches told in parts");
          }
        };
    Run.Report report = storm.run(cluster, ledger::create, ledger::audit);
    return new Run.Report(
        report.broken() + ledger.complaints(), report.counts(), report.fingerprint());
  }
}
