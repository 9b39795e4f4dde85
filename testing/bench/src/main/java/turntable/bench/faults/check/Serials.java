package turntable.bench.faults.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import turntable.bench.faults.history.Event.Serial;

/** Checks the values that committed writes drew from a sequence. */
final class Serials {
  private Serials() {}

  static void check(List<Serial> serials, Verdict verdict) {
    Map<Long, Serial> byValue = new HashMap<>();
    for (Serial serial : serials) {
      Serial other = byValue.put(serial.stored(), serial);
      if (other != null) {
        verdict.add(Promise.SEQUENCE, serial + " repeats " + other);
      }
      if (serial.told() != serial.stored()) {
        verdict.add(Promise.SEQUENCE, "the session was told another value: " + serial);
      }
    }
  }
}
