package turntable.bench.faults.inject;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** A kind of fault, and whom it strikes. */
public record Mishap(Kind kind, Target target) {
  public enum Kind {
    KILL,
    FREEZE,
    /** A clean stop. */
    RESTART,
    EMPTY_DISK,
    OLD_DISK,
    CORRUPT_DISK,
    /** Cut off from all other nodes. Clients still reach a proxy. */
    ISOLATE,
    /** Nothing that it sends arrives. */
    MUTE,
    /** Nothing sent to it arrives. */
    DEAFEN,
    /** Cut off from about half of the others. */
    SPLIT,
    /** Kills, freezes and partitions that overlap, with no time to recover between them. */
    STORM;

    public boolean partitions() {
      return compareTo(ISOLATE) >= 0;
    }
  }

  public enum Target {
    CATALOG_LEADER,
    CATALOG_FOLLOWER,
    BLOB,
    ENGINE_A,
    ENGINE_B,
    PROXY,
    CONTROLLER,
    /** The catalog's leader, a blob node, a node of each engine and a proxy. */
    ONE_OF_EACH,
    ALL_CATALOGS,
    ALL_BLOBS,
    ALL_ENGINES,
    ALL
  }

  /**
   * Every mishap that the cluster should survive and that one of the patterns, each KIND, :TARGET
   * or KIND:TARGET, matches.
   */
  public static List<Mishap> matching(List<String> patterns) {
    List<Mishap> all =
        Stream.of(Kind.values())
            .flatMap(kind -> Stream.of(Target.values()).map(target -> new Mishap(kind, target)))
            .filter(Mishap::isWorthTrying)
            .toList();
    for (String pattern : patterns) {
      if (all.stream().noneMatch(mishap -> mishap.matches(pattern))) {
        throw new IllegalArgumentException(
            "no fault matches \"" + pattern + "\"; the faults are " + all);
      }
    }
    return all.stream()
        .filter(mishap -> patterns.isEmpty() || patterns.stream().anyMatch(mishap::matches))
        .toList();
  }

  private boolean isWorthTrying() {
    return switch (target) {
      case CATALOG_LEADER, CATALOG_FOLLOWER, BLOB, ONE_OF_EACH -> kind != Kind.STORM;
      // These keep nothing on disk that they would read again.
      case ENGINE_A, ENGINE_B, PROXY, CONTROLLER ->
          !Set.of(Kind.OLD_DISK, Kind.CORRUPT_DISK, Kind.STORM).contains(kind);
      case ALL_CATALOGS, ALL_BLOBS, ALL_ENGINES, ALL ->
          Set.of(Kind.KILL, Kind.FREEZE, Kind.STORM).contains(kind);
    };
  }

  private boolean matches(String pattern) {
    return List.of(label(kind), ":" + label(target), toString()).contains(pattern);
  }

  static String label(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  @Override
  public String toString() {
    return label(kind) + ":" + label(target);
  }
}
