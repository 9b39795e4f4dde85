package turntable.adoption;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SessionCatalog.SessionContext;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTCatalogProperties;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.apache.iceberg.rest.auth.OAuth2Properties;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import turntable.controlapi.Lakes;
import turntable.parquet.Host;

/** An Iceberg REST catalog, through Iceberg's own client. It gives only metadata, and no keys. */
final class RestCatalog implements AutoCloseable {
  private static final Map<String, String> CLIENT =
      Map.of(
          "rest.client.connection-timeout-ms",
          "5000",
          "rest.client.socket-timeout-ms",
          "30000",
          "rest.client.max-retries",
          "2");

  private static final int LISTINGS_AT_ONCE = 8;

  private final SessionContext session = SessionContext.createEmpty();
  private final RESTSessionCatalog client;

  RestCatalog(Lakes.Lake lake, LakeKeys keys) {
    String url = requireNonNull(lake.catalog());
    Map<String, String> settings = new HashMap<>();
    settings.put(CatalogProperties.URI, url);
    settings.put(RESTCatalogProperties.METRICS_REPORTING_ENABLED, "false");
    settings.put(OAuth2Properties.OAUTH2_SERVER_URI, url + "/v1/oauth/tokens");
    settings.compute(CatalogProperties.WAREHOUSE_LOCATION, (_, _) -> lake.warehouse());
    settings.compute(OAuth2Properties.TOKEN, (_, _) -> keys.token());
    settings.compute(OAuth2Properties.CREDENTIAL, (_, _) -> keys.credential());
    // The server may override any setting, but chooses neither the address nor how files are read.
    client =
        new RESTSessionCatalog(
            _ ->
                HTTPClient.builder(CLIENT)
                    .uri(url)
                    .withObjectMapper(ChargedAnswers.mapper())
                    .build(),
            (_, _) -> new InMemoryFileIO());
    try {
      client.initialize("lake", settings);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Never the failure's own words, in which a server may quote the token that it refuses. */
  static String reasonFor(RuntimeException failure) {
    return switch (failure) {
      case NotAuthorizedException _, ForbiddenException _ -> "it refused the keys";
      case NoSuchTableException _ -> "the table does not exist there";
      case NoSuchNamespaceException _ -> "the namespace does not exist there";
      case CommitFailedException _ -> "the table changed meanwhile";
      default ->
          Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
              .map(each -> each.getClass().getSimpleName())
              .collect(Collectors.joining(", caused by "));
    };
  }

  /** Each table's namespace, and then its name. */
  List<List<String>> tables() {
    Set<Namespace> all = new LinkedHashSet<>();
    for (List<Namespace> level = List.of(Namespace.empty()); !level.isEmpty(); ) {
      // Some servers ignore the parent, and list everything each time.
      level =
          each(level, parent -> client.listNamespaces(session, parent)).filter(all::add).toList();
    }
    return each(all, namespace -> client.listTables(session, namespace))
        .map(table ->
            Stream.concat(Stream.of(table.namespace().levels()), Stream.of(table.name())).toList())
        .distinct()
        .toList();
  }

  private static <T> Stream<T> each(
      Collection<Namespace> namespaces, Function<Namespace, List<T>> list) {
    return namespaces.stream()
        .gather(Gatherers.mapConcurrent(LISTINGS_AT_ONCE, list))
        .flatMap(List::stream);
  }

  TableMetadata load(List<String> path, Host host) {
    return ChargedAnswers.to(host, () -> operations(path).current());
  }

  /**
   * Keeps a snapshot and its files from expiring, whatever the table's own settings say.
   *
   * @param lastCheck runs as shortly before the commit as can be, and stops it by failing
   */
  void tag(List<String> path, long snapshotId, String name, Runnable lastCheck) {
    TableOperations table = operations(path);
    TableMetadata base = table.current();
    SnapshotRef tag = SnapshotRef.tagBuilder(snapshotId).maxRefAgeMs(Long.MAX_VALUE).build();
    if (!tag.equals(base.ref(name))) {
      TableMetadata next = TableMetadata.buildFrom(base).setRef(name, tag).build();
      // A new process takes longer to load the code that makes a request than a writer to commit.
      UpdateTableRequestParser.toJson(
          new UpdateTableRequest(
              UpdateRequirements.forUpdateTable(base, next.changes()), next.changes()));
      lastCheck.run();
      table.commit(base, next);
    }
  }

  private TableOperations operations(List<String> path) {
    TableIdentifier name = TableIdentifier.of(path.toArray(String[]::new));
    return ((BaseTable) client.loadTable(session, name)).operations();
  }

  @Override
  public void close() {
    try {
      client.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
