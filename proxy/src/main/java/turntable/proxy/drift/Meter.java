package turntable.proxy.drift;

import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import turntable.catalog.api.Engine;
import turntable.controlapi.ControlProtocol.Traffic;
import turntable.controlapi.EngineTraffic;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Counts this proxy's statements and checks, and earns the checks' budget. */
final class Meter {
  /** A statement that sleeps or waits for a lock would otherwise earn time that no engine spent. */
  private static final long MAX_COUNTED_MICROS = 100_000;

  private static final Set<String> FAULT_CLASSES = Set.of("08", "0A", "40", "53", "57", "72", "XX");

  private final LongAdder[][] waits =
      Stream.generate(() ->
              Stream.generate(LongAdder::new)
                  .limit(EngineTraffic.BUCKETS)
                  .toArray(LongAdder[]::new))
          .limit(Engine.values().length)
          .toArray(LongAdder[][]::new);
  private final AtomicLongArray faults = new AtomicLongArray(Engine.values().length);
  private final LongAdder engineMicros = new LongAdder();
  private final LongAdder rehearsals = new LongAdder();
  private final AtomicLong checks = new AtomicLong();
  private final AtomicLong checkMicros = new AtomicLong();
  private long reportedEngineMicros;

  /**
   * Whether the error says something about the fleet, and nothing about the statement's meaning.
   */
  static boolean isFault(SqlException error) {
    return FAULT_CLASSES.contains(error.state().code().substring(0, 2));
  }

  void ran(Engine engine, long micros) {
    waits[engine.ordinal()][EngineTraffic.bucketOf(micros)].increment();
    engineMicros.add(Math.min(micros, MAX_COUNTED_MICROS));
  }

  /** Only what no client could bring about by itself counts against an engine. */
  void failed(Engine engine, SqlException error) {
    if (error.state() == SqlState.INTERNAL_ERROR || error.state() == SqlState.OUT_OF_MEMORY) {
      faults.incrementAndGet(engine.ordinal());
      ran(engine, 0);
    }
  }

  void rehearsed() {
    rehearsals.increment();
  }

  long takeRehearsals() {
    return rehearsals.sumThenReset();
  }

  void sampled(long micros) {
    checks.incrementAndGet();
    checkMicros.addAndGet(micros);
  }

  long engineMicros() {
    return engineMicros.sum();
  }

  /** What has happened since the last call. Called by one thread. */
  Traffic take() {
    long before = reportedEngineMicros;
    reportedEngineMicros = engineMicros();
    return new Traffic(
        take(Engine.A),
        take(Engine.B),
        checks.getAndSet(0),
        checkMicros.getAndSet(0),
        reportedEngineMicros - before);
  }

  private EngineTraffic take(Engine engine) {
    return new EngineTraffic(
        faults.getAndSet(engine.ordinal(), 0),
        Arrays.stream(waits[engine.ordinal()]).mapToLong(LongAdder::sumThenReset).toArray());
  }
}
