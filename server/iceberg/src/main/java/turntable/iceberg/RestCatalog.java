package turntable.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.iceberg.Logins.Caller;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.net.http.Exchange;
import turntable.sql.schema.Access.Privilege;

/** The requests of Iceberg's REST protocol that read. A namespace is a schema. */
final class RestCatalog implements Requests.Service {
  /** Clients that are not told would assume a set that includes writes. */
  private static final List<String> ENDPOINTS =
      List.of(
          "GET /v1/{prefix}/namespaces",
          "GET /v1/{prefix}/namespaces/{namespace}",
          "HEAD /v1/{prefix}/namespaces/{namespace}",
          "GET /v1/{prefix}/namespaces/{namespace}/tables",
          "GET /v1/{prefix}/namespaces/{namespace}/tables/{table}",
          "HEAD /v1/{prefix}/namespaces/{namespace}/tables/{table}");

  private static final Pattern PATH =
      Pattern.compile("/v1/namespaces(?:/([^/]+)(/tables(?:/([^/]+))?)?)?");
  private static final String TOKENS = "/v1/oauth/tokens";

  /** Any will do, but a client without one looks it up at AWS. */
  private static final String REGION = "us-east-1";

  /** Each fails only if its table is changed in the moment after its name is looked up. */
  private static final int MAX_ATTEMPTS = 10;

  /** The name that was asked for may have gone to another table. */
  private static final class Redefined extends RuntimeException {
    Redefined() {
      super(null, null, false, false);
    }
  }

  private final ObjectMapper json = new ObjectMapper();
  private final Logins logins;
  private final Publisher publisher;

  RestCatalog(Logins logins, Publisher publisher) {
    this.logins = logins;
    this.publisher = publisher;
  }

  @Override
  public void answer(Exchange exchange) {
    String method = exchange.method();
    String path = exchange.uri().getRawPath();
    if (method.equals("POST") && path.equals(TOKENS)) {
      send(exchange, 200, token(exchange));
      return;
    }
    Caller caller = byHeader(exchange);
    if (!List.of("GET", "HEAD").contains(method)) {
      throw new Refusal(
          Refusal.Kind.FORBIDDEN, "this catalog is read-only; write through the SQL endpoint");
    }
    Object body =
        path.equals("/v1/config")
            ? Map.of("defaults", Map.of(), "overrides", Map.of(), "endpoints", ENDPOINTS)
            : readCurrent(exchange, caller, path);
    send(exchange, method.equals("HEAD") ? 204 : 200, body);
  }

