package turntable.controlapi;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member;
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

  public static final Method<long[], Readiness> READINESS_BY_ID =
      Method.of("control.readinessById", long[].class, Readiness.class);

  /** As READINESS, but it spends some time on shapes that came only once, too. */
  public static final Method<String, Readiness> DRY_RUN =
      Method.of("control.dryRun", String.class, Readiness.class);

  /** A number that grows for as long as the controller is having shapes checked. */
  public static final Method<Nothing, Long> CHECKING =
      Method.of("control.checking", Nothing.class, Long.class);

  public static final Method<Nothing, Traffic> TRAFFIC =
      Method.of("control.traffic", Nothing.class, Traffic.class);

  public static final Method<Nothing, Needs> NEEDS =
      Method.of("control.needs", Nothing.class, Needs.class);

  /** These two are for asking often, and may repeat an answer of some seconds ago. */
  public static final Method<Nothing, Needs> RECENT_NEEDS =
      Method.of("control.recentNeeds", Nothing.class, Needs.class);

  public static final Method<Nothing, Progress> RECENT_PROGRESS =
      Method.of("control.recentProgress", Nothing.class, Progress.class);

  public static final Method<Nothing, History> HISTORY =
      Method.of("control.history", Nothing.class, History.class);

  /** Takes a row of NEEDS off the list until it runs again. False if it is unknown. */
  public static final Method<Long, Boolean> DISMISS =
      Method.of("control.dismiss", Long.class, Boolean.class);

  public static final Method<Logged, Nothing> REMEMBER =
      Method.of("control.remember", Logged.class, Nothing.class);

  /** From cluster version 7. */
  public static final Method<Nothing, ContinuousBackup.Progress> BACKUP =
      Method.of("control.backup", Nothing.class, ContinuousBackup.Progress.class);

  /** Has a proxy send its OBSERVE now, and answers once that has been taken. */
  public static final Method<Nothing, Nothing> REPORT =
      Method.of("proxy.report", Nothing.class, Nothing.class);

  /** As REPORT, but the proxy goes on reporting to the deputy until a controller runs. */
  public static final Method<Nothing, Nothing> REPORT_TO_DEPUTY =
      Method.of("proxy.reportToDeputy", Nothing.class, Nothing.class);

  /** The cluster version from which engine nodes can be deputies. */
  private static final int DEPUTY_SINCE = 7;

  /** Whether one of a proxy's open transactions has made a table on engine A. */
  public static final Method<Nothing, Boolean> MAKES_TABLES_ON_A =
      Method.of("proxy.makesTablesOnA", Nothing.class, Boolean.class);

  /** The shapes that engine B runs much more slowly, on any table that matches a pattern. */
  public static final Method<String, Slowdowns> SLOWDOWNS =
      Method.of("control.slowdowns", String.class, Slowdowns.class);

  /** Has a proxy spend up to so many seconds on sampling shapes that have had no sample yet. */
  public static final Method<Long, Nothing> SAMPLE_NOW =
      Method.of("proxy.sampleNow", Long.class, Nothing.class);

  /** Has a proxy check a shape on witness tables now. */
  public static final Method<KnownShape, KnownShape> CHECK =
      Method.of("proxy.checkShape", KnownShape.class, KnownShape.class);

  /** As {@link #CHECK}, but it only looks for a quarantine that covers the shape. */
  public static final Method<KnownShape, KnownShape> CHECK_BANS =
      Method.of("proxy.checkBans", KnownShape.class, KnownShape.class);

  /** By a shape's key, a number that grows while a proxy's check of it gets on. */
  public static final Method<Long, Long> CHECK_PROGRESS =
      Method.of("proxy.checkProgress", Long.class, Long.class);

  /**
   * What a proxy has seen since its last report. {@code builds} is what its checks run under now.
   * Runs that are sent again have the same {@code batch}.
   */
  public record Observations(
      long builds,
      List<KnownShape> shapes,
      List<Use> uses,
      List<Runs> runs,
      Traffic traffic,
      long rehearsed,
      long verdictsSeen,
      long batch,
      List<Slowdown> slow) {}

  public record Slowdowns(List<Slowdown> all) {}

  /** A statement from a query log. */
  public record Logged(KnownShape shape, long[] tableIds, Runs runs) {}

  /** A shape was sent for these tables together. A write's own table comes first. */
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

  /** What is known of the tables that match a pattern. */
  public record Readiness(List<Evidence> tables, List<Obstacle> obstacles) {}

  /**
   * What needs engine A. A node that is {@code silent} may know of more, and one that is {@code
   * busy} has work that its stop would end.
   */
  public record Needs(
      List<Need> statements,
      long[] held,
      long[] notMoved,
      List<String> silent,
      List<String> busy) {}

  /** A statement that needs engine A. DISMISS takes its id. */
  public record Need(long id, String statement, String reason, @Nullable Runs runs) {}

  public record Progress(List<SchemaProgress> schemas) {}

  public record SchemaProgress(String schema, long tables, long onB, String database) {}

  /** The shapes that a table has been sent since {@code sinceMillis}, which is 0 if unknown. */
  public record Evidence(long tableId, long seen, long passed, long sinceMillis) {}

  /** A shape that needs engine A. Only one that writes holds its table there. */
  public record Obstacle(
      long tableId, long shape, String statement, boolean writes, String reason) {}

  /** The TRAFFIC of one moment, in brief. */
  public record Reading(long atMillis, Engine engine, double perSecond, double p99Millis) {}

  public record History(List<Reading> readings) {}

  private ControlProtocol() {}

  /** The controller that works. */
  public static Optional<Member> controllerIn(Catalog catalog) {
    return catalog.fleet().withRole(Member.Role.CONTROLLER).stream().findFirst();
  }

  /** Who answers questions: that controller, or else an engine node as its deputy. */
  public static Optional<Member> adviserIn(Catalog catalog) {
    return controllerIn(catalog)
        .or(() ->
            catalog.fleet().engines().stream()
                .filter(_ -> catalog.version() >= DEPUTY_SINCE)
                .findFirst());
  }
}
