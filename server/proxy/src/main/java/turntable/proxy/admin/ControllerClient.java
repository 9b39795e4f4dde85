package turntable.proxy.admin;

import java.time.Duration;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Puts questions to the controller. */
public record ControllerClient(Transport transport, Catalog catalog) {
  /** It may have to check every table first. */
  private static final Duration WAIT = Duration.ofMinutes(5);

  <Q, R> R ask(Method<Q, R> method, Q request) {
    Member controller =
        catalog.fleet().withRole(Member.Role.CONTROLLER).stream()
            .findFirst()
            .orElseThrow(
                () -> new SqlException(SqlState.SERIALIZATION_FAILURE, "no controller is running"));
    return Transport.await(
        transport.call(controller.address(), method, request, Deadline.after(WAIT)));
  }
}
