package turntable.catalog.api;

/**
 * Names a cluster by how it began. Logs of two clusters agree in their indexes and terms, so only
 * this tells them apart. Zero stands for a part that is not known yet.
 *
 * @param source follows from what every founder has: the secret, and the backup if there was one
 * @param draw drawn with the first founder's disk, so that two restores of one backup differ too
 */
public record Origin(long source, long draw) {
  public static final Origin UNKNOWN = new Origin(0, 0);

  public boolean lacksOnlyDraw() {
    return source != 0 && draw == 0;
  }

  public boolean contradicts(Origin other) {
    return !completedBy(other).equals(other.completedBy(this));
  }

  /** This one, with the other's parts where its own are unknown. */
  public Origin completedBy(Origin other) {
    return new Origin(source == 0 ? other.source : source, draw == 0 ? other.draw : draw);
  }
}
