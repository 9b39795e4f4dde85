package turntable.blob;

import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import turntable.net.Method;

/**
 * What blob nodes are asked. A {@code map} is the version of the placement that the sender acts on.
 */
final class BlobProtocol {
  record Put(long map, String name, byte[] contents, int checksum) {}

  enum Stored {
    YES,
    STALE_MAP,
    FULL,
    FAILED
  }

  /** No ranges at all means the whole object. */
  record Get(String name, int[] offsets, int[] lengths) {}

  /** The bytes are null if the node has no sound copy. */
  record Got(byte @Nullable [] bytes) {}

  record Listing(String after, int limit) {}

  record Names(List<String> names) {}

  record Delete(String name) {}

  /**
   * Once a node has answered this, it holds every put that it will ever take under an older map.
   */
  record Fence(long map) {}

  /** For each group, a sum of the hashes of its names, and their count. */
  record Digests(long[] hashes, int[] counts) {}

  record InGroup(long map, int group) {}

  static final Method<Put, Stored> PUT = Method.of("blob.put", Put.class, Stored.class);
  static final Method<Get, Got> GET = Method.of("blob.get", Get.class, Got.class);
  static final Method<Listing, Names> LIST = Method.of("blob.list", Listing.class, Names.class);
  static final Method<Delete, Method.Nothing> DELETE =
      Method.of("blob.delete", Delete.class, Method.Nothing.class);
  static final Method<Fence, Digests> DIGESTS =
      Method.of("blob.digests", Fence.class, Digests.class);
  static final Method<InGroup, Names> INVENTORY =
      Method.of("blob.inventory", InGroup.class, Names.class);

  /** Reads every object of a group, and names those that it found damaged. */
  static final Method<InGroup, Names> SCRUB = Method.of("blob.scrub", InGroup.class, Names.class);

  /** Deletes a group that the node has left, unless it has heard of a newer map. */
  static final Method<InGroup, Method.Nothing> RELEASE =
      Method.of("blob.release", InGroup.class, Method.Nothing.class);

  private BlobProtocol() {}

  static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
