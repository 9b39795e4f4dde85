package turntable.system.simulation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import turntable.catalog.simulation.World;

/**
 * Sends payments, notes what each was told, and audits them. Each adds one to the fee row and then
 * writes its new count into an entry, so the entries must count 1, 2, 3 in the order of their ids.
 */
final class FeeLedger {
  private static final int ACCOUNTS = 12;
  private static final int OPENING = 20;
  private static final String DECLINED = "23514";
  private static final String DUPLICATE = "23505";
  private static final String NO_PARENT = "23503";

  private static final List<String> STATEMENTS =
      List.of(
          "INSERT INTO payments VALUES ($1)",
          "UPDATE accounts SET cents = cents - $3 - 1 WHERE id = $2",
          "UPDATE accounts SET cents = cents + $3 WHERE id = 0",
          "UPDATE fees SET count = count + 1 WHERE id = 0",
          "INSERT INTO entries (payment, account, count) SELECT $1, $2, count FROM fees WHERE id = 0 RETURNING id, count");

  /** It locks the same rows in the same order. */
  private static final String AS_WITH =
      """
      WITH p AS (INSERT INTO payments VALUES ($1) RETURNING id),
        d AS (UPDATE accounts a SET cents = cents - $3 - 1 FROM p WHERE a.id = $2 RETURNING a.id),
        c AS (UPDATE accounts a SET cents = cents + $3 FROM d WHERE a.id = 0 RETURNING a.id),
        f AS (UPDATE fees f SET count = count + 1 FROM c WHERE f.id = 0 RETURNING count)
      INSERT INTO entries (payment, account, count) SELECT p.id, d.id, count FROM p, d, f RETURNING id, count
      """;

  private static final String FUNCTION =
      """
      CREATE OR REPLACE FUNCTION pay(p1 bigint, p2 bigint, p3 bigint, OUT entry bigint, OUT fee bigint)
      LANGUAGE plpgsql AS $$ BEGIN %s INTO entry, fee; END $$
      """
          .formatted(String.join(";", STATEMENTS).replace('$', 'p'));

  private static final String CALL = "SELECT * FROM pay($1, $2, $3)";

  private final World world;
  private final Journal journal;
  private final boolean calm;
  private final boolean onlyPieces;
  private final StringBuilder complaints = new StringBuilder();

  /** By payment, how many of its attempts are under way or have no known outcome. */
  private final Map<Long, Integer> doubts = new HashMap<>();

  /** By payment, the entry that its client was told of. */
  private final Map<Long, List<String>> receipts = new HashMap<>();

  private final Set<Long> foundPaid = new HashSet<>();

  /** The ids of the entries that were shown and then rolled back. */
  private final Set<String> undoneEntries = new HashSet<>();

  private long payments;
  private long mistakes;
  private long highestCountHeard;

  /** While it is {@code calm}, nothing may be refused. */
  FeeLedger(World world, Journal journal, boolean calm, boolean onlyPieces) {
    this.onlyPieces = onlyPieces;
    this.world = world;
    this.journal = journal;
    this.calm = calm;
  }

  void create(Client client) {
    insist(
        client,
        """
        CREATE TABLE IF NOT EXISTS accounts (id bigint PRIMARY KEY, cents bigint CHECK (cents >= 0 OR id = 0));
        CREATE TABLE IF NOT EXISTS payments (id bigint PRIMARY KEY);
        CREATE TABLE IF NOT EXISTS fees (id bigint PRIMARY KEY, count bigint);
        CREATE TABLE IF NOT EXISTS entries (id bigserial PRIMARY KEY,
          payment bigint REFERENCES payments, account bigint REFERENCES accounts, count bigint);
        INSERT INTO fees VALUES (0, 0) ON CONFLICT DO NOTHING;
        INSERT INTO accounts SELECT g, %d FROM generate_series(0, %d) g ON CONFLICT DO NOTHING
        """
            .formatted(OPENING, ACCOUNTS - 1));
    if (onlyPieces) {
      insist(client, FUNCTION);
    }
  }

  void pay(Client client) {
    if (world.oneIn(8)) {
      err(client, world.oneIn(2));
      return;
    }
    long payment = payments > 0 && world.oneIn(8) ? payments : ++payments;
    long[] parameters = {
      payment, 1 + world.random.nextInt(ACCOUNTS - 1), world.random.nextInt(21) - 11
    };
    long heardBefore = highestCountHeard;
    doubts.merge(payment, 1, Integer::sum);
    try {
      List<String> entry = List.of(send(client, parameters).rows().getFirst());
      long count = Long.parseLong(entry.getLast());
      require(
          count > heardBefore, "payment " + payment + " came before one that had been answered");
      require(receipts.put(payment, entry) == null, "payment " + payment + " was paid twice");
      highestCountHeard = Math.max(highestCountHeard, count);
      journal.count("paid");
    } catch (Client.Failure failure) {
      journal.count("error " + failure.state);
      boolean ordinary = List.of(DECLINED, DUPLICATE).contains(failure.state);
      require(
          ordinary || isExcused(failure), "payment " + payment + " got " + failure.getMessage());
      if (failure.state.equals(DUPLICATE)) {
        foundPaid.add(payment);
      }
      if (ordinary || failure.state.equals("40001")) {
        doubts.merge(payment, -1, Integer::sum);
      }
      insist(client, "ROLLBACK");
    }
  }

