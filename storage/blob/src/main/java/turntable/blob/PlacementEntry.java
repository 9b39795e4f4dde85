package turntable.blob;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.IdSource;
import turntable.catalog.api.Outcome;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.net.codec.Codec;

/** The placement as the catalog keeps it: a format version, a checksum and the map. */
final class PlacementEntry {
  static final Entry.Name NAME = new Entry.Name(Entry.Space.RECORD, 0, "blob-placement");
  private static final Codec<Placement> CODEC = Codec.of(Placement.class);
  private static final byte FORMAT = 1;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final Duration WAIT = Duration.ofSeconds(5);

  record Found(Entry entry, Placement placement) {}

  private final Catalog catalog;
  private final IdSource ids;

  PlacementEntry(Catalog catalog) {
    this.catalog = catalog;
    ids = new IdSource(catalog);
  }

  /** The placement as of now; empty until the founding nodes have all started. */
  Optional<Found> read() {
    return read(Deadline.after(WAIT));
  }

  Optional<Found> read(Deadline deadline) {
    return Transport.await(catalog.entry(NAME, deadline))
        .map(entry -> new Found(entry, decode(entry.definition())));
  }

  Found require() {
    return read()
        .orElseThrow(() ->
            new BlobException(
                BlobException.Reason.UNAVAILABLE, "the blob nodes have not all started yet"));
  }

  /** Does nothing if there is one already. */
  void create(Placement placement) {
    commit(
        new EntryChange.Create(
            new Entry(NAME, ids.next(), Entry.Kind.RECORD, 0, encode(placement)), Engine.A));
  }

  /** False unless it is known to have replaced what was read. */
  boolean replace(Found old, Placement placement) {
    return commit(
        new EntryChange.Replace(
            new Entry(NAME, old.entry().id(), Entry.Kind.RECORD, 0, encode(placement)),
            old.entry().definedAt()));
  }

  private boolean commit(EntryChange change) {
    Deadline deadline = Deadline.after(WAIT);
    CommitId id =
        new CommitId(
            Transport.await(catalog.readPoint(new long[0], deadline)).position(), ids.next());
    return Transport.await(catalog.commit(new Commit(id, List.of(), List.of(change)), deadline))
        instanceof Outcome.Committed;
  }

  static byte[] encode(Placement placement) {
    byte[] body = CODEC.toBytes(placement);
    return ByteBuffer.allocate(HEADER_BYTES + body.length)
        .put(FORMAT)
        .putInt(BlobProtocol.checksum(body))
        .put(body)
        .array();
  }

  static Placement decode(byte[] stored) {
    byte[] body = Arrays.copyOfRange(stored, HEADER_BYTES, stored.length);
    if (stored[0] != FORMAT) {
      throw new IllegalStateException(
          "the blob placement has format version "
              + stored[0]
              + ", which this release cannot read; upgrade this node");
    }
    if (ByteBuffer.wrap(stored).getInt(1) != BlobProtocol.checksum(body)) {
      throw new IllegalStateException("the blob placement fails its checksum");
    }
    return CODEC.fromBytes(body);
  }
}
