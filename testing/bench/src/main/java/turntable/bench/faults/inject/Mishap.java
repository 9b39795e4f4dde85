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
    /** Stopped for most of the time, again and again. */
    STUTTER,
    /** A clean stop. */
    RESTART,
    /** The restart command, which clients must not notice. */
    REPLACE,
    EMPTY_DISK,
    OLD_DISK,
    CORRUPT_DISK,
    FULL_DISK,
    FAILED_SYNC,
    /** Cut off from all other nodes. Clients still reach a proxy. */
    ISOLATE,
    /** Nothing that it sends arrives. */
    MUTE,
    /** Nothing sent to it arrives. */
    DEAFEN,
    /** Cut off from about half of the others. */
    SPLIT,
    /** Cut off from the catalog's leader alone. */
    CUT_FROM_LEADER,
    /** Cut off from the catalog's followers, but not from its leader. */
    CUT_FROM_FOLLOWERS,
    /** Cut off from one node of each engine. */
    CUT_FROM_ENGINES,
    /** All that it sends and is sent arrives late. */
    SLOW,
    /** One message in five arrives only after TCP has sent it again. */
    LOSSY,
    /** Kills, freezes and partitions that overlap, with no time to recover between them. */
    STORM;

    /** A node cannot be replaced behind the forwarders that partitions need. */
    boolean onlyByName() {
      return mounts() || this == REPLACE;
    }

    /** These need root. */
    public boolean mounts() {
      return this == FULL_DISK || this == FAILED_SYNC;
    }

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
    RELAY,
    /** The catalog's leader, a blob node, a node of each engine and a proxy. */
    ONE_OF_EACH,
    /** Every node in the zone of the catalog's leader. */
    ZONE,
    ALL_CATALOGS,
    ALL_BLOBS,
    ALL_ENGINES,
    ALL
  }

  /**
   * Every mishap that the cluster should survive and that one of the patterns, each KIND, :TARGET
   * or KIND:TARGET, matches.
   */
  public static List<Mishap> matching(List<String> patterns, boolean relays) {
    List<Mishap> all =
        Stream.of(Kind.values())
            .flatMap(kind -> Stream.of(Target.values()).map(target -> new Mishap(kind, target)))
            .filter(mishap -> mishap.isWorthTrying() && (relays || mishap.target != Target.RELAY))
            .toList();
    for (String pattern : patterns) {
      if (all.stream().noneMatch(mishap -> mishap.matches(pattern))) {
        throw new IllegalArgumentException(
            "no fault matches \"" + pattern + "\"; the faults are " + all);
      }
    }
    return all.stream()
        .filter(mishap ->
            (patterns.isEmpty() && !mishap.kind.onlyByName())
                || patterns.stream().anyMatch(mishap::matches))
        .toList();
  }

  public boolean needsBlobNodes() {
    return target == Target.BLOB || target == Target.ALL_BLOBS;
  }

  private boolean isWorthTrying() {
    if (kind == Kind.REPLACE) {
      return true;
    }
    if (kind.mounts()) {
      return Set.of(Target.CATALOG_LEADER, Target.CATALOG_FOLLOWER, Target.BLOB).contains(target);
    }
    if (kind == Kind.CUT_FROM_ENGINES) {
      return target == Target.PROXY;
    }
    if (kind == Kind.CUT_FROM_LEADER || kind == Kind.CUT_FROM_FOLLOWERS) {
      return Set.of(
              Target.CATALOG_FOLLOWER, Target.ENGINE_A, Target.ENGINE_B, Target.PROXY, Target.RELAY)
          .contains(target);
    }

    return switch (target) {
      case CATALOG_LEADER, CATALOG_FOLLOWER, BLOB, ONE_OF_EACH, ZONE -> kind != Kind.STORM;
      // These keep nothing on disk that they would read again.
      case ENGINE_A, ENGINE_B, PROXY, CONTROLLER, RELAY ->
          !Set.of(Kind.OLD_DISK, Kind.CORRUPT_DISK, Kind.STORM).contains(kind);
      case ALL_CATALOGS, ALL_BLOBS, ALL_ENGINES, ALL ->
          Set.of(Kind.KILL, Kind.FREEZE, Kind.STORM).contains(kind);
    };
  }

  private boolean matches(String pattern) {
    return pattern.equals(label(kind))
        || pattern.equals(toString())
        || (pattern.equals(":" + label(target)) && !kind.onlyByName());
  }

  static String label(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  @Override
  public String toString() {
    return label(kind) + ":" + label(target);
  }
}
