package turntable.net;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import turntable.net.Method.Nothing;

/**
 * The versions of a cluster that a build can run in. Two nodes talk if their ranges overlap. The
 * catalog's log says which version is in force, and no node uses anything from a later one.
 */
public record Versions(int oldest, int newest) {
  /** docs/formats/records.md says when to raise each. Builds before version 4 had only one. */
  public static final Versions THIS_BUILD = new Versions(6, 8);

  static final Method<Nothing, Versions> ASK =
      Method.of("net.versions", Nothing.class, Versions.class);

  private static final Duration WAIT = Duration.ofSeconds(5);

  boolean overlaps(Versions other) {
    return oldest <= other.newest && other.oldest <= newest;
  }

  /** Why such a build must stay out of a cluster at this version, if it must. */
  public Optional<String> tooOldFor(int version) {
    return version <= newest
        ? Optional.empty()
        : Optional.of(
            "the cluster is at version "
                + version
                + ", and this build knows versions up to "
                + newest
                + "; use a newer release");
  }

  public void requireKnown(int version) {
    tooOldFor(version)
        .ifPresent(why -> {
          throw new IllegalStateException(why);
        });
  }

  /** Refuses a cluster whose version such a build no longer knows. */
  public void requireReached(long version) {
    if (version < oldest) {
      throw new IllegalStateException(
          "the cluster is at version %d, and this build needs %d; finalize the upgrade to the release before it first"
              .formatted(version, oldest));
    }
  }

  @Override
  public String toString() {
    return oldest == newest ? String.valueOf(newest) : oldest + " to " + newest;
  }

  /** The versions of those nodes that answer. */
  public static Map<Address, Versions> of(Transport transport, List<Address> nodes) {
    Map<Address, Versions> answers = new LinkedHashMap<>();
    ask(transport, nodes)
        .forEach((node, reply) ->
            reply
                .handle((versions, _) -> Optional.ofNullable(versions))
                .join()
                .ifPresent(versions -> answers.put(node, versions)));
    return answers;
  }

  /** Returns at the first answer. */
  public static boolean anyAnswers(Transport transport, List<Address> nodes) {
    CompletableFuture<Boolean> answered = new CompletableFuture<>();
    CompletableFuture<?>[] calls =
        ask(transport, nodes).values().stream()
            .map(reply -> reply.thenRun(() -> answered.complete(true)))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(calls).whenComplete((_, _) -> answered.complete(false));
    return answered.join();
  }

  /** Says which of these nodes shares no version with this one. It otherwise only looks silent. */
  public static Optional<String> conflict(Transport transport, List<Address> nodes) {
    for (var asked : ask(transport, nodes).entrySet()) {
      String why = asked.getValue().handle((_, failure) -> Objects.toString(failure, "")).join();
      int at = why.indexOf(Handshake.OTHER_VERSION);
      if (at >= 0) {
        return Optional.of(asked.getKey() + ": " + why.substring(at));
      }
    }
    return Optional.empty();
  }

  private static Map<Address, CompletableFuture<Versions>> ask(
      Transport transport, List<Address> nodes) {
    Deadline deadline = Deadline.after(WAIT);
    Map<Address, CompletableFuture<Versions>> replies = new LinkedHashMap<>();
    for (Address node : nodes) {
      var _ = replies.put(node, transport.call(node, ASK, Method.NOTHING, deadline));
    }
    return replies;
  }
}
