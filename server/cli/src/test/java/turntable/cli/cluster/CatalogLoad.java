package turntable.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.IdSource;
import turntable.catalog.api.Member;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Part;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.net.Address;
import turntable.net.Credentials;
import turntable.net.Deadline;
import turntable.net.Network;
import turntable.net.Transport;

/**
 * Measures the catalog alone, under the requests of many nodes. The main method lists the
 * arguments. Each statement gets a read point. One in four then pulls a table's log, and one in
 * eight commits. It fills the catalog with tables that nothing can read, so give it a cluster of
 * its own.
 */
final class CatalogLoad {
  private static final int TABLES = 40_000;
  private static final long FIRST_TABLE = 1L << 50;
  private static final Duration STEP = Duration.ofSeconds(10);
  private static final int VERSIONS_PER_FLUSH = 16;
  private static final byte[] NO_CHECKPOINT = {};

  private final List<Catalog> proxies;
  private final List<Catalog> engines;
  private final IdSource ids;

  private final Histogram reads = new ConcurrentHistogram(2);
  private final Histogram commits = new ConcurrentHistogram(2);

  private CatalogLoad(List<Catalog> nodes) {
    proxies = nodes.subList(0, nodes.size() / 5);
    engines = nodes.subList(proxies.size(), nodes.size());
    ids = new IdSource(nodes.getFirst());
    // The first id waits for the catalog, which a network thread must never do.
    ids.next();
  }

  /**
   * The arguments are DIR HOST:PORT NODES relays|direct START RATE... The nodes listen from that
   * address up, and start at that Unix time.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    ClusterDirectory directory = new ClusterDirectory(Path.of(arguments[0]));
    ClusterDescription cluster = directory.description();
    List<Address> relays =
        arguments[3].equals("relays")
            ? cluster.withRole(Member.Role.RELAY).stream().map(NodeDescription::address).toList()
            : List.of();
    Credentials credentials = directory.credentials();
    List<Catalog> nodes = new ArrayList<>();
    Address first = Address.parse(arguments[1]);
    for (int number = 0; number < Integer.parseInt(arguments[2]); number++) {
      Address address = new Address(first.host(), first.port() + number);
      Network network = new Network(address, credentials);
      CatalogClient client =
          CatalogClient.connect(
              network,
              cluster.catalogAddresses(),
              relays.isEmpty()
                  ? relays
                  : List.of(relays.get(Math.floorMod(first.hashCode() + number, relays.size()))));

      client.join(
          new Member(address.toString(), Member.Role.PROXY, address, "load", 1),
          () -> Long.MAX_VALUE);
      Transport.await(client.readPoint(new long[0], deadline()));
      nodes.add(client);
    }
    CatalogLoad load = new CatalogLoad(nodes);
    load.createTables();
    Thread.sleep(
        Duration.between(Instant.now(), Instant.ofEpochSecond(Long.parseLong(arguments[4]))));
    Arrays.stream(arguments).skip(5).mapToInt(Integer::parseInt).forEach(load::hold);
  }

  private static Deadline deadline() {
    return Deadline.after(STEP);
  }

  private void createTables() {
    Catalog catalog = proxies.getFirst();
    ReadPoint point = Transport.await(catalog.readPoint(new long[] {FIRST_TABLE}, deadline()));
    if (!point.tables().isEmpty()) {
      return;
    }
    List<EntryChange> tables =
        LongStream.range(FIRST_TABLE, FIRST_TABLE + TABLES)
            .<EntryChange>mapToObj(id ->
                new EntryChange.Create(
                    new Entry(
                        new Entry.Name(Entry.Space.RELATION, 0, "t" + id),
                        id,
                        Entry.Kind.TABLE,
                        0,
                        new byte[300]),
                    Engine.A))
            .toList();
    CommitId id = new CommitId(point.position(), ids.next());
    if (!(Transport.await(catalog.commit(new Commit(id, List.of(), tables), deadline()))
        instanceof Outcome.Committed)) {
      throw new IllegalStateException("the tables were not created");
    }
  }

  /** Open loop: each request is timed from when it was due. */
  private void hold(int rate) {
    reads.reset();
    commits.reset();
    long start = System.nanoTime();
    for (long sent = 0; sent < rate * STEP.toSeconds(); sent++) {
      long due = start + sent * 1_000_000_000L / rate;
      LockSupport.parkNanos(due - System.nanoTime());
      statement(sent, due);
    }
    double seconds = (System.nanoTime() - start) / 1e9;
    System.out.printf(
        Locale.ROOT,
        "%,d offered: %,.0f read points/s, p50 %.1f p99 %.1f ms; %,.0f commits/s, p50 %.1f p99 %.1f ms%n",
        rate,
        reads.getTotalCount() / seconds,
        reads.getValueAtPercentile(50) / 1e6,
        reads.getValueAtPercentile(99) / 1e6,
        commits.getTotalCount() / seconds,
        commits.getValueAtPercentile(50) / 1e6,
        commits.getValueAtPercentile(99) / 1e6);
  }

  private void statement(long number, long due) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long table = FIRST_TABLE + (long) Math.pow(TABLES, random.nextDouble()) - 1;
    Catalog engine = engines.get(random.nextInt(engines.size()));
    var _ =
        proxies
            .get(random.nextInt(proxies.size()))
            .readPoint(new long[] {table}, deadline())
            .thenAccept(point -> {
              reads.recordValue(System.nanoTime() - due);
              TableHead head = Objects.requireNonNull(point.tables().get(table));
              if (number % 8 == 0) {
                commit(engine, head, point.position());
              } else if (number % 4 == 1) {
                var _ = engine.tableLog(table, head.version() - 1, point.position(), deadline());
              }
            });
  }

  private void commit(Catalog engine, TableHead head, long position) {
    long began = System.nanoTime();
    long epoch = head.route().epoch();
    Part part =
        new Part(
            head.id(),
            Engine.A,
            epoch,
            epoch,
            head.definedAt(),
            head.version(),
            0,
            0,
            new long[] {ThreadLocalRandom.current().nextLong()},
            Long.MAX_VALUE,
            1,
            "insert",
            0,
            new byte[100]);
    var _ =
        engine
            .commit(
                new Commit(new CommitId(position, ids.next()), List.of(part), List.of()),
                deadline())
            .thenAccept(outcome -> {
              if (outcome instanceof Outcome.Committed(var _, long[] versions)) {
                commits.recordValue(System.nanoTime() - began);
                if (versions[0] % VERSIONS_PER_FLUSH == 0) {
                  var _ =
                      engine.swapCheckpoint(
                          head.id(),
                          NO_CHECKPOINT,
                          versions[0],
                          NO_CHECKPOINT,
                          Long.MAX_VALUE,
                          deadline());
                }
              }
            });
  }
}
