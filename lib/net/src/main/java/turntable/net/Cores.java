package turntable.net;

/** How much of its machine this node may count on. */
public final class Cores {
  /**
   * The system property that says how many nodes share the machine. Without it, a node counts on
   * one core.
   */
  public static final String NODES_HERE = "turntable.nodesHere";

  private Cores() {}

  /** Its even share, which may be a fraction. */
  public static double ofThisNode() {
    int all = Runtime.getRuntime().availableProcessors();
    return (double) all / Integer.getInteger(NODES_HERE, all);
  }

  /** Whether one core can go to compiling ahead, and no request miss it. */
  public static boolean oneToSpare() {
    return ofThisNode() >= 2;
  }
}
