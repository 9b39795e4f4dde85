package turntable.sql.function;

import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** What the parser makes {@code TABLESAMPLE} from. */
public final class Sampling {
  /** Checks a percentage, and gives it as a share. */
  public static final String SHARE = "pg_sample_share";

  private Sampling() {}

  static void register(Registry r) {
    r.nullAware(
        SHARE + "(float8): float8",
        a -> {
          if (a.isNull(0) || !(a.float8(0) >= 0 && a.float8(0) <= 100)) {
            throw new SqlException(
                SqlState.INVALID_TABLESAMPLE_ARGUMENT,
                a.isNull(0)
                    ? "TABLESAMPLE parameter cannot be null"
                    : "sample percentage must be between 0 and 100");
          }
          return a.float8(0) / 100;
        });
  }
}
