package turntable.adoption;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;
import turntable.blob.ForeignStore;
import turntable.controlapi.Adoption;
import turntable.controlapi.Lakes;
import turntable.lake.FileErrors;
import turntable.lake.source.FolderSource;
import turntable.lake.source.IcebergSource;
import turntable.parquet.Host;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Looks at the sources of adopted tables. Any thread may use it. */
final class Sources implements AutoCloseable {
  /** Writers number a table's metadata files in one of two ways. */
  private static final Pattern METADATA_FILE =
      Pattern.compile(
          ".*/v?(\\d{1,18})(-[^/]*)?(\\.gz)?\\.metadata\\.json(\\.gz)?", Pattern.DOTALL);

  private record Client(Lakes.Lake lake, RestCatalog catalog) {}

  private final LakeAccess access;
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
          iceberg(adoption, ask(adoption.lake(), catalog -> catalog.load(adoption.path())), null);
      case METADATA_FILE -> {
        String folder = location.substring(0, location.lastIndexOf('/') + 1);
        ForeignStore store = access.open(adoption.lake(), folder);
        String later = laterFile(location, folder, store);
        yield iceberg(
            adoption,
            IcebergSource.metadataIn(location, store, host),
            later == null ? null : "the source has the later metadata file \"" + later + '"');
      }
      case FOLDER -> {
        ForeignStore store = access.open(adoption.lake(), location);
        yield new FolderState(
            settled(adoption, "", location), store, new FolderSource(location, store, host).list());
      }
    };
  }

  /** Only a catalog knows whether such a file was committed, so it is reported and not followed. */
  private static @Nullable String laterFile(String location, String folder, ForeignStore store) {
    long own = numberOf(location);
    return own < 0
        ? null
        : FileErrors.naming(folder, () -> store.list(folder)).stream()
            .map(ForeignStore.Entry::location)
            .filter(other -> numberOf(other) > own)
            .max(Comparator.comparingLong(Sources::numberOf))
            .orElse(null);
  }

  private static long numberOf(String location) {
    Matcher name = METADATA_FILE.matcher(location);
    return name.matches() ? Long.parseLong(name.group(1)) : -1;
  }

  private SourceState iceberg(Adoption asked, TableMetadata metadata, @Nullable String doubt) {
    String uuid = requireNonNullElse(metadata.uuid(), "none");
    if (!asked.uuid().isEmpty() && !asked.uuid().equals(uuid)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the source is now another table; drop this one, and adopt that");
    }
    Adoption adoption = settled(asked, uuid, metadata.location());
    return new IcebergState(
        adoption, access.open(adoption.lake(), adoption.root()), metadata, doubt);
  }

  private static Adoption settled(Adoption asked, String uuid, String home) {
    String root = asked.root().isEmpty() || LakeAccess.isInS3(home) ? home : asked.root();
    return new Adoption(asked.kind(), asked.lake(), asked.path(), uuid, root, asked.taken());
  }

  /** Iceberg's client has many kinds of failure, and each becomes one of ours. */
  <T> T ask(String lake, Function<RestCatalog, T> request) {
    try {
      return request.apply(catalogOf(lake));
    } catch (SqlException e) {
      throw e;
    } catch (RuntimeException e) {
      Throwable cause = e.getCause();
      throw new SqlException(
          SqlState.IO_ERROR,
          "the catalog %s failed: %s%s"
              .formatted(lake, e.getMessage(), cause == null ? "" : ": " + cause.getMessage()));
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
