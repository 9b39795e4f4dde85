package turntable.sql.type;

import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ThreadLocalRandom;

/** Where a volatile function gets what differs from one call to the next. */
public interface Chance {
  /** For a call that no second run will repeat. */
  Chance FRESH =
      new Chance() {
        private static final SecureRandom SECURE = new SecureRandom();

        @Override
        public double fraction() {
          return ThreadLocalRandom.current().nextDouble();
        }

        @Override
        public void fill(byte[] bytes) {
          SECURE.nextBytes(bytes);
        }

        @Override
        public long clock() {
          return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        }
      };

  /** The environment of a call that has a source of its own. */
  record In(Environment base, Chance chance) implements Environment.Forwarding {}

  static Chance of(Environment environment) {
    return environment instanceof In own ? own.chance() : FRESH;
  }

  /** From 0 up to 1. */
  double fraction();

  /** With bytes that nobody can guess. */
  void fill(byte[] bytes);

  /** Microseconds since 1970. */
  long clock();
}
