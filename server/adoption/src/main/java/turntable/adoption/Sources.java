package turntable.adoption;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;
import turntable.blob.ForeignStore;
import turntable.controlapi.Adoption;
import turntable.controlapi.Lakes;
import turntable.lake.source.FolderSource;
import turntable.lake.source.IcebergSource;
import turntable.parquet.Host;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Looks at the sources of adopted tables. Any thread may use it. */
final class Sources implements AutoCloseable {
  private record Client(Lakes.Lake lake, RestCatalog catalog) {}

  private final LakeAccess access;
  private final LaterFiles laterFiles = new LaterFiles();
  private final Map<String, Client> clients = new ConcurrentHashMap<>();

  Sources(LakeAccess access) {
    this.access = access;
  }

  static boolean isMetadataFile(String location) {
    return location.endsWith(".json") || location.endsWith(".json.gz");
  }

  /** An empty {@code uuid} or {@code root} is taken from the source. */
  SourceState look(Adoption adoption, Host host) {
    String location = adoption.path().getFirst();
    return switch (adoption.kind()) {
      case CATALOG ->
          iceberg(
              adoption, ask(adoption.lake(), catalog -> catalog.load(adoption.path(), host)), null);
      case METADATA_FILE -> {
        String folder = TableFolder.around(location);
        ForeignStore store = storeOfMetadata(adoption);
        TableMetadata metadata = IcebergSource.metadataIn(location, store, host);
        // Only a catalog knows whether such a file was committed, so it is not followed.
        String later = laterFiles.newest(metadata, folder, store, host);
        yield iceberg(
            adoption,
            metadata,
            later == null ? null : "the source has the later metadata file \"" + later + '"');
      }
      case FOLDER -> {
        Adoption settled =
            adoption.in("", requireNonNullElse(givenRoot(adoption, location), rootAt(location)));
        ForeignStore store = access.open(adoption.lake(), settled.root());
        yield new FolderState(settled, store, new FolderSource(location, store, host).list());
      }
    };
  }

  /** The file may lie outside the table's root, as on a disk beside data in S3. */
  private ForeignStore storeOfMetadata(Adoption adoption) {
    String location = adoption.path().getFirst();
    if (TableFolder.ofRoot(adoption.root()).isConfined()
        && LakeAccess.isInS3(adoption.root()) == LakeAccess.isInS3(location)) {
      ForeignStore store = access.open(adoption.lake(), adoption.root());
      if (store.allows(TableFolder.around(location))) {
        return store;
      }
    }
    return access.open(adoption.lake(), rootAt(TableFolder.around(location)));
  }

  /** Whether the metadata file that a table shows has another in its log, and so is the later. */
  boolean hasPassed(Adoption shown, SourceState other, Host host) {
    if (shown.path().equals(other.adoption().path()) || !(other instanceof IcebergState state)) {
      return false;
    }
    try {
      return LaterFiles.logs(
          IcebergSource.metadataIn(shown.path().getFirst(), storeOfMetadata(shown), host),
          state.metadata());
    } catch (SqlException e) {
      // Writers delete the files that they have passed.
      if (e.state() != SqlState.IO_ERROR) {
        throw e;
      }
      return false;
    }
  }

  private SourceState iceberg(Adoption asked, TableMetadata metadata, @Nullable String doubt) {
    String uuid = requireNonNullElse(metadata.uuid(), "none");
    if (!asked.uuid().isEmpty() && !asked.uuid().equals(uuid)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the source is now another table; drop this one, and adopt that");
    }
    String given = givenRoot(asked, metadata.location());
    // The table's writer decides what the metadata says, so its folder is where that lies.
    String file = metadata.metadataFileLocation();
    String root =
        given != null
            ? given
            : rootAt(file == null ? metadata.location() : TableFolder.around(file));
    return new IcebergState(
        asked.in(uuid, root),
        access.open(asked.lake(), root),
        metadata,
        doubt,
        given == null && asked.kind() == Adoption.Kind.CATALOG);
  }

  /**
   * Null unless the operator or an earlier look has chosen it. {@code home} is the source's word.
   */
  private static @Nullable String givenRoot(Adoption asked, String home) {
    String root = asked.root();
    if (TableFolder.ofRoot(root).isConfined()) {
      // One command may adopt tables in S3 and on a path, and its root is for one kind.
      boolean fits = LakeAccess.isInS3(root) == LakeAccess.isInS3(home);
      return fits || !asked.uuid().isEmpty() ? root : null;
    }
    // Earlier releases stored the source's word, except for an operator's path.
    return root.isEmpty() || root.equals(home) || LakeAccess.isInS3(root) ? null : rootAt(root);
  }

  private static String rootAt(String folder) {
    return TableFolder.chosen(folder).root();
  }

  /** Iceberg's client has many kinds of failure, and each becomes one of ours. */
  <T> T ask(String lake, Function<RestCatalog, T> request) {
    try {
      return request.apply(catalogOf(lake));
    } catch (SqlException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new SqlException(
          SqlState.IO_ERROR, "the catalog %s failed: %s".formatted(lake, RestCatalog.reasonFor(e)));
    }
  }

  private RestCatalog catalogOf(String name) {
    Lakes.Lake lake = access.lake(name);
    Client known = clients.get(name);
    if (known != null && known.lake().equals(lake)) {
      return known.catalog();
    }
    // It waits for the server, so no lock is held. Of those made at once, one is kept.
    Client made = new Client(lake, new RestCatalog(lake, access.keysOf(lake)));
    boolean kept =
        known == null
            ? clients.putIfAbsent(name, made) == null
            : clients.replace(name, known, made);
    Stream.ofNullable(kept ? known : made).forEach(spare -> spare.catalog().close());
    return requireNonNull(clients.get(name)).catalog();
  }

  @Override
  public void close() {
    clients.values().forEach(client -> client.catalog().close());
  }
}
