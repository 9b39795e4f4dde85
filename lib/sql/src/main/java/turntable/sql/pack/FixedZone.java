package turntable.sql.pack;

import java.time.ZoneId;
import java.time.ZoneOffset;
import turntable.sql.SqlException;
import turntable.sql.memory.Effort;
import turntable.sql.type.Environment;

/** An environment whose time zone is replaced. */
public record FixedZone(Environment base, ZoneId timeZone) implements Environment.Forwarding {
  /** For the text of constants, which depends on no session and no clock. */
  public static final Environment UTC =
      new Environment() {
        @Override
        public ZoneId timeZone() {
          return ZoneOffset.UTC;
        }

        @Override
        public void checkCancelled() {
          Effort.pause();
        }

        @Override
        public long transactionTime() {
          throw SqlException.unsupported("the current time in a constant");
        }

        @Override
        public long statementTime() {
          return transactionTime();
        }
      };
}
