package turntable.system.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import turntable.catalog.api.Member.Role;

/**
 * Clerks read which period is open and book an entry into it. Closers lock the period's table,
 * count its entries and open the next. Only the clerks' ACCESS SHARE keeps an entry out of a closed
 * period. Tables flip throughout, and two runs in three have faults too.
 */
public final class ReaderSeeds {
  private static final long STORM_NANOS = 6_000_000_000L;

  private final Testbed bed;
  private final boolean calm;
  private final Set<String> troubles = new TreeSet<>();
  private boolean over;

  private ReaderSeeds(Testbed bed) {
    this.bed = bed;
    this.calm = bed.world().oneIn(3);
  }

  public static void main(String[] arguments) {
    Scenarios.play(arguments, "periods", bed -> new ReaderSeeds(bed).run());
  }

  private String run() {
    Client admin = bed.client(1);
    Scenarios.createCounter(admin, "period");
    admin.run("CREATE VIEW open_period AS SELECT n FROM period");
    admin.run("CREATE TABLE booked (n bigint)");
    admin.run("CREATE TABLE closed (n bigint, entries bigint)");
    List<CompletableFuture<String>> clients = new ArrayList<>();
    for (int proxy = 1; proxy <= 2; proxy++) {
      for (Consumer<Client> work :
          List.<Consumer<Client>>of(this::book, this::book, this::close, this::flip)) {
        Client client = bed.client(proxy);
        clients.add(bed.meanwhile(() -> repeat(client, work)));
      }
    }
    for (long end = bed.world().now() + STORM_NANOS; bed.world().now() < end; ) {
      bed.pause(500);
      if (!calm) {
        upset();
      }
    }
    over = true;
    clients.forEach(CompletableFuture::join);
    return judge(admin);
  }

  private String judge(Client admin) {
    if (admin
            .run(
                "SELECT FROM closed c WHERE entries <> (SELECT count(*) FROM booked WHERE n = c.n)")
            .count()
        > 0) {
      troubles.add("an entry was booked into a closed period");
    }
    if (admin.run("SELECT FROM closed WHERE entries > 0").count() == 0) {
      troubles.add("no period with entries was closed");
    }
    return troubles.isEmpty() ? "sound" : String.join(", ", troubles);
  }

  private String repeat(Client client, Consumer<Client> work) {
    while (!over) {
      try {
        work.accept(client);
      } catch (Client.Failure failure) {
        if (!failure.state.equals("55P03") && (calm || !failure.state.matches("40001|08007"))) {
          troubles.add(failure.state + " " + failure.getMessage());
        }
        client.run("ROLLBACK");
      }
    }
    return "";
  }

  private void think(int millis) {
    Pause.upTo(bed.world(), millis);
  }

  private String relation() {
    return bed.world().oneIn(3) ? "open_period" : "period";
  }

  private void book(Client clerk) {
    think(150);
    String read = "SELECT n FROM " + relation();
    clerk.run("BEGIN");
    if (bed.world().oneIn(4)) {
      clerk.run("SAVEPOINT s; " + read);
      think(10);
      clerk.run("ROLLBACK TO s");
    }
    long period = clerk.run(read).number();
    think(30);
    if (bed.world().oneIn(2) && clerk.run(read).number() != period) {
      troubles.add("a reader saw its table change");
    }
    clerk.run("INSERT INTO booked VALUES ($1)", period);
    think(30);
    clerk.run("COMMIT");
  }

  private void close(Client closer) {
    think(500);
    closer.run("BEGIN; LOCK " + relation() + (bed.world().oneIn(4) ? " NOWAIT" : ""));
    closer.run(
        "INSERT INTO closed SELECT n, (SELECT count(*) FROM booked WHERE n = p.n) FROM period p");
    think(30);
    closer.run("UPDATE period SET n = n + 1");
    closer.run(bed.world().oneIn(4) ? "ROLLBACK" : "COMMIT");
  }

  private void flip(Client admin) {
    think(600);
    admin.run("ALTER TABLE period SET ENGINE " + (bed.world().oneIn(2) ? "a" : "b"));
  }

  private void upset() {
    Box proxy = anyOf(Role.PROXY);
    Box engine = anyOf(bed.world().oneIn(2) ? Role.ENGINE_A : Role.ENGINE_B);
    switch (bed.world().random.nextInt(4)) {
      case 0 -> proxy.process().freeze();
      case 1 -> bed.cluster().wires.cut(bed.proxy(3 - proxy.address.port()), proxy.address);
      case 2 -> bed.cluster().wires.breakConnectionsTo(proxy.address);
      default -> engine.kill();
    }
    think(2_500);
    bed.cluster().mend();
    engine.startIfDown();
  }

  private Box anyOf(Role role) {
    return bed.world().anyOf(bed.cluster().boxes.stream().filter(box -> box.role == role).toList());
  }
}