  /**
   * A payment that is rolled back, or names no account. What it is told must be true all the same.
   */
  private void err(Client client, boolean rollsBack) {
    long payment = - ++mistakes;
    long[] parameters = {
      payment, rollsBack ? 1 + world.random.nextInt(ACCOUNTS - 1) : ACCOUNTS, -1
    };
    long heardBefore = highestCountHeard;
    try {
      Client.Answer answer =
          rollsBack
              ? client.runToRows("BEGIN;" + String.join(";", STATEMENTS) + ";ROLLBACK", parameters)
              : sendOrphan(client, parameters);
      require(rollsBack, "payment " + payment + " needed no parent");
      String[] entry = answer.rows().getFirst();
      long seen = Long.parseLong(entry[1]) - 1;
      require(seen >= heardBefore, "payment " + payment + " missed one that had been answered");
      require(undoneEntries.add(entry[0]), "entry " + entry[0] + " was given twice");
      highestCountHeard = Math.max(highestCountHeard, seen);
      journal.count("rolled back");
    } catch (Client.Failure failure) {
      journal.count("error " + failure.state);
      require(
          (!rollsBack && failure.state.equals(NO_PARENT)) || isExcused(failure),
          "payment " + payment + " got " + failure.getMessage());
      insist(client, "ROLLBACK");
    }
  }

  private Client.Answer sendOrphan(Client client, long[] parameters) {
    return onlyPieces && world.oneIn(2)
        ? client.run(CALL, parameters)
        : client.runToRows("BEGIN;" + String.join(";", STATEMENTS) + ";COMMIT", parameters);
  }

  private boolean isExcused(Client.Failure failure) {
    return !calm && failure.state.matches("40001|08.*|57P0.");
  }

  private Client.Answer send(Client client, long[] parameters) {
    String all = String.join(";", STATEMENTS);
    return switch (onlyPieces ? world.random.nextInt(1, 15) : world.random.nextInt(10)) {
      case 0 -> {
        client.run("BEGIN");
        List<Client.Answer> answers =
            STATEMENTS.stream().map(sql -> client.run(sql, parameters)).toList();
        client.run("COMMIT");
        yield answers.getLast();
      }
      case 1, 2 -> client.run(AS_WITH, parameters);
      case 3, 4, 5 -> client.runToRows("BEGIN;" + all + ";COMMIT", parameters);
      case 6, 7, 8, 9 -> client.runToRows(all, parameters);
      default -> client.run(CALL, parameters);
    };
  }

  /** Any snapshot balances, and has every payment that has been answered. */
  void look(Client client) {
    long heardBefore = highestCountHeard;
    try {
      String[] row =
          client
              .run(
                  "SELECT count, (SELECT count(*) FROM entries), count + (SELECT sum(cents) FROM accounts) FROM fees")
              .rows()
              .getFirst();
      require(
          Long.parseLong(row[0]) >= heardBefore
              && row[0].equals(row[1])
              && Long.parseLong(row[2]) == ACCOUNTS * OPENING,
          "a snapshot had " + List.of(row) + " after " + heardBefore);
    } catch (Client.Failure failure) {
      require(!calm, "a read got " + failure.getMessage());
    }
  }

  void audit(Client client) {
    Map<Long, List<String>> saved = new HashMap<>();
    for (String[] row :
        insist(client, "SELECT id, count, payment FROM entries ORDER BY id").rows()) {
      long payment = Long.parseLong(row[2]);
      require(
          saved.put(payment, List.of(row[0], row[1])) == null,
          "payment " + payment + " was saved twice");
      require(Long.parseLong(row[1]) == saved.size(), "entry " + List.of(row) + " is out of order");
      require(!undoneEntries.contains(row[0]), "entry " + row[0] + " was given twice");
      require(doubts.getOrDefault(payment, 0) > 0, "payment " + payment + " was refused and saved");
    }
    receipts.forEach((payment, entry) ->
        require(
            entry.equals(saved.get(payment)),
            "payment " + payment + " was told " + entry + " and saved as " + saved.get(payment)));
    require(saved.keySet().containsAll(foundPaid), "a duplicate's first payment is not saved");
    look(client);
  }

  private Client.Answer insist(Client client, String sql) {
    while (true) {
      try {
        return client.run(sql);
      } catch (Client.Failure _) {
        Pause.upTo(world, 200);
      }
    }
  }

  private void require(boolean holds, String otherwise) {
    if (!holds) {
      complain(otherwise);
    }
  }

  void complain(String trouble) {
    complaints.append(trouble).append('\n');
  }

  String complaints() {
    return complaints.toString();
  }
}
