package turntable.system.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import turntable.bench.faults.history.Event;

/** What one run saw, in the form that the black-box checker reads. */
final class Journal {
  final List<Event> events = new ArrayList<>();
  final Map<String, Long> counts = new TreeMap<>();

  void count(String what) {
    count(what, 1);
  }

  void count(String what, long times) {
    counts.merge(what, times, Long::sum);
  }

  void trouble(String description) {
    events.add(new Event.Trouble(description));
  }

  void crashed(Throwable failure) {
    trouble(
        "crash: "
            + failure
            + " at "
            + (failure == null ? "" : Arrays.toString(failure.getStackTrace())));
  }
}
