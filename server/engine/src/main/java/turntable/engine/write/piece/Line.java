package turntable.engine.write.piece;

import org.jspecify.annotations.Nullable;
import turntable.net.Address;

/** The leader's side of a {@link GuestLine}: batches that follow one another at one partner. */
final class Line {
  private final long id;
  private final @Nullable Address partner;
  private volatile long lastSent;
  private volatile boolean broken;

  /** An id of 0 stands for none. Each batch must then wait for its outcomes. */
  Line(long id, @Nullable Address partner) {
    this.id = id;
    this.partner = partner;
  }

  long id() {
    return id;
  }

  boolean goesOnAt(Address node) {
    return id != 0 && !broken && node.equals(partner);
  }

  long lastSent() {
    return lastSent;
  }

  /** For a batch that has sent every commit that the partner last sealed. */
  void noteSent(long batch) {
    lastSent = batch;
  }

  /** For when such a commit is missing, which fails all that follow it. Any thread may call it. */
  void noteBroken() {
    broken = true;
  }
}
