package turntable.catalog.protocol;

import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Sighting;
import turntable.net.Method;
import turntable.net.Method.Nothing;
import turntable.net.RpcException;

/** The methods that members and clients serve. */
public final class Protocol {
  /** {@code trusted} is false while the member is suspect, and then its term proves nothing. */
  public record Term(int term, boolean trusted) {}

  public record Testimony(@Nullable Sighting seen) {}

  public static final Method<Request, Reply> ASK =
      Method.of("catalog.ask", Request.class, Reply.class);
  public static final Method<Nothing, Term> TERM =
      Method.of("catalog.term", Nothing.class, Term.class).perLoop();
  public static final Method<Nothing, Standing> STANDING =
      Method.of("catalog.standing", Nothing.class, Standing.class);

  /** Served by every node: the newest commits that it has heard of, if any. */
  public static final Method<Nothing, Testimony> SEEN =
      Method.of("catalog.seen", Nothing.class, Testimony.class);

  /** Served by relays and members. A read point in the reply has been confirmed already. */
  public static final Method<Request, Reply> RELAY =
      Method.of("catalog.relay", Request.class, Reply.class);

  private static final Method<Request, Reply> ASK_PER_LOOP = ASK.perLoop();
  private static final Method<Request, Reply> RELAY_PER_LOOP = RELAY.perLoop();

  /** Whether a relay or member has heard from the leader just now. */
  public static final Method<Nothing, Boolean> REACHES_LEADER =
      Method.of("catalog.reachesLeader", Nothing.class, Boolean.class);

  /** Served by every node in the fleet, so that the leader can tell a dead one from a slow one. */
  public static final Method<Nothing, Nothing> PING =
      Method.of("catalog.ping", Nothing.class, Nothing.class);

  private Protocol() {}

  /**
   * What statements wait for stays on their loop, unless it is commands that must keep an order.
   */
  public static Method<Request, Reply> methodFor(
      Request request, boolean relayed, boolean commandsInOrder) {
    if (request instanceof Request.Heads
        || request instanceof Request.ReadLog
        || (request instanceof Request.Submit && !commandsInOrder)) {
      return relayed ? RELAY_PER_LOOP : ASK_PER_LOOP;
    }
    return relayed ? RELAY : ASK;
  }

  public static int majorityOf(int members) {
    return members / 2 + 1;
  }

  /** Whether a call failed because nothing is listening, as opposed to being slow. */
  public static boolean isGone(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof RpcException rpc
        && (rpc.reason() == RpcException.Reason.NOT_SENT
            || rpc.reason() == RpcException.Reason.DISCONNECTED);
  }
}
