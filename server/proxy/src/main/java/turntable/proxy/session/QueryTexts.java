package turntable.proxy.session;

/** How much of a statement's text others get to read. */
public final class QueryTexts {
  private QueryTexts() {}

  /** Any string might be a secret, and a log has other readers than the session's role. */
  public static String logged(String query) {
    return query.replaceAll("\\p{Cntrl}", " ").replaceFirst("(?s)('|\\$\\w*\\$).*", "...");
  }
}
