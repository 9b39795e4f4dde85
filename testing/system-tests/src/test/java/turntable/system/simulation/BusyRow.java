package turntable.system.simulation;

import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Counts the round trips for which a transfer keeps the peak day's busiest row. It has the traffic
 * of testing/benchmarks/busy-row.sh, and a client's messages take as long as any others.
 */
public final class BusyRow {
  private static final int TABLES = 99;
  private static final int ROWS = 50;
  private static final int WARM_UP = 300;
  private static final int MEASURED = 1_500;
  private static final String BUSY = "UPDATE busy SET n = n + 1 WHERE k = 1";

  private enum Kind {
    LONE,
    PIECE,
    STEPS
  }

  /** With {@code uneven}, a few of the other rows are busy too. */
  private record Load(String name, int clients, int lone, int pieces, int steps, boolean uneven) {
    Kind draw(Random random) {
      int drawn = random.nextInt(lone + pieces + steps);
      return drawn < lone ? Kind.LONE : drawn < lone + pieces ? Kind.PIECE : Kind.STEPS;
    }
  }

  private static final List<Load> LOADS =
      List.of(
          new Load("mix, 10 clients", 10, 20, 8, 2, false),
          new Load("mix, 60 clients", 60, 20, 8, 2, false),
          new Load("mix, 200 clients", 200, 20, 8, 2, false),
          new Load("uneven mix, 60 clients", 60, 20, 8, 2, true),
          new Load("pieces, 60 clients", 60, 20, 8, 0, false),
          new Load("steps, 60 clients", 60, 0, 0, 2, false));

  private final Testbed bed;
  private final Load load;
  private final Random random = new Random(1);
  private final List<Long> ends = new ArrayList<>();
  private final Map<Kind, DoubleSummaryStatistics> waits = new EnumMap<>(Kind.class);

  private BusyRow(Testbed bed, Load load) {
    this.bed = bed;
    this.load = load;
    List.of(Kind.values()).forEach(kind -> waits.put(kind, new DoubleSummaryStatistics()));
  }

  public static void main(String[] arguments) {
    for (Load load : LOADS) {
      if (load.name().matches(System.getProperty("simulation.only", ".*"))) {
        Scenarios.play(
            arguments, load.name(), Weather.STILL, bed -> new BusyRow(bed, load).count());
      }
    }
  }

  private String count() {
    Client owner = bed.client(1);
    createTables(owner);
    RoundTrips.slowLinks(bed);
    int last = WARM_UP + (load.lone() == 0 ? MEASURED / 10 : MEASURED);
    RoundTrips.together(
        bed,
        IntStream.range(0, load.clients()).mapToObj(i -> bed.client(1 + i % 2)).toList(),
        (client, _) -> {
          while (ends.size() <= last) {
            transact(client, last);
          }
        });
    long added = owner.run("SELECT n FROM busy WHERE k = 1").number();
    if (added != ends.size()) {
      throw new IllegalStateException(ends.size() + " commits have added " + added);
    }
    StringBuilder figures = new StringBuilder();
    double trips = (ends.get(last) - ends.get(WARM_UP)) / RoundTrips.TRIP_NANOS;
    figures.append(
        String.format(
            Locale.ROOT,
            "%.2f trips a transfer; mean and longest waits",
            trips
                * (load.lone() + load.pieces() + load.steps())
                / (load.pieces() + load.steps())
                / (last - WARM_UP)));
    waits.forEach((kind, taken) -> {
      if (taken.getCount() > 0) {
        figures.append(
            String.format(Locale.ROOT, " %s %.0f %.0f", kind, taken.getAverage(), taken.getMax()));
      }
    });
    return figures.toString();
  }

  /** Two in three have another writer than the busy table, which stands in the middle. */
  private static void createTables(Client owner) {
    for (int i = 0; i < TABLES; i++) {
      if (i == TABLES / 2) {
        Scenarios.createCounter(owner, "busy");
      }
      owner.run("CREATE TABLE t" + i + " (k integer PRIMARY KEY, n bigint)");
      owner.run("INSERT INTO t" + i + " SELECT g, 0 FROM generate_series(1, " + ROWS + ") g");
      if (i % 3 > 0) {
        owner.run("ALTER TABLE t" + i + " SET ENGINE b");
      }
    }
  }

  private int upTo(int count) {
    return load.uneven()
        ? (int) Math.pow(count + 1, random.nextDouble()) - 1
        : random.nextInt(count);
  }

  private void transact(Client client, int last) {
    Kind kind = load.draw(random);
    // Even and odd ranks lie on either side of the busy table.
    int rank = upTo(TABLES);
    int table = rank % 2 == 0 ? TABLES / 2 + rank / 2 : rank / 2;
    String other = "UPDATE t" + table + " SET n = n - 1 WHERE k = " + (1 + upTo(ROWS));
    String first = table < TABLES / 2 ? other : BUSY;
    String second = table < TABLES / 2 ? BUSY : other;
    long start = bed.world().now();
    List<String> requests =
        switch (kind) {
          case LONE -> List.of(BUSY);
          case PIECE -> List.of(first + ";" + second);
          case STEPS -> List.of("BEGIN;" + first, second, "COMMIT");
        };
    for (String request : requests) {
      bed.pause(RoundTrips.ONE_WAY_MILLIS);
      client.run(request);
      bed.pause(RoundTrips.ONE_WAY_MILLIS);
    }
    ends.add(bed.world().now());
    if (ends.size() > WARM_UP && ends.size() <= last) {
      waits.get(kind).accept((bed.world().now() - start) / RoundTrips.TRIP_NANOS);
    }
  }
}
