package turntable.catalog.raft;

import io.microraft.RaftEndpoint;
import java.util.Collection;
import java.util.List;
import turntable.net.Address;

/** A place in the group, known by its address. */
record Seat(Address address) implements RaftEndpoint {
  @Override
  public Object getId() {
    return address;
  }

  static Address addressOf(RaftEndpoint endpoint) {
    return ((Seat) endpoint).address();
  }

  static List<Address> addressesOf(Collection<RaftEndpoint> endpoints) {
    return endpoints.stream().map(Seat::addressOf).toList();
  }

  static List<RaftEndpoint> allOf(List<Address> addresses) {
    return addresses.stream().<RaftEndpoint>map(Seat::new).toList();
  }
}
