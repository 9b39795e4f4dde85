package turntable.engineapi;

import java.util.Arrays;

/**
 * How a table, or one key of it, is locked. The table modes, the four row strengths and their
 * conflicts are PostgreSQL's.
 */
public enum LockMode {
  /** ACCESS SHARE for one who has had it already, and so passes the queue. */
  READ,

  ACCESS_SHARE,
  ROW_SHARE,
  ROW_EXCLUSIVE,
  SHARE_UPDATE_EXCLUSIVE,
  SHARE,
  SHARE_ROW_EXCLUSIVE,
  EXCLUSIVE,

  ACCESS_EXCLUSIVE,

  FOR_KEY_SHARE,
  FOR_SHARE,
  FOR_NO_KEY_UPDATE,
  FOR_UPDATE,

  /** FOR NO KEY UPDATE, on a row that the holder has changed. */
  CHANGE,

  /** FOR UPDATE, on a key that the holder has added or removed. */
  CHANGE_KEY,

  /**
   * An insert's look at a key. It waits for a change there, not for a mere lock, and blocks no one.
   */
  LOOK,
  /** A piece's look at a key. It conflicts with a change there, and not with a mere lock. */
  GLANCE;

  private static final int[] BLOCKED =
      Arrays.stream(values()).mapToInt(LockMode::blockedModes).toArray();

  private int blockedModes() {
    return switch (this) {
      case READ, ACCESS_SHARE -> bits(ACCESS_EXCLUSIVE);
      case ROW_SHARE -> range(EXCLUSIVE, ACCESS_EXCLUSIVE);
      case ROW_EXCLUSIVE -> range(SHARE, ACCESS_EXCLUSIVE);
      case SHARE_UPDATE_EXCLUSIVE -> range(SHARE_UPDATE_EXCLUSIVE, ACCESS_EXCLUSIVE);
      case SHARE -> range(ROW_EXCLUSIVE, ACCESS_EXCLUSIVE) & ~bit();
      case SHARE_ROW_EXCLUSIVE -> range(ROW_EXCLUSIVE, ACCESS_EXCLUSIVE);
      case EXCLUSIVE -> range(ROW_SHARE, ACCESS_EXCLUSIVE);

      case ACCESS_EXCLUSIVE -> range(READ, ACCESS_EXCLUSIVE);
      case FOR_KEY_SHARE -> bits(FOR_UPDATE, CHANGE_KEY);
      case FOR_SHARE -> range(FOR_NO_KEY_UPDATE, CHANGE_KEY);
      case FOR_NO_KEY_UPDATE -> range(FOR_SHARE, CHANGE_KEY);
      case FOR_UPDATE -> range(FOR_KEY_SHARE, CHANGE_KEY);
      case CHANGE -> range(FOR_SHARE, GLANCE);
      case CHANGE_KEY -> range(FOR_KEY_SHARE, GLANCE);

      case LOOK -> 0;
      case GLANCE -> bits(CHANGE, CHANGE_KEY);
    };
  }

  private static int bits(LockMode... modes) {
    return Arrays.stream(modes).mapToInt(LockMode::bit).sum();
  }

  private static int range(LockMode first, LockMode last) {
    return 2 * last.bit() - first.bit();
  }

  /** This mode in a set of modes. */
  @SuppressWarnings("EnumOrdinal")
  public int bit() {
    return 1 << ordinal();
  }

  /** The set of modes that must wait for a holder of this one. */
  @SuppressWarnings("EnumOrdinal")
  public int blocked() {
    return BLOCKED[ordinal()];
  }

  public boolean blocks(LockMode wanted) {
    return (blocked() & wanted.bit()) != 0;
  }

  /** Whether a holder of this mode gains nothing by also taking the other. */
  public boolean covers(LockMode other) {
    return (other.blocked() & ~blocked()) == 0;
  }

  public boolean onlyReads() {
    return this == READ || this == ACCESS_SHARE;
  }

  /** Whether another may add an index or a foreign key to a table that is held so. */
  public boolean outlastsDefinition() {
    return !blocks(SHARE);
  }

  /** The weakest mode of a key that covers both. */
  public LockMode and(LockMode other) {
    return covers(other) ? this : other.covers(this) ? other : CHANGE_KEY;
  }
}
