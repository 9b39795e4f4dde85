package turntable.control.subscription;

import java.sql.SQLException;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.controlapi.Subscription;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.sql.SqlState;

/** A standby finishes the commands that it began, even once the first controller is back. */
public record OtherControllers(Transport transport, Catalog catalog, Member self) {
  /** One that does not answer counts as frozen, so its sessions may be ended. */
  void requireNoCommand(Subscription subscription) throws SQLException {
    Deadline end = Deadline.after(TimeLimits.LONGEST_SILENCE);
    var answers =
        catalog.fleet().withRole(Member.Role.CONTROLLER).stream()
            .filter(other -> !other.address().equals(self.address()))
            .map(
                other -> transport.call(other.address(), Subscription.BUSY, subscription.id(), end))
            .toList();
    if (answers.stream().anyMatch(busy -> busy.exceptionally(_ -> false).join())) {
      throw Sql.refusal(
          SqlState.OBJECT_IN_USE, "another controller's command is using the subscription");
    }
  }
}
