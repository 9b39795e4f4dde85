package turntable.bench;

import static java.util.Objects.requireNonNullElse;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import turntable.bench.payment.Style;
import turntable.bench.work.Share;
import turntable.bench.work.Workload;

/** The size and course of a run. The defaults are Ledgerline's. */
public final class BenchOptions {
  private static final int MOST_RATE_BY_DRIVER = 25_000;
  private static final int RAREST_DRIVER = 16;

  /** Where the tables go during the run. */
  public enum Destination {
    A,
    B,
    NONE
  }

  @Option(
      names = "--mix",
      description =
          "ledgerline, peak_day, payments, indexed, no_transfers, one_table, hot_row or long_jobs.")
  Workload.Mix mix = Workload.Mix.LEDGERLINE;

  @Option(
      names = "--payments",
      description = "How payments are sent: piece, serializable, function or orm.")
  Style payments = Style.PIECE;

  /**
   * Shows the most that payments can reach. Off, since real ledgers are untidy; turn it on to see
   * what that costs. See journal/decisions/peak-day.md.
   */
  @Option(
      names = "--tidy",
      description =
          "Payments have no triggers and make no mistakes, and their tables move together.")
  boolean tidy;

  @Option(names = "--tables", description = "How many tables.")
  int tables = 40_000;

  @Option(names = "--rows", description = "Rows in the largest table; table i has ROWS / i.")
  long rows = 10_000_000;

  @Option(names = "--connections", description = "How many clients.")
  int connections = 9_000;

  @Option(names = "--rate", description = "Statements a second.")
  int rate = 2_500;

  @Option(
      names = "--driver-one-in",
      paramLabel = "N",
      description =
          "The driver sends everything on one connection in N, at most 16. The others send its bytes for reads and dashboards themselves, which is cheaper. By default 16 above 25,000/s, and else 1.")
  @Nullable Integer driverOneIn;

  @Option(
      names = "--warm-up",
      description =
          "Seconds of traffic that is checked but not timed. The rate rises through the first half.")
  int warmUp = 60;

  @Option(names = "--before", description = "Seconds of timed traffic before the move.")
  int before = 30;

  /**
   * Times many more flips than one move has. Off, since a real move goes one way once. Set it when
   * the move is too short to give a tail. See journal/decisions/switches.md.
   */
  @Option(
      names = "--during",
      description = "Keep moving the tables back and forth for at least this many seconds.")
  int during;

  @Option(names = "--after", description = "Seconds of timed traffic after the move.")
  int after = 15;

  /**
   * Shows what is still served beyond capacity. Off, since it lengthens the run and provokes
   * refusals. Set it after a change to admission. See journal/decisions/admission.md.
   */
  @Option(names = "--overload", description = "Seconds at twice the rate, after the move.")
  int overload;

  @Option(
      names = "--then",
      split = ",",
      paramLabel = "RATE",
      description =
          "Further rates, each timed for --before seconds, until the server falls behind.")
  List<Integer> furtherRates = List.of();

  /**
   * Lets the load run behind PgBouncer before 1.21, and only then is it of use. Off, since drivers
   * name their statements; its cost was not measured. See journal/runs/first-release-figures.md.
   */
  @Option(
      names = "--unnamed",
      description = "Prepare no named statements, for a pooler that would lose them.")
  boolean unnamed;

  @Option(names = "--move", description = "a, b, or none for a server that is not Turntable.")
  Destination move = Destination.B;

  /**
   * Tests flips with no waves and no preloading. Off, since operators use a migration. Turn it on
   * to time the flips by themselves. See journal/decisions/switches.md.
   */
  @Option(
      names = "--one-by-one",
      description = "Move the tables by a burst of ALTER TABLE statements, with no migration.")
  boolean oneByOne;

  @Option(
      names = "--job-seconds",
      description = "How long each long job sleeps within its statement; 0 for no jobs.")
  int jobSeconds = 10;

  /**
   * Spares the engines repeated reads; the gain was not measured against a run without it. Off, so
   * that every read tests an engine. Turn it on to see what clients get by default. See
   * journal/runs/first-release-figures.md.
   */
  @Option(names = "--result-cache", description = "Leave Turntable's result cache on.")
  boolean resultCache;

  @Option(
      names = "--schema",
      description =
          "The schema that holds the tables: ledgerline, or ledgerline_indexed for that mix. A later run of the same size uses them again.")
  @Nullable String schema;

  @Option(
      names = "--seed",
      description = "Repeats a run's data and statements.",
      showDefaultValue = Visibility.NEVER)
  long seed = new Random().nextLong(1_000_000_000);

  @Option(names = "--json", description = "Also write the report to this file.")
  @Nullable Path json;

  @Option(
      names = "--timeline",
      description = "Write each second's p50, p99 and worst short wait to this CSV file.")
  @Nullable Path timeline;

  @Option(
      names = "--slowest",
      description =
          "Write the slowest hundredth of each phase's short statements to this CSV file.")
  @Nullable Path slowest;

  @Option(
      names = "--share",
      paramLabel = "K/N",
      description =
          "Be generator K of N, on tables that are loaded already. Rates are for all N together; connections are this one's. The first sends all payments.")
  String share = "1/1";

  @Option(
      names = "--start-at",
      paramLabel = "INSTANT",
      description = "Send no traffic before this time, such as 2030-01-01T12:00:00Z.")
  @Nullable Instant startAt;

  @Option(
      names = "--histograms",
      description =
          "Write each second's waits to this file, in a form that adds up over generators.")
  @Nullable Path histograms;

  /**
   * Ledgerline's size on 32 cores, and less on fewer, where the nodes themselves take a larger
   * share.
   */
  public static BenchOptions sizedFor(int cores) {
    BenchOptions options = new BenchOptions();
    double share = Math.min(1, cores / 32.0);
    options.tables = (int) (options.tables * share * Math.sqrt(share));
    options.rows = (long) (options.rows * share * Math.sqrt(share));
    options.connections = (int) (options.connections * share);
    options.rate = (int) (options.rate * share * Math.sqrt(share));
    return options;
  }

  String schema() {
    return requireNonNullElse(
        schema, mix == Workload.Mix.INDEXED ? "ledgerline_indexed" : "ledgerline");
  }

  int driverOneIn() {
    return requireNonNullElse(driverOneIn, rate > MOST_RATE_BY_DRIVER ? RAREST_DRIVER : 1);
  }

  void validate() {
    if (driverOneIn() < 1 || driverOneIn() > RAREST_DRIVER) {
      throw new IllegalArgumentException("--driver-one-in must be from 1 to " + RAREST_DRIVER);
    }
    if (Share.parse(share).number() > 1 && move != Destination.NONE) {
      throw new IllegalArgumentException(
          "only the first share moves the tables; give the others --move none");
    }
    if (connections < 1
        || rate < 1
        || furtherRates.stream().anyMatch(further -> further < 1)
        || IntStream.of(warmUp, before, during, after, overload, jobSeconds)
            .anyMatch(seconds -> seconds < 0)) {
      throw new IllegalArgumentException(
          "--connections and rates must be positive, and no time may be negative");
    }
  }
}
