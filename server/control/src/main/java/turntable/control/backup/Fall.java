package turntable.control.backup;

import java.util.List;
import turntable.catalog.api.Earlier;

/**
 * A note that the clock was set back after a position. Between such notes the log's times rise, so
 * a restore can tell where a time may lie without reading all of the log.
 */
record Fall(String run, long position, long fromMillis, long toMillis) {
  static boolean isBetween(long earlierMillis, long laterMillis) {
    return earlierMillis - laterMillis > Earlier.SKEW_MILLIS;
  }

  /** The time once the clock has shown another. It stands still for a small step back. */
  static long timeAfter(long known, long shown) {
    return isBetween(known, shown) ? shown : Math.max(known, shown);
  }

  static List<Fall> allIn(Archive archive) {
    return archive
        .folder()
        .list(Archive.FALLS)
        .map(name -> List.of(name.split("[/_]", -1)))
        .filter(
            words -> words.size() == 5 && words.subList(2, 5).stream().allMatch(Archive::isNumber))
        .map(words ->
            new Fall(
                words.get(1),
                Archive.numberIn(words.get(2)),
                Archive.numberIn(words.get(3)),
                Archive.numberIn(words.get(4))))
        .toList();
  }

  /** The notes from this position on have later names, and no other has. */
  static String nameAt(String run, long position) {
    return Archive.FALLS + run + "/" + Archive.digits(position);
  }

  String name() {
    return nameAt(run, position)
        + "_"
        + Archive.digits(fromMillis)
        + "_"
        + Archive.digits(toMillis);
  }

  /** Does nothing unless the time did fall. */
  void noteIn(Archive archive) {
    if (isBetween(fromMillis, toMillis)) {
      archive.put(name(), new byte[0]);
    }
  }

  boolean follows(Archive.BaseName base) {
    return name().compareTo(nameAt(base.run(), base.position())) > 0;
  }
}
