package turntable.proxy.admin;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.controlapi.ControlProtocol;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.proxy.dispatch.fleet.Errand;
import turntable.proxy.dispatch.retry.RetryBudget;

/** Puts questions to the controller, or to its deputy while none runs. */
public record ControllerClient(Transport transport, Catalog catalog) {
  /** It may have to check every table first. Only its progress keeps a statement waiting. */
  private static final Duration LONGEST_WORK = Duration.ofHours(1);

  /** Further attempts that fail soon only repeat the same first steps, which is no progress. */
  private static final int BELIEVED_ATTEMPTS = 2;

  /** Every question can be asked twice, so one that meets a restart goes to the next controller. */
  <Q, R> R ask(Method<Q, R> method, Q request) {
    return ask(() -> find(ControlProtocol::adviserIn), method, request);
  }

  /** For work that no deputy does. */
  Address findAnswering() {
    Supplier<Address> controller = () -> find(ControlProtocol::controllerIn);
    // A frozen controller stays in this proxy's fleet for a moment, and would leave the work in
    // doubt.
    ask(controller, ControlProtocol.CHECKING, Method.NOTHING);
    return controller.get();
  }

  private <Q, R> R ask(Supplier<Address> whom, Method<Q, R> method, Q request) {
    try (RetryBudget budget = RetryBudget.resume()) {
      for (int failures = 0; ; ) {
        Deadline lasting = Deadline.after(TimeLimits.STATEMENT);
        try {
          return askOnce(whom.get(), method, request, failures < BELIEVED_ATTEMPTS);
        } catch (RpcException failure) {
          failures = lasting.passed() ? 0 : failures + 1;
          budget.backOff("no controller is running, or it cannot answer: " + failure.getMessage());
        }
      }
    }
  }

  private <Q, R> R askOnce(Address controller, Method<Q, R> method, Q request, boolean believed) {
    return await(
        controller,
        transport.call(controller, method, request, Deadline.after(LONGEST_WORK)),
        checked -> believed ? checked : 0L);
  }

  private Address find(Function<Catalog, Optional<Member>> choice) {
    return Errand.awaitNode(() -> choice.apply(catalog), "no controller is running").address();
  }

  /** Waits as long as {@code progress} makes a new number of each of the controller's reports. */
  <R> R await(Address controller, CompletableFuture<R> answer, UnaryOperator<Long> progress) {
    return new Errand(
            // The request may have reached a restarted controller before its news reached us.
            () ->
                catalog.fleet().members().stream()
                    .anyMatch(node -> node.address().equals(controller)),
            () ->
                transport
                    .call(
                        controller,
                        ControlProtocol.CHECKING,
                        Method.NOTHING,
                        Deadline.after(TimeLimits.SILENCE))
                    .thenApply(progress))
        .await(answer);
  }
}
