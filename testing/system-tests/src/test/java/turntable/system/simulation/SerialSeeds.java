package turntable.system.simulation;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.catalog.simulation.World;

/**
 * SERIALIZABLE transactions read lists in two tables, by key, by range and by another column, and
 * add to others. The history must have a serial order. The property simulation.only may name a
 * weaker level.
 */
public final class SerialSeeds {
  private static final List<String> TABLES = List.of("lists0", "lists1");
  private static final int GROUP = 4;
  private static final int LISTS_PER_TABLE = 6 * GROUP;

  private final Storm storm;
  private final World world;
  private final String level;
  private final SerialHistory history = new SerialHistory();

  private SerialSeeds(long seed, String level) {
    this.storm = new Storm(seed);
    this.world = storm.world;
    this.level = level;
  }

  public static void main(String[] arguments) {
    String level = System.getProperty("simulation.only").replace(".*", "SERIALIZABLE");
    Seeds.play(arguments, seed -> new SerialSeeds(seed, level).run());
  }

  private Run.Report run() {
    storm.add(3, 40, this::transact);
    storm.addFlips(TABLES);
    Cluster.Shape shape =
        new Cluster.Shape(false, world.oneIn(4), world.oneIn(2), Duration.ofMinutes(1));
    return storm.run(storm.cluster(shape), SerialSeeds::create, this::audit);
  }

  private static void create(Client client) {
    for (String table : TABLES) {
      client.run("CREATE TABLE " + table + " (id int PRIMARY KEY, part int, items text)");
    }
  }

  private void transact(Client client) {
    SerialHistory.Attempt attempt = history.begin();
    boolean hasSavepoint = false;
    try {
      client.run("ROLLBACK");
      client.run("BEGIN ISOLATION LEVEL " + level);
      for (int i = world.random.nextInt(2, 5); i > 0; i--) {
        int list = world.random.nextInt(TABLES.size() * LISTS_PER_TABLE);
        if (world.oneIn(2) && attempt.added.add(list)) {
          add(client, list, attempt.id);
        } else {
          boolean undone = world.oneIn(6);
          hasSavepoint |= undone;
          client.run(undone ? "SAVEPOINT s" : "");
          read(client, list)
              .forEach((id, items) -> attempt.reads.add(new SerialHistory.Read(id, items)));
          client.run(undone ? "ROLLBACK TO s" : "");
        }
      }
      hasSavepoint = false;
      client.run("COMMIT");
      attempt.end = SerialHistory.End.COMMITTED;
      storm.journal.count("committed");
    } catch (Client.Failure failure) {
      boolean refused = failure.state.matches("40001|40P01");
      boolean conflict = failure.getMessage().matches("(?s).*(dependencies|concurrent|deadlock).*");
      attempt.end = refused ? SerialHistory.End.REFUSED : SerialHistory.End.UNKNOWN;
      storm.journal.count(
          failure.getMessage().contains("dependencies") ? "stale reads" : failure.state);
      if (storm.calm ? !conflict : !refused && !failure.state.matches("08...|57P03")) {
        storm.complain(failure.state + " " + failure.getMessage());
      }
      // As in PostgreSQL it keeps its earlier locks, and this may have been its last turn.
      if (hasSavepoint) {
        client.logOut();
      }
    }
  }

  private static void add(Client client, int list, int item) {
    client.run(
        "INSERT INTO %s AS l VALUES ($1, $2, $3::text) ON CONFLICT (id) DO UPDATE SET items = l.items || ' ' || $3"
            .formatted(tableOf(list)),
        list,
        list / GROUP,
        item);
  }

  private Map<Integer, List<Integer>> read(Client client, int list) {
    int first = list - list % GROUP;
    return switch (world.random.nextInt(5)) {
      case 0 -> read(client, first, GROUP, "id BETWEEN $1 AND $2");
      case 1 -> read(client, first, GROUP, "part = $1 / " + GROUP);
      default -> read(client, list, 1, "id = $1");
    };
  }

  /** The condition picks so many lists. It may name the first and the last. */
  private static Map<Integer, List<Integer>> read(
      Client client, int first, int count, String condition) {
    Map<Integer, List<Integer>> lists = new TreeMap<>();
    IntStream.range(first, first + count).forEach(id -> lists.put(id, List.of()));
    String query = "SELECT id, items FROM " + tableOf(first) + " WHERE " + condition;
    for (String[] row : client.run(query, first, first + count - 1).rows()) {
      lists.put(
          Integer.valueOf(row[0]), Stream.of(row[1].split(" ")).map(Integer::valueOf).toList());
    }
    return lists;
  }

  private static String tableOf(int list) {
    return TABLES.get(list / LISTS_PER_TABLE);
  }

  private void audit(Client client) {
    Map<Integer, List<Integer>> lists = read(client, 0, LISTS_PER_TABLE, "true");
    lists.putAll(read(client, LISTS_PER_TABLE, LISTS_PER_TABLE, "true"));
    history.judge(lists).forEach(storm::complain);
  }
}
