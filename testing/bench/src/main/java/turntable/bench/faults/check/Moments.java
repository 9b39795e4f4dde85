package turntable.bench.faults.check;

import java.util.List;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event.PastRead;
import turntable.bench.faults.history.Event.Read;

/** Checks each read of the past as if it had run within a second of the time that it named. */
final class Moments {
  private static final long LEEWAY_MICROS = 1_000_000;

  private Moments() {}

  static void check(List<PastRead> reads, Trails trails, Verdict verdict) {
    Verdict ofPast = verdict.under(Promise.PAST);
    // Apart from other reads, since a commit has its time before they can see it.
    Order order = new Order();
    for (PastRead read : reads) {
      if (read.call().outcome() == Call.Outcome.DONE) {
        trails.place(backdated(read), order, ofPast);
      }
    }
    if (!reads.isEmpty()) {
      trails.orderWrites(order);
      order.check(ofPast);
    }
  }

  private static Read backdated(PastRead read) {
    Call call = read.call();
    long start = read.earliest() - LEEWAY_MICROS;
    long end = read.latest() + LEEWAY_MICROS;
    return new Read(
        new Call(
            call.kind(),
            call.session(),
            call.proxy(),
            start,
            start,
            end,
            0,
            call.outcome(),
            "",
            ""),
        read.scans());
  }
}
