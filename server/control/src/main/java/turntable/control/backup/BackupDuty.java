package turntable.control.backup;

/** A controller's part in a continuous backup. */
public interface BackupDuty {
  /** For a controller that has no way to a destination. */
  BackupDuty NONE = new BackupDuty() {};

  /** Follows the catalog's order if this controller is the active one, and otherwise stops. */
  default void tend(boolean active) {}

  /**
   * Returns once the backup needs none of the files that are garbage by now. Throws BlobException
   * if this controller cannot tell.
   */
  default void awaitCopies() {}

  /** Gives the last commits a moment to be shipped. */
  default void leave() {}
}
