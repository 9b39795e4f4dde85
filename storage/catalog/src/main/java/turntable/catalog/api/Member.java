package turntable.catalog.api;

import turntable.net.Address;

/** A running node. {@code incarnation} differs each time that it starts. */
public record Member(String name, Role role, Address address, String zone, long incarnation) {
  /** Tells nodes apart. While one replaces another, both run under one name. */
  public String key() {
    return name + " " + address;
  }

  /** Whether the two are different processes of one node. */
  public boolean isNamesakeOf(Member other) {
    return name.equals(other.name) && !address.equals(other.address);
  }

  public enum Role {
    CATALOG,
    RELAY,
    PROXY,
    ENGINE_A,
    ENGINE_B,
    BLOB,
    CONTROLLER,
    BATCH,
    SPARK_WORKER
  }
}
