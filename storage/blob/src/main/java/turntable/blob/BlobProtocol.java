package turntable.blob;

import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import turntable.net.Address;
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
  record Fence(long map, int groups) {}

  /** A sum of the hashes of a group's names, and their count. */
  record Digest(long hash, int count) {
    static final Digest EMPTY = new Digest(0, 0);

    Digest plus(Digest other) {
      return new Digest(hash + other.hash, count + other.count);
    }
  }

  /** For each group that the node has objects of. */
  record Digests(Map<Integer, Digest> groups) {}

  /** One of {@code groups} groups. */
  record InGroup(long map, int group, int groups) {}

  record Wanted(String name, List<Address> holders) {}

  record Pull(long map, List<Wanted> objects) {}

  /** With {@code late}, the node ran out of time before the end. */
  record Pulled(int copied, boolean late) {}

  /** {@code freeBytes} is what the node would still take. */
  record Space(long heldBytes, long freeBytes) {}

  static final Method<Put, Stored> PUT = Method.of("blob.put", Put.class, Stored.class);
  static final Method<Get, Got> GET = Method.of("blob.get", Get.class, Got.class);
  static final Method<Listing, Names> LIST = Method.of("blob.list", Listing.class, Names.class);
  static final Method<Delete, Method.Nothing> DELETE =
      Method.of("blob.delete", Delete.class, Method.Nothing.class);
  static final Method<Fence, Digests> DIGESTS =
      Method.of("blob.digests", Fence.class, Digests.class);
  static final Method<InGroup, Names> INVENTORY =
      Method.of("blob.inventory", InGroup.class, Names.class);

  /** Has a node fetch objects that it lacks. */
  static final Method<Pull, Pulled> PULL = Method.of("blob.pull", Pull.class, Pulled.class);

  /** A get for repair, which waits its turn. */
  static final Method<Get, Got> COPY = Method.of("blob.copy", Get.class, Got.class);

  /** Reads every object of a group, and names those that it found damaged. */
  static final Method<InGroup, Names> SCRUB = Method.of("blob.scrub", InGroup.class, Names.class);

  /** Deletes a group that the node has left, unless it has heard of a newer map. */
  static final Method<InGroup, Method.Nothing> RELEASE =
      Method.of("blob.release", InGroup.class, Method.Nothing.class);

  static final Method<Method.Nothing, Space> SPACE =
      Method.of("blob.space", Method.Nothing.class, Space.class);

  private BlobProtocol() {}

  static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
