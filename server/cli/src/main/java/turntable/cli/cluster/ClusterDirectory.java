package turntable.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import turntable.adoption.LakeAccess;
import turntable.blob.BlobStore;
import turntable.blob.ReplicatedStore;
import turntable.catalog.CatalogNode;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.catalog.api.Origin;
import turntable.net.Credentials;
import turntable.net.Transport;
import turntable.s3.Bucket;

/** The files of one cluster on one machine. Only the directory's owner can read any of them. */
public record ClusterDirectory(Path root) {
  public static final ObjectMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(
                  JsonInclude.Include.NON_NULL, JsonInclude.Include.NON_NULL))
          .build();

  static final String DESCRIPTION = "cluster.json";
  static final String SECRET = "secret";
  static final String PASSWORD = "password";
  static final String MACHINE = "machine";
  static final String AUTHORITY = "ca.crt";
  static final String CERTIFICATE = "machine.crt";
  static final String PRIVATE_KEY = "machine.key";
  private static final String BORROWED_TLS = "borrowed-tls";

  public ClusterDirectory {
    root = root.toAbsolutePath().normalize();
  }

  public boolean exists() {
    return has(DESCRIPTION);
  }

  public ClusterDescription description() throws IOException {
    if (!exists()) {
      throw new IllegalArgumentException(
          "there is no cluster in " + root + "; make one with: turntable up --dir " + root);
    }
    return readDescription(root.resolve(DESCRIPTION));
  }

  public static ClusterDescription readDescription(Path file) throws IOException {
    try {
      return JSON.readValue(file.toFile(), ClusterDescription.class);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          file
              + ": "
              + (e.getCause() instanceof IllegalArgumentException wrong
                  ? wrong.getMessage()
                  : e.getOriginalMessage()),
          e);
    }
  }

  /**
   * Makes a whole new cluster here. The description is written last, so that a directory with one
   * is complete.
   */
  public void create(ClusterDescription description) throws IOException {
    create(description, randomText(), () -> foundCatalog(description, description.nodes()));
  }

  /** Fills the nodes' data directories. */
  public interface Founding {
    void run() throws IOException;
  }

  public void create(ClusterDescription description, String firstPassword, Founding founding)
      throws IOException {
    if (Stream.of("data", "env", SECRET).anyMatch(this::has)) {
      throw new IllegalArgumentException(
          root
              + " has a cluster's files but no cluster.json; restore that file, or choose another directory");
    }
    write(PASSWORD, firstPassword);
    makeSecrets(description);
    founding.run();
    describe(description);
  }

  /** Keeps the secrets that are already there. */
  void makeSecrets(ClusterDescription description) throws IOException {
    if (description.s3() != null) {
      new S3Access(this, description.s3()).establish(System.getenv());
    }
    for (String name : List.of(SECRET, PASSWORD)) {
      if (!has(name)) {
        write(name, randomText());
      }
    }
    write(
        "env",
        environment(description, description.administrator(), firstPassword()).entrySet().stream()
            .map(variable ->
                "export "
                    + variable.getKey()
                    + "='"
                    + variable.getValue().replace("'", "'\\''")
                    + "'\n")
            .collect(Collectors.joining()));
  }

  /** Gives the catalog members among {@code nodes} the disks of a new, empty cluster. */
  public void foundCatalog(ClusterDescription description, List<NodeDescription> nodes)
      throws IOException {
    Origins origins = new Origins(this);
    Origin origin = origins.choose(description, nodes, "empty");
    for (NodeDescription member : description.withRole(Member.Role.CATALOG)) {
      if (nodes.contains(member)) {
        CatalogNode.create(dataDirectory(member), description.catalogAddresses(), origin);
      }
    }
    origins.note(origin);
  }

  public void describe(ClusterDescription description) throws IOException {
    write(DESCRIPTION, JSON.writeValueAsString(description) + "\n");
  }

  /** Where the cluster's files are. */
  public BlobStore openStore(Transport transport, Catalog catalog) {
    return openStore(transport, catalog, null);
  }

  /** For a reader in this zone. */
  BlobStore openStore(Transport transport, Catalog catalog, @Nullable String zone) {
    try {
      Bucket s3 = description().s3();
      return s3 == null
          ? new ReplicatedStore(transport, catalog, zone)
          : new S3Access(this, s3).open();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Which of the cluster's machines this is. Empty if all nodes run here. */
  public Optional<String> machine() throws IOException {
    return has(MACHINE) ? Optional.of(read(MACHINE)) : Optional.empty();
  }

  public LakeAccess openLakes(Catalog catalog) {
    try {
      return new LakeAccess(catalog, read(SECRET));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Credentials credentials() throws IOException {
    return new Credentials(read(SECRET).getBytes(UTF_8), usesTls() ? tls() : null);
  }

  boolean usesTls() throws IOException {
    return description().needsTls() || has(BORROWED_TLS);
  }

  /** Makes a cluster on loopback encrypt its traffic if the other does, with the same keys. */
  public void borrowTls(ClusterDirectory other) throws IOException {
    if (other.usesTls()) {
      write(BORROWED_TLS, "");
      for (String name : List.of(AUTHORITY, CERTIFICATE, PRIVATE_KEY)) {
        Files.createSymbolicLink(root.resolve(name), other.root.resolve(name));
      }
    }
  }

  /**
   * Any certificate from the cluster's own authority marks a member, so host names are not
   * compared.
   */
  private Credentials.Tls tls() throws IOException {
    if (!Stream.of(AUTHORITY, CERTIFICATE, PRIVATE_KEY).allMatch(this::has)) {
      throw new IllegalArgumentException(
          "nodes listen beyond loopback, so "
              + root
              + " needs certificates; make it with: turntable deploy");
    }
    File authority = root.resolve(AUTHORITY).toFile();
    return new Credentials.Tls(
        SslContextBuilder.forServer(certificate().toFile(), privateKey().toFile())
            .trustManager(authority)
            .clientAuth(ClientAuth.REQUIRE)
            .build(),
        SslContextBuilder.forClient()
            .keyManager(certificate().toFile(), privateKey().toFile())
            .trustManager(authority)
            .endpointIdentificationAlgorithm(null)
            .build());
  }

  /** This machine's certificate, for a server of the JDK's. */
  SSLContext serverContext() throws IOException {
    return ((JdkSslContext)
            SslContextBuilder.forServer(certificate().toFile(), privateKey().toFile())
                .sslProvider(SslProvider.JDK)
                .build())
        .context();
  }

  Path certificate() {
    return root.resolve(CERTIFICATE);
  }

  Path privateKey() {
    return root.resolve(PRIVATE_KEY);
  }

  /** The password that the first administrator was made with. */
  public String firstPassword() throws IOException {
    return read(PASSWORD);
  }

  /** The PG* and PyIceberg variables that reach the cluster as the first administrator. */
  public Map<String, String> environment() throws IOException {
    ClusterDescription description = description();
    return environment(description, description.administrator(), firstPassword());
  }

  Map<String, String> environment(ClusterDescription description, String user, String password) {
    Map<String, String> variables =
        new TreeMap<>(
            Map.of(
                "PGHOST",
                description.clientHost(),
                "PGPORT",
                String.valueOf(description.endpointPort()),
                "PGUSER",
                user,
                "PGPASSWORD",
                password,
                "PGDATABASE",
                description.database()));
    if (description.needsTls()) {
      variables.putAll(
          Map.of("PGSSLMODE", "verify-full", "PGSSLROOTCERT", root.resolve(AUTHORITY).toString()));
    }
    description
        .icebergUri()
        .ifPresent(uri ->
            variables.putAll(
                Map.of(
                    "PYICEBERG_CATALOG__TURNTABLE__URI",
                    uri,
                    "PYICEBERG_CATALOG__TURNTABLE__OAUTH2_SERVER_URI",
                    uri + "/v1/oauth/tokens",
                    "PYICEBERG_CATALOG__TURNTABLE__CREDENTIAL",
                    user + ":" + password)));
    return variables;
  }

  public Path dataRoot() throws IOException {
    return privateDirectory(root.resolve("data"));
  }

  public Path dataDirectory(NodeDescription node) throws IOException {
    return dataRoot().resolve(node.name());
  }

  public Path logFile(NodeDescription node) throws IOException {
    return privateDirectory(root.resolve("logs")).resolve(node.name() + ".log");
  }

  /** A running node holds a lock on this file, which has its process id. */
  Path lockFile(NodeDescription node) throws IOException {
    return runDirectory().resolve(node.name() + ".pid");
  }

  /** Nothing in it outlives the nodes. */
  public Path runDirectory() throws IOException {
    return privateDirectory(root.resolve("run"));
  }

  /** Has a {@link ProcessNote} for each of the node's processes. */
  Path processNotes(NodeDescription node) throws IOException {
    return privateDirectory(root.resolve("run").resolve(node.name() + ".processes"));
  }

  /** A running restart holds a lock on this file. */
  public Path restartLock() throws IOException {
    return privateDirectory(root.resolve("run")).resolve("restart.lock");
  }

  private static Path privateDirectory(Path path) throws IOException {
    return Files.createDirectories(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  private static String randomText() {
    byte[] bytes = new byte[24];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  boolean has(String name) {
    return Files.exists(root.resolve(name));
  }

  String read(String name) throws IOException {
    return Files.readString(root.resolve(name));
  }

  void write(String name, String text) throws IOException {
    Path draft = Files.createTempFile(privateDirectory(root), ".draft", null);
    Files.writeString(draft, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(draft, root.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel directory = FileChannel.open(root)) {
      directory.force(true);
    }
  }
}
