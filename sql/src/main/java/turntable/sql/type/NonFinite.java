package turntable.sql.type;

/** The numeric values that a BigDecimal cannot hold, in sort order. */
public enum NonFinite {
  NEGATIVE_INFINITY,
  POSITIVE_INFINITY,
  NAN
}
