package turntable.system.simulation;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Senders raise a counter and announce its value. A listener must hear every value from its LISTEN
 * on, once and in order, for as long as it is connected.
 */
public final class NotifySeeds {
  private static final String RAISE =
      "UPDATE counter SET n = n + 1 RETURNING pg_notify('raised', n::text)";

  private final Storm storm;

  /** By listener: the next value is from the first to the second of these. */
  private final Map<Client, Expected> listeners = new HashMap<>();

  private record Expected(long least, long most) {}

  private NotifySeeds(long seed) {
    storm = new Storm(seed);
  }

  public static void main(String[] arguments) {
    Seeds.play(arguments, seed -> new NotifySeeds(seed).run());
  }

  private Run.Report run() {
    storm.add(2, 60, client -> tolerate(client, this::send));
    storm.add(2, 100, client -> tolerate(client, this::listen));
    storm.addFlips(List.of("counter"));
    return storm.run(
        storm.cluster(new Cluster.Shape(false, storm.world.oneIn(3), false, Duration.ofMinutes(1))),
        founder -> Scenarios.createCounter(founder, "counter"),
        _ -> {});
  }

  private void tolerate(Client client, Consumer<Client> work) {
    try {
      work.accept(client);
    } catch (Client.Failure failure) {
      storm.journal.count(failure.state);
      if (!failure.state.equals("40001")) {
        listeners.remove(client);
      }
      if (storm.calm || !failure.state.matches("40001|08007|57P0[13]")) {
        storm.complain(failure.state + " " + failure.getMessage());
      }
    }
  }

  private void send(Client client) {
    client.run("ROLLBACK");
    switch (storm.world.random.nextInt(3)) {
      case 0 -> client.run(RAISE);
      case 1 -> client.run("BEGIN; " + RAISE + "; ROLLBACK");
      default ->
          client.run("BEGIN; %1$s; SAVEPOINT s; %1$s; ROLLBACK TO s; COMMIT".formatted(RAISE));
    }
  }

  /** Returns once it has heard the counter's present value. */
  private void listen(Client client) {
    if (!listeners.containsKey(client) || storm.world.oneIn(20)) {
      listeners.remove(client);
      client.run("UNLISTEN *");
      client.heard();
      long before = valueFor(client);
      client.run("LISTEN raised");
      listeners.put(client, new Expected(before + 1, valueFor(client) + 1));
    }
    for (long present = valueFor(client); listeners.get(client).most() <= present; ) {
      Pause.upTo(storm.world, 40);
      client.run("");
      for (String payload : client.heard()) {
        long value = Long.parseLong(payload);
        Expected expected = listeners.put(client, new Expected(value + 1, value + 1));
        storm.journal.count("heard");
        if (value < expected.least() || value > expected.most()) {
          storm.complain("heard " + value + " in place of " + expected);
        }
      }
    }
  }

  private static long valueFor(Client client) {
    return client.run("SELECT n FROM counter").number();
  }
}
