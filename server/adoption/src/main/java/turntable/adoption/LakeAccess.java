package turntable.adoption;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.blob.ForeignStore;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.controlapi.Lakes;
import turntable.controlapi.RecordWriter;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.s3.S3ForeignStore;
import turntable.s3.S3Store;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.table.Failures;
import turntable.table.TableHistory;
import turntable.table.cache.ForeignStores;

/** A process's way to the lakes: their settings, their keys and their stores. */
public final class LakeAccess implements ForeignStores, AutoCloseable {
  /** New settings reach every node within this time. A new S3 key is fetched as the old fails. */
  private static final Duration SETTINGS_LAST = Duration.ofSeconds(2);

  private record Known(Lakes lakes, Deadline until) {}

  private record Service(String lake, String endpoint, String region) {}

  private final Catalog catalog;
  private final byte[] clusterSecret;
  private final Map<Service, ForeignStore> services = new ConcurrentHashMap<>();

  /** Settings that a command tries out, before it stores them. */
  private final Map<String, Lakes.Lake> proposed = new ConcurrentHashMap<>();

  private volatile @Nullable Known known;

  public LakeAccess(Catalog catalog, String clusterSecret) {
    this.catalog = catalog;
    this.clusterSecret = clusterSecret.getBytes(UTF_8);
  }

  static boolean isInS3(String location) {
    return location.matches("(?s)s3[an]?://.*");
  }

  @Override
  public ForeignStore open(String name, String root) {
    TableFolder folder = TableFolder.ofRoot(root);
    return folder.open(() -> serviceOf(name, folder.location()));
  }

  private ForeignStore serviceOf(String name, String root) {
    Lakes.Lake lake = lake(name);
    if (lake.s3Endpoint() == null || keysOf(lake).s3() == null) {
      throw new SqlException(
          SqlState.IO_ERROR,
          "\"%s\" is in S3; run turntable adopt with --s3-endpoint, %s and %s"
              .formatted(root, LakeKeys.ID_VARIABLE, LakeKeys.SECRET_VARIABLE));
    }
    Service service = new Service(name, lake.s3Endpoint(), lake.s3Region());
    ForeignStore open = services.get(service);
    return open != null ? open : connect(service);
  }

  private synchronized ForeignStore connect(Service service) {
    Supplier<S3Store.Key> newestKey =
        () -> {
          known = null;
          return requireNonNull(keysOf(lake(service.lake())).s3());
        };
    return services.computeIfAbsent(
        service, _ -> new S3ForeignStore(service.endpoint(), service.region(), newestKey));
  }

  LakeKeys keysOf(Lakes.Lake lake) {
    return LakeKeys.unseal(lake.sealedKeys(), clusterSecret)
        .orElseThrow(() ->
            new SqlException(
                SqlState.IO_ERROR,
                "a backup does not restore a lake's keys; run turntable adopt again with them"));
  }

  Lakes.Lake lake(String name) {
    Lakes.Lake lake = proposed.get(name);
    if (lake == null) {
      lake = recent().byName().get(name);
    }
    return lake != null ? lake : requireNonNull(refresh().byName().get(name), name);
  }

  /** False until the first table is adopted. */
  boolean hasAny() {
    return !recent().byName().isEmpty();
  }

  private Lakes recent() {
    Known last = known;
    return last == null || last.until().passed() ? refresh() : last.lakes();
  }

  private Lakes refresh() {
    Lakes lakes = lakesIn(entry());
    known = new Known(lakes, Deadline.after(SETTINGS_LAST));
    return lakes;
  }

  private static Lakes lakesIn(Optional<Entry> entry) {
    return entry.map(Lakes.TYPE::read).orElse(new Lakes(Map.of()));
  }

  private Optional<Entry> entry() {
    return Failures.translate(
        () -> Transport.await(catalog.entry(Lakes.TYPE.name(Lakes.KEY), TableHistory.deadline())));
  }

