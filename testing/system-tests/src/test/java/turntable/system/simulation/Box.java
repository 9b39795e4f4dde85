package turntable.system.simulation;

import turntable.catalog.api.Member;
import turntable.catalog.simulation.World;
import turntable.net.Address;
import turntable.net.Transport;

/** One simulated machine, which runs its program again and again. */
final class Box {
  interface Program {
    void run(Member self, Transport transport, Threads.Group process);
  }

  final Address address;
  final Member.Role role;
  final String zone;

  /** A node that replaces another has that one's. */
  String name;

  private final World world;
  private final Threads threads;
  private final Wires wires;
  private final Program program;
  private Threads.Group process;

  Box(
      Address address,
      Member.Role role,
      World world,
      Threads threads,
      Wires wires,
      Program program) {
    this.address = address;
    this.role = role;
    // A visitor, which no fault strikes, is a zone of its own.
    zone =
        address.host().equals(role.name())
            ? "zone-" + (address.port() + role.ordinal()) % 3
            : address.host();
    this.name = address.toString();
    this.world = world;
    this.threads = threads;
    this.wires = wires;
    this.program = program;
  }

  void startIfDown() {
    if (process == null || process.isDead()) {
      Threads.Group started = threads.new Group(address.toString());
      process = started;
      Transport transport = wires.attach(address, started);

      Member self = new Member(name, role, address, zone, world.eventCount());
      started.start(() -> program.run(self, transport, started));
    }
  }

  Threads.Group process() {
    return process;
  }

  void kill() {
    process.kill();
    wires.detach(address);
  }
}
