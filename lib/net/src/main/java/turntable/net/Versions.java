package turntable.net;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import turntable.net.Method.Nothing;

/** Finds nodes of another release, which otherwise only look silent. */
public final class Versions {
  /** No node serves it. The handshake comes first, and is all that matters. */
  private static final Method<Nothing, Nothing> PROBE =
      Method.of("net.probe", Nothing.class, Nothing.class);

  private static final Duration WAIT = Duration.ofSeconds(1);

  private Versions() {}

  /** Says which of these nodes speaks another protocol, if any that answers does. */
  public static Optional<String> conflict(Transport transport, List<Address> nodes) {
    Deadline deadline = Deadline.after(WAIT);
    return nodes.stream()
        .map(node ->
            transport
                .call(node, PROBE, Method.NOTHING, deadline)
                .handle((_, failure) -> {
                  String why = Objects.toString(failure, "");
                  int at = why.indexOf(Handshake.OTHER_VERSION);
                  return at < 0 ? "" : node + ": " + why.substring(at);
                }))
        .toList()
        .stream()
        .map(Transport::await)
        .filter(conflict -> !conflict.isEmpty())
        .findFirst();
  }
}