  /**
   * The lake of a location. Those in one bucket of one server share their settings.
   *
   * @param endpoint may be left out if the cluster knows just one server with that bucket
   */
  String nameOf(String location, @Nullable String endpoint) {
    String place = placeOf(location);
    Map<String, Lakes.Lake> lakes = refresh().byName();
    List<String> known =
        lakes.keySet().stream()
            .filter(name -> isAt(name, location))
            .filter(name ->
                endpoint == null
                    ? isInS3(location)
                    : isSame(endpoint, requireNonNull(lakes.get(name)).s3Endpoint()))
            .sorted()
            .toList();
    List<String> servers =
        known.stream()
            .flatMap(name -> Stream.ofNullable(requireNonNull(lakes.get(name)).s3Endpoint()))
            .distinct()
            .toList();
    if (endpoint == null && servers.size() > 1) {
      throw new IllegalArgumentException(
          "say with --s3-endpoint which server's bucket it is: " + String.join(" or ", servers));
    }
    if (!known.isEmpty()) {
      return known.getFirst();
    }
    String name = endpoint == null ? place : place + " " + endpoint;
    // A lake keeps its name when it moves to another server.
    while (endpoint != null && lakes.containsKey(name)) {
      name += "'";
    }
    return name;
  }

  private static String placeOf(String location) {
    return isInS3(location) ? location.replaceFirst("(?s)s3[an]?://([^/]*).*", "s3://$1") : "file";
  }

  /** Whether a lake is of the location's bucket, on whichever server. */
  static boolean isAt(String lake, String location) {
    return (lake + " ").startsWith(placeOf(location) + " ");
  }

  private static boolean isSame(String endpoint, @Nullable String other) {
    return other != null && TableFolder.plain(endpoint).equalsIgnoreCase(TableFolder.plain(other));
  }

  /** Whether the proposed settings name another S3 server than the stored ones do. */
  boolean isMoving(String name) {
    Lakes.Lake stored = recent().byName().get(name);
    String endpoint = stored == null ? null : stored.s3Endpoint();
    return endpoint != null && !isSame(endpoint, lake(name).s3Endpoint());
  }

  /** From now on this process uses these settings, with the stored ones for what they leave out. */
  void propose(String name, LakeSettings given) {
    Lakes.Lake earlier = refresh().byName().get(name);
    Optional<LakeKeys> earlierKeys =
        Optional.ofNullable(earlier)
            .flatMap(lake -> LakeKeys.unseal(lake.sealedKeys(), clusterSecret));
    LakeKeys keys = given.keys().over(earlierKeys.orElse(LakeKeys.NONE));
    given.requireSafeFor(keys);
    boolean keepsService = earlier != null && given.s3Endpoint() == null;
    proposed.put(
        name,
        new Lakes.Lake(
            given.catalog(),
            given.warehouse(),
            earlier != null && keepsService ? earlier.s3Endpoint() : given.s3Endpoint(),
            earlier != null && keepsService ? earlier.s3Region() : given.s3Region(),
            earlier != null && earlierKeys.filter(keys::equals).isPresent()
                ? earlier.sealedKeys()
                : keys.seal(clusterSecret)));
  }

  boolean isProposed(String name) {
    return proposed.containsKey(name);
  }

  boolean isStored(String name) {
    return recent().byName().containsKey(name);
  }

  /** Stores what was proposed. Call it once that has been seen to work. */
  synchronized void keep(String name, RecordWriter records) {
    Lakes.Lake lake = proposed.get(name);
    while (lake != null) {
      Optional<Entry> entry = entry();
      Lakes before = lakesIn(entry);
      Lakes after = before.with(name, lake);
      if (after.equals(before)
          || records.commit(
              entry
                  .map(old -> Lakes.TYPE.replace(old, after))
                  .orElseGet(() -> Lakes.TYPE.create(Lakes.KEY, records.newId(), after)),
              new EntryChange.BeyondRoom())) {
        known = null;
        proposed.remove(name);
        return;
      }
    }
  }

  @Override
  public void close() {
    services.values().forEach(ForeignStore::close);
  }
}
