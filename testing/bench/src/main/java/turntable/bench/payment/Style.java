package turntable.bench.payment;

/** How an application sends a payment. */
public enum Style {
  /** As one string or one pipeline. */
  PIECE,
  /** The same, under SERIALIZABLE. */
  SERIALIZABLE,
  /** As one call of a stored function. */
  FUNCTION,
  /** Statement by statement: each account is locked, read and then given its new balance. */
  ORM
}
