package turntable.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.CatalogNode;
import turntable.catalog.api.Member;
import turntable.catalog.api.Origin;
import turntable.catalog.api.Sighting;
import turntable.catalog.protocol.Protocol;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;

/** Gives a cluster its origin, and checks a catalog member's disk against it. */
public record Origins(ClusterDirectory directory) {
  private static final Logger LOG = LoggerFactory.getLogger(Origins.class);
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);

  /** It is outside the data, so it also tells when no member has the right disk. */
  private static final String FILE = "origin.json";

  /**
   * For the founders among {@code nodes}. Those on other machines learn the draw from the first.
   *
   * @param state names what the cluster starts from, alike on every machine
   */
  public Origin choose(ClusterDescription cluster, List<NodeDescription> nodes, String state)
      throws IOException {
    boolean draws = nodes.contains(cluster.withRole(Member.Role.CATALOG).getFirst());
    return new Origin(source(state), draws ? new SecureRandom().nextLong(1, Long.MAX_VALUE) : 0);
  }

  /**
   * Once the founders' disks are made. One of several machines may miss a later restore, so it
   * keeps no note.
   */
  public void note(Origin origin) throws IOException {
    if (directory.machine().isEmpty()) {
      directory.write(FILE, ClusterDirectory.JSON.writeValueAsString(origin));
    }
  }

  /** Whether such a release made the cluster, or still leads its catalog. */
  boolean isOfEarlierRelease(@Nullable Sighting seen) throws IOException {
    return seen == null || !seen.origin().contradicts(unnamed());
  }

  private Origin unnamed() throws IOException {
    return new Origin(source("earlier release"), 0);
  }

  void check(Path data, Transport transport) throws IOException {
    Origin unnamed = unnamed();
    Origin found = CatalogNode.originOf(data, unnamed);
    if (found.equals(unnamed) && hasLeaderWithDraw(transport)) {
      LOG.warn(
          "an earlier release wrote {}, which may be any cluster's; its files are set aside, and the catalog is copied from the other members",
          data);
      CatalogNode.setAside(data);
      return;
    }
    if (directory.has(FILE)
        && found.contradicts(ClusterDirectory.JSON.readValue(directory.read(FILE), Origin.class))) {
      throw new IllegalStateException(
          "%s is from another cluster than %s names, or from before a restore; put the right disk back, or move this one aside and start the member empty"
              .formatted(data, directory.root().resolve(FILE)));
    }
  }

  private boolean hasLeaderWithDraw(Transport transport) throws IOException {
    Deadline deadline = Deadline.after(MAX_WAIT);
    List<CompletableFuture<Boolean>> answers =
        directory.description().catalogAddresses().stream()
            .map(member ->
                transport
                    .call(member, Protocol.STANDING, Method.NOTHING, deadline)
                    .thenApply(
                        each -> each.leads() && each.origin() != null && each.origin().draw() != 0)
                    .exceptionally(_ -> false))
            .toList();
    return answers.stream().anyMatch(CompletableFuture::join);
  }

  private long source(String state) throws IOException {
    String text = "origin " + state + " " + directory.read(ClusterDirectory.SECRET);
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getLeastSignificantBits();
  }
}
