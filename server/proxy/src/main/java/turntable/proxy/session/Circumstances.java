package turntable.proxy.session;

import turntable.proxy.settings.Settings;
import turntable.proxy.transaction.TransactionView;

/**
 * The role, the settings, the isolation and the depth of triggers under which a statement did
 * something.
 */
public final class Circumstances {
  private final Session session;
  private final SessionRoles.Standing standing;
  private final Settings.State settings;
  private final int triggerDepth;
  private final TransactionView.Sight sight;

  /** The session's present ones. */
  public Circumstances(Session session) {
    this.session = session;
    this.standing = session.roles().standing();
    this.settings = session.settings().save();
    this.triggerDepth = session.nesting().triggerDepth();
    this.sight = session.transaction().view().sight();
  }

  public boolean arePresent() {
    return triggerDepth == session.nesting().triggerDepth()
        && sight == session.transaction().view().sight()
        && standing.equals(session.roles().standing())
        && settings.current().isLike(session.settings().values());
  }

  /** Finishes that statement's work, whichever routine is running by now. */
  public void resume(Runnable work) {
    if (arePresent()) {
      work.run();
      return;
    }
    Runnable inSight =
        () ->
            session
                .transaction()
                .view()
                .seeing(
                    sight,
                    () -> {
                      work.run();
                      return true;
                    });
    Runnable atDepth = () -> session.nesting().atTriggerDepth(triggerDepth, inSight);
    session.roles().as(standing, () -> session.settings().under(settings, atDepth));
  }
}
