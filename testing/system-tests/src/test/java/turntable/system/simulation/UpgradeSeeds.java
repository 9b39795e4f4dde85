package turntable.system.simulation;

/** Seeds on a cluster whose upgrade is not final, so that it may use no new log command. */
public final class UpgradeSeeds {
  static final String NOT_FINAL = "simulation.upgradeNotFinal";

  private UpgradeSeeds() {}

  public static void main(String[] arguments) {
    System.setProperty(NOT_FINAL, "true");
    Seeds.main(arguments);
    PaymentSeeds.main(arguments);
  }
}
