package turntable.engineapi.witness;

import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Values;
import turntable.kernel.MemorySource;
import turntable.kernel.Planner;
import turntable.kernel.PreparedQuery;
import turntable.kernel.Resources;
import turntable.kernel.vector.BatchStream;
import turntable.net.Deadline;
import turntable.net.EagerThreads;
import turntable.net.Method;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Effort;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.Rewritten;
import turntable.sql.plan.Source;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/**
 * Rounds of inputs for one statement.
 *
 * @param time the clock of every round, in microseconds since 1970
 */
public record Trial(List<Round> rounds, String zone, long time) {
  /** Has engine B run the rounds. */
  public static final Method<Request, Answers> RUN =
      Method.of("engine.witness", Request.class, Answers.class);

  /** Which build of engine B a node runs. */
  public static final Method<Method.Nothing, Long> BUILD =
      Method.of("engine.build", Method.Nothing.class, Long.class);

  private static final int MAX_ROWS = 4_096;
  private static final long MAX_BYTES = 8 << 20;

  /**
   * Witness tables are tiny, so only a query that makes its own rows comes near this many batches.
   */
  private static final int MAX_STEPS = 200;

  /**
   * Only a costly call pauses. Its round is stopped after this many pauses, once it is late too.
   */
  private static final int PAUSES_PER_ROUND = 4;

  /** For all the rounds of one query. A client may be waiting for several. */
  private static final Duration PATIENCE = Duration.ofMillis(500);

  /** The parameters, and each slot's rows, as Values encodes them. */
  public record Round(byte[] parameters, List<byte[]> slots) {
    private static final double[] DRAWS = {0x1p-20, 0x1p-20, 0.3, 0.7, 1 - 0x1p-20};

    /** What random() gives. It differs between rounds, so that a condition on it goes both ways. */
    double draw() {
      return DRAWS[Math.floorMod(Arrays.deepHashCode(slots.toArray()), DRAWS.length)];
    }
  }

  public record Request(Rewritten statement, Trial trial) {}

  /**
   * For each query of the program in turn, each round's answer. Or else the {@code limit} that
   * keeps the engine from running the statement at all.
   */
  public record Answers(List<Answer> answers, @Nullable String limit) {}

  /**
   * {@code engineZone} is the zone that the dialect computes in. Answers are printed in the
   * session's.
   */
  public Answers run(Program<Plan> program, List<Source> sources, ZoneId engineZone) {
    List<Answer> answers = new ArrayList<>();
    for (Plan plan : program.queries()) {
      PreparedQuery query = Planner.prepare(plan, sources, _ -> 1, Resources.serial());
      answers.addAll(run(query, Plans.types(plan.output()), sources, engineZone, 1));
    }
    return new Answers(answers, null);
  }

  /** One query's answer in each round. */
  public List<Answer> run(
      PreparedQuery query,
      List<SqlType> columns,
      List<Source> sources,
      ZoneId engineZone,
      int atOnce) {
    Deadline late = Deadline.after(PATIENCE);
    Function<Round, Answer> answer =
        round -> {
          WorkMemory memory = WorkMemory.confinedTo(MAX_BYTES);
          AtomicInteger own = new AtomicInteger(PAUSES_PER_ROUND);
          memory.pauseBy(() -> {
            if (own.decrementAndGet() < 0 && late.passed()) {
              throw tooLong();
            }
            EagerThreads.giveWay();
          });
          return memory.computing(() ->
              run(
                  query,
                  columns,
                  sources,
                  round,
                  new Sandbox(engineZone).withFixedDraw(round.draw())));
        };
    return (atOnce == 1
            ? rounds.stream().map(answer)
            : rounds.stream().gather(Gatherers.mapConcurrent(atOnce, answer)))
        .toList();
  }

  public Trial and(Trial more) {
    return new Trial(Stream.concat(rounds.stream(), more.rounds.stream()).toList(), zone, time);
  }

  /**
   * Without the rounds in which every query was stopped. They show nothing, and cost a slow engine
   * the most.
   */
  public Trial withoutStopped(List<Answer> answers) {
    return new Trial(
        IntStream.range(0, rounds.size())
            .filter(round ->
                IntStream.iterate(round, i -> i < answers.size(), i -> i + rounds.size())
                    .anyMatch(i -> answers.get(i).whole()))
            .mapToObj(rounds::get)
            .toList(),
        zone,
        time);
  }

  private Answer run(
      PreparedQuery query,
      List<SqlType> columns,
      List<Source> sources,
      Round round,
      Environment sandbox) {
    Sandbox session = new Sandbox(ZoneId.of(zone));

    try (BatchStream stream =
        query.open(
            slot ->
                MemorySource.ofRows(
                    sources.get(slot).types(), Values.decodeRows(round.slots().get(slot))),
            Values.decode(round.parameters()),
            sandbox)) {
      return Answer.read(stream, columns, session, MAX_ROWS, _ -> {});
    } catch (SqlException e) {
      if (e.state() == SqlState.BEYOND_ENGINE) {
        throw e;
      }
      return Answer.ofWitness(e);
    } catch (Effort.Stopped _) {
      return Answer.STOPPED;
    }
  }

  private static SqlException tooLong() {
    return new SqlException(SqlState.QUERY_CANCELED, "too long for a witness");
  }

  /** An environment with a fixed clock, which stops a long run. */
  private final class Sandbox implements Environment {
    private final ZoneId timeZone;
    private int steps;

    Sandbox(ZoneId timeZone) {
      this.timeZone = timeZone;
    }

    @Override
    public ZoneId timeZone() {
      return timeZone;
    }

    @Override
    public long transactionTime() {
      return time;
    }

    @Override
    public long statementTime() {
      return time;
    }

    @Override
    public void checkCancelled() {
      if (++steps > MAX_STEPS) {
        throw tooLong();
      }
    }
  }
}