  private Object readCurrent(Exchange exchange, Caller first, String path) {
    Caller caller = first;
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      try {
        return read(exchange, caller, path);
      } catch (Redefined _) {
        caller = logins.again(caller);
      }
    }
    throw new Refusal(Refusal.Kind.UNAVAILABLE, "the table's definition keeps changing; try again");
  }

  private Object read(Exchange exchange, Caller caller, String path) {
    Matcher parts = PATH.matcher(path);
    if (!parts.matches()) {
      throw new Refusal(Refusal.Kind.NOT_FOUND, "this catalog does not serve " + path);
    }
    if (parts.group(1) == null) {
      return Map.of(
          "namespaces",
          namespaces(
              caller,
              form(requireNonNullElse(exchange.uri().getRawQuery(), ""))
                  .getOrDefault("parent", "")));
    }
    if (parts.group(3) != null) {
      String schemaName = schemaName(caller, parts.group(1));
      Item table =
          table(
              caller,
              schemaName,
              segment(parts.group(3), name -> caller.entries().relation(schemaName, name) != null));
      return exchange.method().equals("HEAD") ? Map.of() : load(exchange, caller, table);
    }
    Item schema = schema(caller, schemaName(caller, parts.group(1)));
    List<String> namespace = List.of(schema.name());
    return parts.group(2) == null
        ? Map.of("namespace", namespace, "properties", Map.of())
        : Map.of(
            "identifiers",
            caller
                .entries()
                .relationsFrom(schema.id(), "")
                .filter(
                    table -> table.kind() == Entry.Kind.TABLE && caller.rights().readsAllOf(table))
                .map(table -> Map.of("namespace", namespace, "name", table.name()))
                .toList());
  }

  private static List<List<String>> namespaces(Caller caller, String parent) {
    if (!parent.isEmpty()) {
      schema(caller, parent);
      return List.of();
    }
    return caller
        .entries()
        .ofKind(Entry.Kind.SCHEMA)
        .filter(schema ->
            caller.entries().isHere(schema)
                && isShown(schema)
                && caller.rights().allows(schema, Privilege.USAGE))
        .map(Item::name)
        .sorted()
        .map(List::of)
        .toList();
  }

  /** The others hold system views, or a session's temporary tables. */
  private static boolean isShown(Item schema) {
    return !schema.name().startsWith("pg_")
        && !List.of("information_schema", "turntable").contains(schema.name());
  }

  private static Item schema(Caller caller, String name) {
    Item schema = caller.entries().schema(name);
    if (schema == null || !isShown(schema)) {
      throw new Refusal(Refusal.Kind.NO_NAMESPACE, "schema \"" + name + "\" does not exist");
    }
    caller.rights().require(schema, Privilege.USAGE);
    return schema;
  }

  private static Item table(Caller caller, String schemaName, String name) {
    Item schema = caller.entries().schema(schemaName);
    Item table =
        schema != null && isShown(schema) ? caller.entries().relation(schemaName, name) : null;
    // Also for a missing schema: only after this answer does Iceberg try t.snapshots as a metadata
    // table.
    if (table == null || table.kind() != Entry.Kind.TABLE) {
      throw new Refusal(
          Refusal.Kind.NOT_FOUND, "table \"" + schemaName + "." + name + "\" does not exist");
    }
    caller.requireReader(table);
    return table;
  }

  private Object load(Exchange exchange, Caller caller, Item table) {
    Publisher.Published published =
        publisher.publish(table.id(), caller.position(), () -> requireUnchanged(table, caller));
    Logins.Key key = logins.newKey(caller, published.listing());
    // The address by which the client came is the one that is known to work for it.
    String endpoint =
        (exchange.isSecure() ? "https://" : "http://") + exchange.headers().get("Host");
    return Map.of(
        "metadata-location",
        published.location(),
        "metadata",
        new RawValue(published.json()),
        "config",
        Map.of(
            "s3.endpoint",
            endpoint,
            "s3.path-style-access",
            "true",
            "s3.access-key-id",
            key.id(),
            "s3.secret-access-key",
            key.secret(),
            "s3.region",
            REGION,
            "client.region",
            REGION));
  }

  /** Comparing names would miss one that has gone to another table and come back. */
  private void requireUnchanged(Item table, Caller caller) {
    Entries now = logins.again(caller).entries();
    for (long id : List.of(table.id(), table.parent())) {
      Item item = now.byId(id);
      if (item == null
          || item.entry().definedAt()
              != requireNonNull(caller.entries().byId(id)).entry().definedAt()) {
        throw new Redefined();
      }
    }
  }

  /**
   * OAuth's client credentials, which are a role and its password. A renewal sends them in the
   * header.
   */
  private Object token(Exchange exchange) {
    Map<String, String> form = form(exchange.body());
    String secret = form.get("client_secret");
    String earlier = credential(exchange, "Bearer");
    Logins.Token token =
        secret != null
            ? logins.newToken(logins.byPassword(form.getOrDefault("client_id", ""), secret))
            : earlier != null ? logins.sameToken(earlier) : logins.newToken(byHeader(exchange));
    return Map.of(
        "access_token",
        token.text(),
        "token_type",
        "bearer",
        "expires_in",
        token.secondsLeft(),
        "issued_token_type",
        "urn:ietf:params:oauth:token-type:access_token");
  }

  private static @Nullable String credential(Exchange exchange, String scheme) {
    String[] words = requireNonNullElse(exchange.headers().get("Authorization"), "").split(" ", 2);
    return words.length == 2 && words[0].equalsIgnoreCase(scheme) ? words[1] : null;
  }

  private Caller byHeader(Exchange exchange) {
    String token = credential(exchange, "Bearer");
    if (token != null) {
      return logins.byToken(token);
    }
    String basic = credential(exchange, "Basic");
    if (basic != null) {
      String[] pair =
          decoded(() -> new String(Base64.getDecoder().decode(basic), UTF_8)).split(":", 2);
      return logins.byPassword(pair[0], pair.length == 2 ? pair[1] : "");
    }
    throw new Refusal(Refusal.Kind.NOT_LOGGED_IN, "set the catalog's credential to USER:PASSWORD");
  }

  private static Map<String, String> form(String text) {
    return Arrays.stream(text.split("&", -1))
        .map(pair -> pair.split("=", 2))
        .filter(pair -> pair.length == 2)
        .collect(
            Collectors.toMap(
                pair -> pair[0],
                pair -> decoded(() -> URLDecoder.decode(pair[1], UTF_8)),
                (first, _) -> first));
  }

  private static String schemaName(Caller caller, String raw) {
    return segment(raw, name -> caller.entries().schema(name) != null);
  }

  /** In a path a plus is itself, but Iceberg's Java client up to 1.9 writes a space that way. */
  private static String segment(String raw, Predicate<String> exists) {
    String literal = decoded(() -> URLDecoder.decode(raw.replace("+", "%2B"), UTF_8));
    String spaced = decoded(() -> URLDecoder.decode(raw, UTF_8));
    if (spaced.equals(literal) || !exists.test(spaced)) {
      return literal;
    }
    if (exists.test(literal)) {
      throw new Refusal(
          Refusal.Kind.BAD_REQUEST,
          "\"" + raw + "\" could be either of two names: write a plus as %2B and a space as %20");
    }
    return spaced;
  }

  private static String decoded(Supplier<String> decoder) {
    try {
      return decoder.get();
    } catch (IllegalArgumentException _) {
      throw new Refusal(Refusal.Kind.BAD_REQUEST, "the request is wrongly encoded");
    }
  }

  @Override
  public void refuse(Exchange exchange, Refusal refusal) {
    Refusal.Kind kind = refusal.kind();
    String message = String.valueOf(refusal.getMessage());
    send(
        exchange,
        kind.status,
        exchange.uri().getRawPath().equals(TOKENS) && kind == Refusal.Kind.NOT_LOGGED_IN
            ? Map.of("error", "invalid_client", "error_description", message)
            : Map.of(
                "error", Map.of("message", message, "type", kind.restName, "code", kind.status)));
  }

  private void send(Exchange exchange, int status, Object body) {
    exchange.responseHeaders().set("Cache-Control", "no-store");
    try {
      exchange.send(status, "application/json", json.writeValueAsString(body));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
