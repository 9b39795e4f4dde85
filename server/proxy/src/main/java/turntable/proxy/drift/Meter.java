package turntable.proxy.drift;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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
  /** No statement costs an engine less. It stands in until a sample has brought a figure. */
  private static final double LEAST_CPU_MICROS = 10;

  private final LongAdder[][] waits =
      Stream.generate(() ->
              Stream.generate(LongAdder::new)
                  .limit(EngineTraffic.BUCKETS)
                  .toArray(LongAdder[]::new))
          .limit(Engine.values().length)
          .toArray(LongAdder[][]::new);
  private final AtomicLongArray faults = new AtomicLongArray(Engine.values().length);
  private final AtomicLong engineMicros = new AtomicLong();
  private final Map<Engine, Double> usualCpuMicros = new ConcurrentHashMap<>();
  private final LongAdder rehearsals = new LongAdder();
  private final AtomicLong checks = new AtomicLong();
  private final AtomicLong checkMicros = new AtomicLong();

  /** Notes what an engine has lately spent on a statement. */
  void price(Engine engine, double cpuMicros) {
    usualCpuMicros.put(engine, cpuMicros);
  }

  void ran(Engine engine, long micros) {
    waits[engine.ordinal()][EngineTraffic.bucketOf(micros)].increment();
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

  /** The engines' processor time on this proxy's statements, up to the last {@link #take}. */
  long engineMicros() {
    return engineMicros.get();
  }

  /** What has happened since the last call. Called by one thread. */
  Traffic take() {
    EngineTraffic a = take(Engine.A);
    EngineTraffic b = take(Engine.B);
    long micros = cpuMicros(Engine.A, a) + cpuMicros(Engine.B, b);
    engineMicros.addAndGet(micros);
    return new Traffic(a, b, checks.getAndSet(0), checkMicros.getAndSet(0), micros);
  }

  private long cpuMicros(Engine engine, EngineTraffic traffic) {
    return (long)
        (traffic.statements()
            * Math.max(LEAST_CPU_MICROS, usualCpuMicros.getOrDefault(engine, 0.0)));
  }

  private EngineTraffic take(Engine engine) {
    return new EngineTraffic(
        faults.getAndSet(engine.ordinal(), 0),
        Arrays.stream(waits[engine.ordinal()]).mapToLong(LongAdder::sumThenReset).toArray());
  }
}
