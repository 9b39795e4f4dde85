package turntable.system.simulation;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import turntable.bench.faults.history.Event;
import turntable.bench.faults.history.Ledger;
import turntable.bench.faults.work.Mutex;
import turntable.bench.faults.work.Parcels;
import turntable.catalog.simulation.World;

/** The workload's tables: made before a run, and read after it. */
final class Books {
  static final List<Ledger> LEDGERS =
      Stream.of(Ledger.values())
          .filter(ledger -> ledger != Ledger.PAYOUTS && ledger != Ledger.BATCHES)
          .toList();

  /** More rows than a write takes locks for. */
  private static final int LARGE_ROWS = 4_200;

  final Funds funds;

  /** Null in a run that has none. */
  Parcels parcels;

  private final World world;
  private final Journal journal;
  private final Cluster cluster;
  private final boolean large;

  Books(World world, Journal journal, Cluster cluster, boolean large) {
    this.cluster = cluster;
    this.world = world;
    this.journal = journal;
    this.large = large;
    this.funds = new Funds(world, journal);
  }

  private static int keys(Ledger ledger) {
    return ledger == Ledger.GUARDED ? Mutex.SESSION.ordinal() : Script.KEYS;
  }

  /** No fault strikes meanwhile, but the weather may have the transaction refused. */
  void create(Client client) {
    Stream<String> ledgers =
        LEDGERS.stream()
            .map(ledger ->
                "CREATE TABLE %s (k bigint PRIMARY KEY, n bigint, latest bigint, total bigint, trail text, seen text%s)"
                    .formatted(ledger.table(), ledger.extraColumns()));
    persist(client, Stream.concat(ledgers, Mutex.SET_UP.stream()).collect(Collectors.joining(";")));
    funds.setUp().forEach(statement -> persist(client, statement));
    if (parcels != null) {
      parcels.setUp().forEach(statement -> persist(client, statement));
    }
    for (Ledger ledger : LEDGERS) {
      if (world.oneIn(2)) {
        persist(client, "ALTER TABLE " + ledger.table() + " SET ENGINE b");
      }
      if (ledger.prefilled()) {
        persist(
            client,
            "INSERT INTO %s SELECT k, 0, 0, 0, '', '' FROM generate_series(0, %d) AS g (k) ON CONFLICT DO NOTHING"
                .formatted(
                    ledger.table(),
                    (large && ledger == Ledger.ACCOUNTS ? LARGE_ROWS : keys(ledger)) - 1));
      }
    }
  }

  /** Writes and reads every ledger, and changes no value. */
  void exercise(Client client) {
    for (Ledger ledger : LEDGERS) {
      persist(client, "UPDATE %s SET n = n WHERE k = 0".formatted(ledger.table()));
    }
    if (parcels != null) {
      Parcels.TABLES.forEach(
          table -> persist(client, "UPDATE %s SET id = id WHERE id = 0".formatted(table)));
    }
    for (String engine : List.of("a", "b")) {
      persist(client, "SET turntable.engine = " + engine);
      persist(client, allTrails());
    }
  }

  /** Every lock must be free again, and either engine must read the same. */
  void audit(Client client) {
    persist(client, "SELECT k FROM savings FOR UPDATE");
    persist(() -> client.runInBlock("LOCK TABLE gate, latches, rebuilt; SELECT 1"));
    persist(client, "SET turntable.engine = '" + world.anyOf(List.of("a", "b")) + "'");
    for (String[] row : persist(client, allTrails())) {
      journal.events.add(
          new Event.Trail(
              Ledger.valueOf(row[5]),
              Script.seen(row),
              Stream.of(row[4].split(" ", -1)).skip(1).map(Long::valueOf).toList()));
    }
    for (String[] row :
        persist(client, "SELECT k, orders.number, lines.number FROM orders JOIN lines USING (k)")) {
      journal.events.add(
          new Event.Serial(Long.parseLong(row[0]), Long.parseLong(row[1]), Long.parseLong(row[2])));
    }
    funds.audit(sql -> persist(client, sql));
    if (parcels != null) {
      Attempt audit = new Attempt(world, journal, client, "audit", 0, client.proxy.process, 0);
      journal.events.add(persist(() -> new AttemptCourier(world, journal, audit).audit(parcels)));
    }
    if (large) {
      auditSweeps(client);
    }
    persist(client, "RESET turntable.engine");
    auditCommits(client);
    journal.events.add(new Event.End());
  }

  private static String allTrails() {
    return LEDGERS.stream()
        .map(ledger ->
            "SELECT k, n, latest, total::bigint, trail, '%s' FROM %s%s"
                .formatted(
                    ledger, ledger.table(), ledger.prefilled() ? " WHERE k < " + keys(ledger) : ""))
        .collect(Collectors.joining(" UNION ALL "));
  }

  private void auditSweeps(Client client) {
    List<String[]> groups =
        persist(
            client, "SELECT count(*) FROM accounts WHERE k >= " + Script.KEYS + " GROUP BY trail");
    if (groups.size() != 1 || Integer.parseInt(groups.getFirst()[0]) != LARGE_ROWS - Script.KEYS) {
      journal.trouble("a sweep missed some rows, or repeated them");
    }
  }

  private void auditCommits(Client client) {
    for (String[] row :
        persist(
            client,
            "SELECT operation, table_name, version, engine, epoch, computed_epoch FROM turntable.commits ORDER BY 2, 3")) {
      long epoch = Long.parseLong(row[4]);
      journal.events.add(
          new Event.Commit(row[0], new Event.Route(row[1], Long.parseLong(row[2]), row[3], epoch)));
      journal.count(
          "commits handed over", Long.parseLong(row[5]) < epoch && !row[0].equals("route") ? 1 : 0);
    }
  }

  private List<String[]> persist(Client client, String sql) {
    return persist(() -> client.run(sql).rows());
  }

  private <T> T persist(Supplier<T> work) {
    while (true) {
      BooleanSupplier passed = cluster.watchCleanUp();
      try {
        return work.get();
      } catch (Client.Failure e) {
        if (!List.of("40001", "08007").contains(e.state)
            && !(e.state.equals(Attempt.SNAPSHOT_TOO_OLD) && passed.getAsBoolean())) {
          throw e;
        }
        journal.count("retries in the calm " + e.state);
        Pause.upTo(world, 200);
      }
    }
  }
}
