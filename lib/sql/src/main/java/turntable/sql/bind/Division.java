package turntable.sql.bind;

/**
 * The rules by which a statement is cut into {@link Pieces}. A proxy and engine A must use the
 * same, also while two releases run together.
 */
public enum Division {
  /** Those of release a4f7e0ac. */
  SECOND,

  /** As the second, but the proxy computes a write's changes even if a writer could. */
  IN_PROXY,

  /**
   * Those of this release. Among other things, it places {@link turntable.sql.plan.JoinedDraws}.
   */
  THIRD,
  THIRD_IN_PROXY;

  /** The cluster version from which every engine knows the third. */
  public static final int THIRD_SINCE = 7;

  public boolean isThird() {
    return this == THIRD || this == THIRD_IN_PROXY;
  }

  public boolean isInProxy() {
    return this == IN_PROXY || this == THIRD_IN_PROXY;
  }

  public Division inProxy() {
    return isThird() ? THIRD_IN_PROXY : IN_PROXY;
  }
}
