package turntable.system.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import turntable.engineapi.SequenceProtocol;

/**
 * Sessions draw from one sequence in every way. No value may be told twice, and a draw that starts
 * after another has ended must get a larger one. Planned flips and nodes that join skip none.
 */
public final class SequenceSeeds {
  private static final String INSERT = "INSERT INTO entries (k) VALUES (1) RETURNING id";
  private static final String RAISE = "UPDATE counter SET n = n + 1 WHERE k = 1";

  private enum Kind {
    IN_TRANSACTION,
    PIECE,
    ALONE,
    MANY_ROWS,
    NEXTVAL,
    READ,
    ALTER,
    // These two may leave gaps.
    OTHER_TABLE,
    FAILING
  }

  private final Storm storm;
  private final List<Kind> kinds = new ArrayList<>(List.of(Kind.IN_TRANSACTION, Kind.PIECE));
  private final NavigableSet<Long> told = new TreeSet<>(List.of(0L));

  private SequenceSeeds(long seed) {
    storm = new Storm(seed);
    for (Kind kind : Kind.values()) {
      int most = kind.compareTo(Kind.NEXTVAL) <= 0 ? 6 : 1;
      kinds.addAll(Collections.nCopies(storm.world.anyOf(List.of(0, 0, 1, most)), kind));
    }
  }

  public static void main(String[] arguments) {
    Seeds.play(arguments, seed -> new SequenceSeeds(seed).run());
  }

  private Run.Report run() {
    storm.add(3, storm.world.anyOf(List.of(20, 100)), this::work);
    storm.addFlips(List.of("entries", "others", "counter"));
    Cluster cluster =
        storm.cluster(new Cluster.Shape(false, storm.world.oneIn(3), false, Duration.ofMinutes(1)));
    cluster.wires.listener =
        message -> {
          if (message instanceof SequenceProtocol.ToHolder sent) {
            storm.journal.count(sent.wish().getClass().getSimpleName());
          }
        };
    return storm.run(cluster, SequenceSeeds::create, _ -> audit());
  }

  private static void create(Client client) {
    client.run("CREATE SEQUENCE s");
    for (String table : List.of("entries", "others")) {
      client.run(
          "CREATE TABLE %s (id bigint PRIMARY KEY DEFAULT nextval('s'), k integer CHECK (k > 0))"
              .formatted(table));
    }
    Scenarios.createCounter(client, "counter");
  }

  private void work(Client client) {
    Kind kind = storm.world.anyOf(kinds);
    try {
      client.run("ROLLBACK");
      play(kind, client);
      storm.journal.count(kind.name());
    } catch (Client.Failure failure) {
      storm.journal.count(failure.state);
      boolean meant = kind == Kind.FAILING && failure.state.equals("23514");
      if (!meant && (storm.calm || !failure.state.matches("40001|08007|57P0[13]"))) {
        storm.complain(kind + ": " + failure.state + " " + failure.getMessage());
      }
    }
  }

  private void play(Kind kind, Client client) {
    switch (kind) {
      case IN_TRANSACTION -> {
        client.run("BEGIN");
        draw(client, INSERT);
        draw(client, INSERT);
        client.run(storm.world.oneIn(4) ? "ROLLBACK" : "COMMIT");
      }
      case PIECE -> draw(client, RAISE + "; " + INSERT);
      case ALONE -> draw(client, INSERT);
      case MANY_ROWS ->
          draw(client, "INSERT INTO entries (k) SELECT generate_series(1, 40) RETURNING id");
      case NEXTVAL -> draw(client, "SELECT nextval('s')");
      case READ -> {
        long floor = told.last();
        if (client.run("SELECT last_value FROM s").number() < floor) {
          storm.complain("the sequence was read below " + floor);
        }
      }
      case ALTER -> client.run("ALTER SEQUENCE s INCREMENT 1");
      case OTHER_TABLE -> draw(client, RAISE + "; " + INSERT.replace("entries", "others"));
      case FAILING -> client.run("INSERT INTO entries (k) SELECT generate_series(2, -5, -1)");
    }
  }

  private void draw(Client client, String sql) {
    long floor = told.last();
    for (String[] row : client.runToRows(sql).rows()) {
      long value = Long.parseLong(row[0]);
      if (!told.add(value)) {
        storm.complain(value + " was given twice, last to " + sql);
      } else if (value < floor) {
        storm.complain(value + " came after " + floor + ", to " + sql);
      }
    }
  }

  private void audit() {
    if (storm.calm && !kinds.contains(Kind.OTHER_TABLE) && !kinds.contains(Kind.FAILING)) {
      storm.journal.count("runs without a gap");
      if (told.last() >= told.size()) {
        storm.complain(told.last() + 1 - told.size() + " values were skipped by " + kinds);
      }
    }
  }
}
