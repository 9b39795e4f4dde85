package turntable.proxy.admin;

import java.time.Duration;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.controlapi.ControlProtocol;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.proxy.dispatch.fleet.Errand;

/** Puts questions to the controller. */
public record ControllerClient(Transport transport, Catalog catalog) {
  /** It may have to check every table first. Only its progress keeps a statement waiting. */
  private static final Duration LONGEST_WORK = Duration.ofHours(1);

  <Q, R> R ask(Method<Q, R> method, Q request) {
    Member controller =
        Errand.awaitNode(
            () -> catalog.fleet().withRole(Member.Role.CONTROLLER).stream().findFirst(),
            "no controller is running");
    return new Errand(
            // The request may have reached a restarted controller before its news reached us.
            () ->
                catalog.fleet().members().stream()
                    .anyMatch(node -> node.address().equals(controller.address())),
            () ->
                transport.call(
                    controller.address(),
                    ControlProtocol.CHECKING,
                    Method.NOTHING,
                    Deadline.after(TimeLimits.SILENCE)))
        .await(transport.call(controller.address(), method, request, Deadline.after(LONGEST_WORK)));
  }
}
