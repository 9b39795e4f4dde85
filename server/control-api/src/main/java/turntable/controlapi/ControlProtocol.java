package turntable.controlapi;

import java.util.List;
import turntable.net.Method;
import turntable.net.Method.Nothing;

/**
 * Requests between proxies and the controller. None is on a statement's path, and losing any costs
 * only repeated work.
 */
public final class ControlProtocol {
  /** How far back TRAFFIC looks. */
  public static final int TRAFFIC_WINDOW_SECONDS = 5;

  public static final Method<Observations, Verdicts> OBSERVE =
      Method.of("control.observe", Observations.class, Verdicts.class);
  public static final Method<String, Readiness> READINESS =
      Method.of("control.readiness", String.class, Readiness.class);
  public static final Method<Nothing, Traffic> TRAFFIC =
      Method.of("control.traffic", Nothing.class, Traffic.class);

  /** Has a proxy check a shape on witness tables now. */
  public static final Method<KnownShape, KnownShape> CHECK =
      Method.of("proxy.checkShape", KnownShape.class, KnownShape.class);

  /**
   * What a proxy has seen since its last report. {@code builds} is what its checks run under now.
   */
  public record Observations(
      long builds,
      List<KnownShape> shapes,
      List<Use> uses,
      Traffic traffic,
      long rehearsed,
      long verdictsSeen) {}

  /** A shape was sent for these tables together. */
  public record Use(long shape, long[] tableIds) {}

  /** The shapes that have passed under the proxy's builds since {@code verdictsSeen}. */
  public record Verdicts(long verdictsSeen, long[] passed, boolean rehearse) {}

  /** The two times are the engines' processor time, on samples and on clients' statements. */
  public record Traffic(
      EngineTraffic a, EngineTraffic b, long checks, long checkMicros, long engineMicros) {
    public static final Traffic NONE = new Traffic(EngineTraffic.NONE, EngineTraffic.NONE, 0, 0, 0);

    public Traffic plus(Traffic other) {
      return new Traffic(
          a.plus(other.a),
          b.plus(other.b),
          checks + other.checks,
          checkMicros + other.checkMicros,
          engineMicros + other.engineMicros);
    }
  }

  /**
   * For the tables that match a pattern: how many there are, and what keeps any of them on engine
   * A.
   */
  public record Readiness(long tables, long onB, long shapes, List<Obstacle> obstacles) {}

  /** A shape that needs engine A. Only one that writes holds its table there. */
  public record Obstacle(long tableId, String statement, boolean writes, String reason) {}

  private ControlProtocol() {}
}
