package turntable.engineapi;

import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;

/**
 * The values at fault, which an engine adds to a violation in a partitioned table so that the proxy
 * can tell the partition. They are a duplicate's key, or else the whole row.
 */
public final class Offender {
  /** The protocol has no such field. */
  private static final char FIELD = 'Y';

  private Offender() {}

  public static SqlException add(SqlException violation, List<@Nullable Object> values) {
    return violation.with(FIELD, Base64.getEncoder().encodeToString(Values.encode(values)));
  }

  public static @Nullable List<@Nullable Object> of(SqlException violation) {
    String text = violation.fields().get(FIELD);
    return text == null ? null : Values.decode(Base64.getDecoder().decode(text));
  }

  /** No client may see them, as its role may not read them. */
  public static SqlException remove(SqlException violation) {
    return violation.without(FIELD);
  }
}
