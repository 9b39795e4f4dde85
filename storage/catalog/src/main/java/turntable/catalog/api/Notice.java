package turntable.catalog.api;

import turntable.net.Address;
import turntable.net.Method;

/**
 * A note that the leader sends to a third node as soon as a commit has applied, which spares the
 * news a detour through the committer. It may be lost, or come twice.
 */
public record Notice(Address to, byte[] note) {
  public record Sent(byte[] note, Outcome.Committed outcome) {}

  public static final Method<Sent, Method.Nothing> COMMITTED =
      Method.of("catalog.committed", Sent.class, Method.Nothing.class).perLoop();
}
