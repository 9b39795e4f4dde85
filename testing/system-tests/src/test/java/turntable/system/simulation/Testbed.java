package turntable.system.simulation;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member.Role;
import turntable.catalog.simulation.World;
import turntable.net.Address;

/** A healthy cluster with no clients, for a scenario to act on. Its methods block. */
record Testbed(World world, Cluster cluster) {
  /** A new session of the first or the second proxy. */
  Client client(int proxy) {
    Address address = proxy(proxy);
    return new Client(
        cluster.proxies.stream()
            .filter(each -> each.address.equals(address))
            .findFirst()
            .orElseThrow());
  }

  Address proxy(int number) {
    return new Address(Role.PROXY.name(), number);
  }

  Box writerOf(Client client, String table, Engine engine) {
    long id = client.run("SELECT '" + table + "'::regclass::oid").number();
    Address address = client.proxy.catalog.fleet().writer(engine, id).address();
    return cluster.boxes.stream()
        .filter(box -> box.address.equals(address))
        .findFirst()
        .orElseThrow();
  }

  void delay(Address from, Address to, int millis) {
    cluster.wires.slow(from, to, Duration.ofMillis(millis), false);
  }

  void delayToAll(Address from, Role role, int millis) {
    cluster.boxes.stream()
        .filter(box -> box.role == role)
        .forEach(box -> delay(from, box.address, millis));
  }

  void pause(int millis) {
    Pause.of(Duration.ofMillis(millis).toNanos());
  }

  /** Starts a step, which gives its answer or else its SQLSTATE. */
  CompletableFuture<String> meanwhile(Supplier<Object> step) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return String.valueOf(step.get());
          } catch (Client.Failure failure) {
            return failure.state;
          }
        },
        Thread::startVirtualThread);
  }
}
