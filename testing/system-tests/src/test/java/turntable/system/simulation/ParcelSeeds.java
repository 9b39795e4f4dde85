package turntable.system.simulation;

/** As {@link Seeds}, for the runs that have parcels. */
public final class ParcelSeeds {
  private ParcelSeeds() {}

  public static void main(String[] arguments) {
    Seeds.play(arguments, Run::withParcels);
  }
}
