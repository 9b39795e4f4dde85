package turntable.cli.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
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
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import turntable.catalog.CatalogNode;
import turntable.catalog.api.Member;
import turntable.net.Credentials;

/** The files of one cluster. Only the directory's owner can read any of them. */
public record ClusterDirectory(Path root) {
  public static final ObjectMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(
                  JsonInclude.Include.NON_NULL, JsonInclude.Include.NON_NULL))
          .build();

  public ClusterDirectory {
    root = root.toAbsolutePath().normalize();
  }

  public boolean exists() {
    return Files.exists(descriptionFile());
  }

  private Path descriptionFile() {
    return root.resolve("cluster.json");
  }

  public ClusterDescription description() throws IOException {
    if (!exists()) {
      throw new IllegalArgumentException(
          "there is no cluster in " + root + "; make one with: turntable up --dir " + root);
    }
    try {
      return JSON.readValue(descriptionFile().toFile(), ClusterDescription.class);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          descriptionFile()
              + ": "
              + (e.getCause() instanceof IllegalArgumentException wrong
                  ? wrong.getMessage()
                  : e.getOriginalMessage()),
          e);
    }
  }

  /**
   * Makes the secrets and the catalog's first disks. It writes the description last, so that a
   * directory with one is complete.
   */
  public void create(ClusterDescription description) throws IOException {
    Files.createDirectories(root);
    try (Stream<Path> present = Files.list(root)) {
      if (present.anyMatch(
          file -> List.of("data", "env", "secret").contains(file.getFileName().toString()))) {
        throw new IllegalArgumentException(
            root
                + " has a cluster's files but no cluster.json; restore that file, or choose another directory");
      }
    }
    String password = randomText();
    writePrivate(root.resolve("secret"), randomText());
    writePrivate(root.resolve("password"), password);
    writePrivate(
        root.resolve("env"),
        environment(description, password).entrySet().stream()
            .map(variable ->
                "export "
                    + variable.getKey()
                    + "='"
                    + variable.getValue().replace("'", "'\\''")
                    + "'\n")
            .collect(Collectors.joining()));
    for (NodeDescription member : description.withRole(Member.Role.CATALOG)) {
      CatalogNode.create(dataDirectory(member), description.catalogAddresses());
    }
    describe(description);
  }

  public void describe(ClusterDescription description) throws IOException {
    writePrivate(descriptionFile(), JSON.writeValueAsString(description) + "\n");
  }

  public Credentials credentials() throws IOException {
    return new Credentials(Files.readAllBytes(root.resolve("secret")), null);
  }

  /** The password that the first administrator was made with. */
  public String firstPassword() throws IOException {
    return Files.readString(root.resolve("password"));
  }

  /** The PG* variables that reach the endpoint as the first administrator. */
  public Map<String, String> environment() throws IOException {
    return environment(description(), firstPassword());
  }

  private static Map<String, String> environment(ClusterDescription description, String password) {
    return new TreeMap<>(
        Map.of(
            "PGHOST",
            description.withRole(Member.Role.PROXY).getFirst().address().host(),
            "PGPORT",
            String.valueOf(description.endpointPort()),
            "PGUSER",
            description.administrator(),
            "PGPASSWORD",
            password,
            "PGDATABASE",
            description.database()));
  }

  public Path dataDirectory(NodeDescription node) throws IOException {
    return privateDirectory("data").resolve(node.name());
  }

  public Path logFile(NodeDescription node) throws IOException {
    return privateDirectory("logs").resolve(node.name() + ".log");
  }

  /** A running node holds a lock on this file, which has its process id. */
  Path lockFile(NodeDescription node) throws IOException {
    return privateDirectory("run").resolve(node.name() + ".pid");
  }

  private Path privateDirectory(String name) throws IOException {
    return Files.createDirectories(
        root.resolve(name),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  private static String randomText() {
    byte[] bytes = new byte[24];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private void writePrivate(Path file, String text) throws IOException {
    Path draft = Files.createTempFile(root, ".draft", null);
    Files.writeString(draft, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel directory = FileChannel.open(root)) {
      directory.force(true);
    }
  }
}
