package turntable.adoption;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobException;
import turntable.blob.BlobStore;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.IdSource;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Part;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.catalog.api.TableLog;
import turntable.controlapi.Adoption;
import turntable.controlapi.RecordWriter;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Mirror;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.StoredObject;
import turntable.table.AdoptedTables;
import turntable.table.TableHistory;

/** What adopting, following and taking over all use. Any thread may use it. */
public final class Cluster implements AutoCloseable {
  /** A commit is tried again only after a flip, a grant or the like has come in between. */
  static final int MAX_ATTEMPTS = 20;

  final Catalog catalog;
  final LakeAccess access;
  final Sources sources;
  final AdoptedTables tables;
  final RecordWriter records;
  final DescriptionMemory memory = new DescriptionMemory();

  private final Mirror mirror;
  private final IdSource ids;

  /**
   * A table at one moment.
   *
   * @param entries as of that moment or later. A commit must require that the item is unchanged.
   */
  record Table(
      Item item,
      Entries entries,
      Adoption adoption,
      TableLog log,
      AdoptedTables.@Nullable Shown shown) {}

  public Cluster(Catalog catalog, BlobStore blobs, LakeAccess access) {
    this.catalog = catalog;
    this.access = access;
    sources = new Sources(access);
    tables = new AdoptedTables(blobs);
    mirror = new Mirror(catalog);
    ids = new IdSource(catalog);
    records = new RecordWriter(catalog, ids);
  }

  Entries entries() {
    return mirror.confirmed(TableHistory.deadline());
  }

  long position() {
    return Transport.await(catalog.readPoint(new long[0], TableHistory.deadline())).position();
  }

  /** The adopted tables, of all databases. */
  static Stream<Item> adoptedIn(Entries entries) {
    return Adoption.KINDS.stream()
        .flatMap(entries::ofKind)
        .filter(table -> Adoption.of(table.rel()) != null);
  }

  static Adoption adoptionOf(Item table) {
    return requireNonNull(Adoption.of(table.rel()));
  }

  /** Null if it has been dropped. */
  @Nullable Table table(long id) {
    ReadPoint point = Transport.await(catalog.readPoint(new long[0], TableHistory.deadline()));
    Optional<TableLog> log =
        Transport.await(catalog.tableLog(id, 0, point.position(), TableHistory.deadline()));
    Entries entries = mirror.atLeast(point, TableHistory.deadline());
    Item item = entries.byId(id);
    if (item == null || log.isEmpty()) {
      return null;
    }
    return new Table(item, entries, adoptionOf(item), log.get(), tables.shownBy(log.get()));
  }

  /** A part that holds only if {@code head} still is the table's. */
  static Part replacing(TableHead head, AdoptedTables.Replacement rows, long position) {
    long epoch = head.route().epoch();
    return new Part(
        head.id(),
        head.route().engine(),
        epoch,
        epoch,
        head.definedAt(),
        head.version(),
        0,
        0,
        null,
        position,
        rows.rows() - head.rows(),
        "adopt",
        0,
        rows.change());
  }

  static EntryChange redefining(Item table, StoredObject.Rel changed) {
    Entry old = table.entry();
    return new EntryChange.Replace(
        new Entry(old.name(), old.id(), old.kind(), 0, changed.toBytes()), old.definedAt());
  }

  /** False if it was rejected for a reason that may pass. */
  boolean commit(List<Part> parts, List<EntryChange> changes) {
    CommitId id = new CommitId(position(), ids.next());
    Outcome outcome =
        Transport.await(catalog.commit(new Commit(id, parts, changes), TableHistory.deadline()));
    if (outcome instanceof Outcome.Unknown) {
      outcome = Transport.await(catalog.resolve(id, TableHistory.deadline()));
    }
    return switch (outcome) {
      case Outcome.Committed _ -> true;
      case Outcome.Rejected(Outcome.Reason reason, long _) when reason == Outcome.Reason.NO_ROOM ->
          throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "the catalog is full");
      case Outcome.Rejected _ -> false;
      case Outcome.Unknown _ ->
          throw new SqlException(
              SqlState.TRANSACTION_RESOLUTION_UNKNOWN, "the catalog did not confirm the change");
    };
  }

  static SqlException keepsChanging() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE, "the table was changed again and again meanwhile");
  }

  /** What users are told of a failure. Any other is a bug, and is thrown on. */
  static String messageOf(RuntimeException failure) {
    if (failure instanceof SqlException
        || failure instanceof BlobException
        || failure instanceof RpcException) {
      return String.valueOf(failure.getMessage());
    }
    throw failure;
  }

  @Override
  public void close() {
    sources.close();
  }
}
