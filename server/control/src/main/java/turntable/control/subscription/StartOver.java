package turntable.control.subscription;

import java.sql.SQLException;
import turntable.sql.SqlState;

/** Nothing has failed, but the stream must be read again from the stored position. */
final class StartOver extends SQLException {
  StartOver(String why) {
    super(why, SqlState.SERIALIZATION_FAILURE.code());
  }
}
