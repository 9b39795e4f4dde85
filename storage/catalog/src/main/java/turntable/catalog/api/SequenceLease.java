package turntable.catalog.api;

import turntable.net.Address;

/**
 * A node's sole right to draw from a sequence. See testing/model/leases.pml.
 *
 * @param number rises with each of the sequence's leases
 * @param lineage rises whenever one is taken by force, and starts at 1. A value may be shown only
 *     once the catalog has confirmed that it is no higher than when the value was drawn.
 * @param start where the sequence stood when this one began
 * @param reserved how many values the holder may draw from there
 */
public record SequenceLease(
    long number, long lineage, Holder holder, SequenceState start, long reserved) {
  public static final int SINCE_VERSION = 7;

  /** A node that has forgotten a lease goes by a new name, and so cannot take it up again. */
  public record Holder(Address address, long name) {}
}
