package turntable.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import turntable.catalog.api.Member;
import turntable.catalog.client.Administration;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.NodeDescription;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;

@Command(name = "catalog", description = "Change the catalog's members.")
final class CatalogCommand {
  private static final Duration MAX_WAIT = Duration.ofMinutes(2);
  private static final Duration START_WAIT = Duration.ofSeconds(20);

  @Command(
      name = "create",
      description =
          "Make this machine's catalog members founders of a new, empty cluster. Never run it again for that cluster.")
  int create(@Mixin DirectoryOption where) throws IOException {
    where.directory().foundCatalog(where.directory().description(), where.cluster().nodes());
    System.out.println("This machine's catalog members are ready to start.");
    return 0;
  }

  @Command(
      name = "add",
      description =
          "Make a running catalog node, already in cluster.json and with an empty directory, a member.")
  int add(@Parameters(paramLabel = "NAME") String name, @Mixin DirectoryOption where)
      throws IOException {
    Address member = addressOf(name, where.directory().description());
    return administer(
        where,
        name + " is a member of the catalog.",
        catalog -> {
          // A node that is starting listens before it answers.
          Deadline started = Deadline.after(START_WAIT);
          while (!Transport.await(catalog.answers(member, started)) && !started.passed()) {
            LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
          }
          return catalog.addMember(member, Deadline.after(MAX_WAIT));
        });
  }

  @Command(
      name = "remove",
      description = "Take a member out of the catalog. Then delete it from cluster.json.")
  int remove(@Parameters(paramLabel = "NAME") String name, @Mixin DirectoryOption where)
      throws IOException {
    Address member = addressOf(name, where.directory().description());
    return administer(
        where,
        name + " is no longer a member of the catalog.",
        catalog -> catalog.removeMember(member, Deadline.after(MAX_WAIT)));
  }

  @Command(
      name = "recover",
      description =
          "Go on from the newest log among the members that are up. Commits that only the absent members, or lost disks, held are gone for good, even if they were acknowledged.")
  int recover(
      @Parameters(paramLabel = "ABSENT", arity = "0..*") @Nullable List<String> absent,
      @Option(
              names = "--accept-loss",
              required = true,
              description = "Say that such commits may be lost.")
          boolean accepted,
      @Mixin DirectoryOption where)
      throws IOException {
    if (!accepted) {
      throw new IllegalArgumentException("recovery needs --accept-loss");
    }
    ClusterDescription description = where.directory().description();
    List<String> running = where.cluster().listening(role -> role != Member.Role.CATALOG);
    if (!running.isEmpty()) {
      throw new IllegalStateException(
          "stop these nodes first, because what they have cached may be among the commits that are lost: "
              + String.join(", ", running));
    }
    List<Address> members =
        absent == null
            ? List.of()
            : absent.stream().map(name -> addressOf(name, description)).toList();
    return administer(
        where,
        "The catalog has recovered. Start the other nodes.",
        catalog -> catalog.recoverWithout(members, Deadline.after(MAX_WAIT)));
  }

  private static Address addressOf(String name, ClusterDescription description) {
    NodeDescription node = description.node(name);
    if (node.memberRole() != Member.Role.CATALOG) {
      throw new IllegalArgumentException(name + " is not a catalog node");
    }
    return node.address();
  }

  private static int administer(
      DirectoryOption where,
      String done,
      Function<Administration, CompletableFuture<Method.Nothing>> action)
      throws IOException {
    where
        .cluster()
        .withCatalog((_, catalog) -> Transport.await(action.apply(catalog.administration())));
    System.out.println(done);
    return 0;
  }
}
