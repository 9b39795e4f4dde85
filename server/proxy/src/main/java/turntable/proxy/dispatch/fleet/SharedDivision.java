package turntable.proxy.dispatch.fleet;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.engineapi.EngineProtocol;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.sql.bind.Division;

/** Finds the newest {@link Division} that every node of engine A knows. */
public final class SharedDivision {
  private record Survey(long fleetVersion, Map<Member, CompletableFuture<Division>> answers) {}

  private final Transport transport;
  private final Supplier<Fleet> fleet;
  private volatile Survey survey = new Survey(-1, Map.of());

  public SharedDivision(Transport transport, Supplier<Fleet> fleet) {
    this.transport = transport;
    this.fleet = fleet;
  }

  /** A silent node is left out, and asked again when the fleet changes. */
  public Division get() {
    Fleet now = fleet.get();
    Survey known = survey;
    if (known.fleetVersion() != now.version()) {
      Map<Member, CompletableFuture<Division>> answers = new LinkedHashMap<>();
      for (Member node : now.withRole(Member.Role.ENGINE_A)) {
        CompletableFuture<Division> earlier = known.answers().get(node);
        answers.put(
            node, earlier == null || earlier.isCompletedExceptionally() ? ask(node) : earlier);
      }
      survey = known = new Survey(now.version(), answers);
    }
    return known.answers().values().stream()
        .map(answer -> answer.exceptionally(_ -> Division.SECOND).join())
        .min(Comparator.naturalOrder())
        .orElse(Division.SECOND);
  }

  /** After a probe has got through, a request that is not taken is one that the node lacks. */
  private CompletableFuture<Division> ask(Member node) {
    Deadline deadline = Deadline.after(TimeLimits.SILENCE);
    return transport
        .call(node.address(), EngineProtocol.PROBE, new EngineProtocol.Probe(0, 0, false), deadline)
        .thenCompose(_ ->
            transport
                .call(node.address(), EngineProtocol.DIVISION, Method.NOTHING, deadline)
                .exceptionallyCompose(failure ->
                    failure instanceof RpcException call
                            && call.reason() == RpcException.Reason.NOT_SENT
                        ? CompletableFuture.completedFuture(Division.FIRST)
                        : CompletableFuture.failedFuture(failure)));
  }
}
