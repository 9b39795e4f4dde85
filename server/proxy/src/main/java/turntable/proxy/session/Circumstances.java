package turntable.proxy.session;

import turntable.proxy.settings.Settings;

/** The role, the settings and the depth of triggers under which a statement did something. */
public final class Circumstances {
  private final Session session;
  private final SessionRoles.Standing standing;
  private final Settings.State settings;
  private final int triggerDepth;

  /** The session's present ones. */
  public Circumstances(Session session) {
    this.session = session;
    this.standing = session.roles().standing();
    this.settings = session.settings().save();
    this.triggerDepth = session.nesting().triggerDepth();
  }

  public boolean arePresent() {
    return triggerDepth == session.nesting().triggerDepth()
        && standing.equals(session.roles().standing())
        && settings.current().isLike(session.settings().values());
  }

  /** Finishes that statement's work, whichever routine is running by now. */
  public void resume(Runnable work) {
    if (arePresent()) {
      work.run();
      return;
    }
    Runnable atDepth = () -> session.nesting().atTriggerDepth(triggerDepth, work);
    session.roles().as(standing, () -> session.settings().under(settings, atDepth));
  }
}
