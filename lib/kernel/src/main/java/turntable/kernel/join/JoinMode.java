package turntable.kernel.join;

/**
 * What a join returns, in terms of the side that is built into a table and the side that probes it.
 */
public enum JoinMode {
  INNER,
  PROBE_OUTER,
  BUILD_OUTER,
  FULL,
  PROBE_SEMI,
  BUILD_SEMI,
  PROBE_ANTI,
  BUILD_ANTI;

  public boolean returnsPairs() {
    return this == INNER || this == PROBE_OUTER || this == BUILD_OUTER || this == FULL;
  }

  public boolean keepsUnmatchedProbes() {
    return this == PROBE_OUTER || this == FULL || this == PROBE_ANTI;
  }

  /** Whether some build rows are returned after the last probe. */
  public boolean tracksBuildRows() {
    return this == BUILD_OUTER || this == FULL || this == BUILD_SEMI || this == BUILD_ANTI;
  }

  /** The same join with its sides exchanged. */
  public JoinMode flip() {
    return switch (this) {
      case INNER, FULL -> this;
      case PROBE_OUTER -> BUILD_OUTER;
      case BUILD_OUTER -> PROBE_OUTER;
      case PROBE_SEMI -> BUILD_SEMI;
      case BUILD_SEMI -> PROBE_SEMI;
      case PROBE_ANTI -> BUILD_ANTI;
      case BUILD_ANTI -> PROBE_ANTI;
    };
  }
}
