package turntable.sql.bind;

/**
 * The rules by which a statement is cut into {@link Pieces}. A proxy and engine A must use the
 * same, also while two releases run together.
 */
public enum Division {
  /** Those of release fd38b102, under which a write may run a volatile subquery more than once. */
  FIRST,
  SECOND,

  /** As the second, but the proxy computes a write's changes even if a writer could. */
  IN_PROXY
}
