package turntable.net;

/**
 * On whose behalf work is done. The roles of one priority share a full node evenly.
 *
 * @param role stands for the role that the client logged in as; zero for a node's own work
 */
public record Share(Priority priority, long role) {
  public static final Share OF_NODE = new Share(Priority.NORMAL, 0);
}
