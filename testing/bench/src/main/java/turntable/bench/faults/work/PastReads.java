package turntable.bench.faults.work;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event;
import turntable.bench.faults.history.Event.Scan;

/** One client that notes times, and later reads as of them, often through another proxy. */
final class PastReads {
  private static final int MAX_MOMENTS = 100;

  /** {@code windows} are the keys that were being written then. */
  private record Moment(Call asked, String time, List<Scan> windows) {}

  private final Keys keys;
  private final List<Moment> moments = new ArrayList<>();

  PastReads(Keys keys) {
    this.keys = keys;
  }

  Event run(Session session, RandomGenerator random) {
    Reads reads = new Reads(session, keys);
    if (moments.isEmpty() || random.nextBoolean()) {
      return note(session, reads.windows());
    }
    Moment moment = Workload.any(moments, random);
    Event.Read read = reads.asOf(moment.time(), moment.windows());
    return new Event.PastRead(
        read.call(), moment.asked().start(), moment.asked().end(), read.scans());
  }

  private Event note(Session session, List<Scan> windows) {
    List<String> told = new ArrayList<>();
    Call call =
        session.attempt(
            "ask the time",
            () ->
                told.addAll(
                    session.query("SELECT clock_timestamp()::text", row -> row.getString(1))));
    told.forEach(time -> moments.add(new Moment(call, time, windows)));
    if (moments.size() > MAX_MOMENTS) {
      moments.removeFirst();
    }
    return new Event.Read(call, List.of());
  }
}
