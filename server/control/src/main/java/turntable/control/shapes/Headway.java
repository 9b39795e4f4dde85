package turntable.control.shapes;

import java.util.HashSet;
import java.util.Set;

/**
 * A number that rises once every open check has got on. All surveys share it, so one reader's quick
 * checks must not keep another waiting for a check that is stuck. Its monitor guards the fields.
 */
final class Headway {
  private final Set<Check> open = new HashSet<>();

  /** Those that have not got on since the number last rose. */
  private final Set<Check> awaited = new HashSet<>();

  private long rounds;

  /** One that is closed before it has succeeded has failed. */
  final class Check implements AutoCloseable {
    void gotOn() {
      synchronized (Headway.this) {
        if (open.contains(this)) {
          noteStep();
        }
      }
    }

    void succeeded() {
      synchronized (Headway.this) {
        open.remove(this);
        noteStep();
      }
    }

    private void noteStep() {
      awaited.remove(this);
      if (awaited.isEmpty()) {
        rounds++;
        awaited.addAll(open);
      }
    }

    @Override
    public void close() {
      synchronized (Headway.this) {
        if (open.remove(this)) {
          awaited.remove(this);
          awaited.addAll(open);
        }
      }
    }
  }

  synchronized Check begin() {
    Check check = new Check();
    open.add(check);
    return check;
  }

  synchronized long rounds() {
    return rounds;
  }
}
