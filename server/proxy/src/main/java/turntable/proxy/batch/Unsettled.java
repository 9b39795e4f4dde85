package turntable.proxy.batch;

import java.util.function.Function;
import turntable.sql.SqlException;

/** A write or a commit that has left, and that only its session's thread can see to its end. */
interface Unsettled {
  /**
   * May wait. It answers the client, or else undoes all effect and leaves the request to be run
   * from its start.
   *
   * @param reason why it has left its batch
   * @param explain gives the error that tells the truth about a failure
   */
  void settle(Miss reason, Function<Throwable, SqlException> explain);
}
