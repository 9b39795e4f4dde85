package turntable.bench.faults.inject;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import turntable.bench.faults.history.Event;
import turntable.bench.faults.history.History;
import turntable.bench.faults.inject.Mishap.Kind;
import turntable.bench.faults.inject.Mishap.Target;
import turntable.bench.faults.work.Workload;

/**
 * Causes one fault after another. Each is undone, and the cluster is whole again, before the next.
 */
public final class Saboteur {
  private static final long RECOVERY_MICROS = TimeUnit.MINUTES.toMicros(1);
  private static final Duration CALM = Duration.ofSeconds(1);

  /** Longer than any wait that is promised, so that a wait which only healing ends is caught. */
  private static final Duration LONG_FAULT = Duration.ofSeconds(12);

  /** Time for a node to use up the blocks that it already has. */
  private static final Duration DISK_GRACE = Duration.ofSeconds(3);

  /** Time for the cluster to find that a node limps. */
  private static final Duration TIME_TO_NOTICE = Duration.ofSeconds(3);

  private static final Duration SLOW_LINK = Duration.ofMillis(100);
  private static final Duration FIRST_RESEND = Duration.ofMillis(200);
  private static final int LOST_ONE_IN = 5;
  private static final int LONG_ONE_IN = 5;
  private static final int STORM_GUSTS = 12;

  private final Cluster cluster;
  private final History history;
  private final PrintStream log;
  private final Random schedule;

  public Saboteur(Cluster cluster, History history, long seed, PrintStream log) {
    this.cluster = cluster;
    this.history = history;
    this.log = log;
    this.schedule = new Random(seed);
  }

  /**
   * Goes through the mishaps in a shuffled order, again and again, until it has caused {@code
   * count} or the time is up.
   */
  public void run(List<Mishap> mishaps, int count, Duration time) throws IOException {
    long end = history.nowMicros() + TimeUnit.MICROSECONDS.convert(time);
    List<Mishap> deck = new ArrayList<>();
    try {
      awaitHealth();
      for (int caused = 0; caused < count && history.nowMicros() < end; caused++) {
        if (deck.isEmpty()) {
          deck.addAll(mishaps);
          Collections.shuffle(deck, schedule);
        }
        cause(deck.removeLast(), new Random(schedule.nextLong()));
      }
    } catch (IllegalStateException e) {
      history.add(new Event.Trouble("at " + history.nowMicros() + ": " + e.getMessage()));
    }
  }

  private void cause(Mishap mishap, Random random) throws IOException {
    Duration length =
        random.nextInt(LONG_ONE_IN) == 0
            ? LONG_FAULT
            : Duration.ofMillis(random.nextInt(500, 4_000));
    List<Site> victims = victims(mishap.target(), random);
    List<String> names = victims.stream().map(Site::name).toList();
    long start = history.nowMicros();
    log.printf("%7.1f s  %s %s for %.1f s%n", start / 1e6, mishap, names, length.toMillis() / 1e3);
    // A freeze excuses its proxies' waits, so it must not outlast the thaw.
    boolean freezes = mishap.kind() == Kind.FREEZE;
    long undone = start;
    try {
      inflict(mishap.kind(), victims, length, random);
      undone = history.nowMicros();
      awaitHealth();
    } finally {
      history.add(
          new Event.Fault(
              Mishap.label(mishap.kind()),
              Mishap.label(mishap.target()),
              names,
              start,
              freezes ? undone : history.nowMicros(),
              mishap.kind() == Kind.REPLACE ? List.of() : Site.sqlAddresses(victims),
              freezes));
    }
    if (victims.stream().anyMatch(site -> site.role().equals("blob"))) {
      // This also restores every copy. A second lost disk before then is more than is promised.
      cluster.turntable("check").checked();
      awaitHealth();
    }
  }

  private List<Site> victims(Target target, Random random) {
    return switch (target) {
      case CATALOG_LEADER -> where(this::leads);
      case CATALOG_FOLLOWER -> one(where(this::follows), random);
      case BLOB, ENGINE_A, ENGINE_B, PROXY, CONTROLLER, RELAY ->
          one(where(site -> site.role().equals(Mishap.label(target))), random);
      case ONE_OF_EACH ->
          Stream.of(
                  Target.CATALOG_LEADER,
                  Target.BLOB,
                  Target.ENGINE_A,
                  Target.ENGINE_B,
                  Target.PROXY)
              .flatMap(each -> victims(each, random).stream())
              .toList();
      case ZONE ->
          where(site ->
              where(this::leads).stream()
                  .limit(1)
                  .anyMatch(leader -> leader.zone().equals(site.zone())));
      case ALL_CATALOGS -> where(site -> site.role().equals("catalog"));
      case ALL_BLOBS -> where(site -> site.role().equals("blob"));
      case ALL_ENGINES -> where(site -> site.role().startsWith("engine"));
      case ALL -> cluster.sites();
    };
  }

  private boolean leads(Site site) {
    return cluster.statusOf(site).path("leader").asBoolean();
  }

  private boolean follows(Site site) {
    return site.role().equals("catalog") && !leads(site);
  }

  private List<Site> where(Predicate<Site> test) {
    return cluster.sites().stream().filter(test).toList();
  }

  private static List<Site> one(List<Site> sites, Random random) {
    return sites.isEmpty() ? sites : List.of(sites.get(random.nextInt(sites.size())));
  }

  private interface DiskChange {
    void apply(Path data) throws IOException;
  }

  private void inflict(Kind kind, List<Site> victims, Duration length, Random random)
      throws IOException {
    switch (kind) {
      case KILL -> restart(victims, "KILL", length, _ -> {});
      case RESTART -> restart(victims, "TERM", length, _ -> {});
      case REPLACE ->
          cluster
              .turntable(
                  Stream.concat(Stream.of("restart"), victims.stream().map(Site::name))
                      .toArray(String[]::new))
              .checked();
      case EMPTY_DISK -> restart(victims, "KILL", length, Disks::delete);
      case CORRUPT_DISK -> restart(victims, "KILL", length, data -> Disks.corrupt(data, random));
      case OLD_DISK -> {
        restart(victims, "KILL", Duration.ZERO, data -> Disks.copy(data, backupOf(data)));
        awaitHealth();
        Workload.pause(length);
        restart(
            victims,
            "KILL",
            Duration.ZERO,
            data -> {
              Disks.delete(data);
              Files.move(backupOf(data), data);
            });
      }
      case FULL_DISK -> {
        Volume volume = cluster.volumeOf(victims.getFirst());
        volume.fill();
        boolean stopped = stopsWithin(victims.getFirst(), length);
        volume.free();
        if (stopped) {
          restart(victims, "KILL", Duration.ZERO, _ -> {});
        }
      }
      case FAILED_SYNC -> {
        Volume volume = cluster.volumeOf(victims.getFirst());
        volume.breakDevice();
        stopsWithin(victims.getFirst(), length);
        restart(victims, "KILL", Duration.ZERO, _ -> volume.mendDevice());
      }
      case FREEZE -> {
        cluster.freeze(victims);
        Workload.pause(length);
        cluster.thaw();
      }
      case STUTTER ->
          cluster.stutter(
              victims,
              Duration.ofMillis(random.nextBoolean() ? 100 : 500),
              length.plus(TIME_TO_NOTICE));
      case SLOW -> delay(victims, () -> SLOW_LINK, length);
      case LOSSY -> delay(victims, () -> timeToResend(random), length);
      case STORM -> storm(victims, random);
      case ISOLATE, MUTE, DEAFEN -> partition(kind, victims, _ -> true, length);
      case SPLIT -> partition(kind, victims, _ -> random.nextBoolean(), length);
      case CUT_FROM_LEADER -> partition(kind, victims, this::leads, length);
      case CUT_FROM_FOLLOWERS -> partition(kind, victims, this::follows, length);
      case CUT_FROM_ENGINES ->
          partition(kind, victims, site -> site.name().matches("engine-.-1"), length);
    }
  }

  private void delay(List<Site> victims, Supplier<Duration> each, Duration length) {
    for (Site other : where(site -> !victims.contains(site))) {
      for (Site victim : victims) {
        cluster.forwarders().delay(new Forwarders.Link(victim.host(), other.host()), each);
        cluster.forwarders().delay(new Forwarders.Link(other.host(), victim.host()), each);
      }
    }
    Workload.pause(length.plus(TIME_TO_NOTICE));
    cluster.forwarders().heal();
  }

  /** TCP waits twice as long after each further loss. */
  private static Duration timeToResend(Random random) {
    Duration wait = Duration.ZERO;
    while (random.nextInt(LOST_ONE_IN) == 0 && wait.compareTo(TIME_TO_NOTICE) < 0) {
      wait = wait.multipliedBy(2).plus(FIRST_RESEND);
    }
    return wait;
  }

  private boolean stopsWithin(Site victim, Duration length) throws IOException {
    Workload.pause(length.plus(DISK_GRACE));
    cluster.refresh();
    log.printf(
        "           %s %s%n", victim.name(), cluster.isUp(victim) ? "went on" : "stopped itself");
    return !cluster.isUp(victim);
  }

  private void partition(Kind kind, List<Site> victims, Predicate<Site> farSide, Duration length) {
    for (Site other : where(site -> !victims.contains(site) && farSide.test(site))) {
      victims.forEach(victim -> cut(kind, victim, other));
    }
    Workload.pause(length);
    cluster.forwarders().heal();
  }

  /**
   * No disk is touched, so any mix of these must be survived. No proxy is frozen, so no long wait
   * is excused.
   */
  private void storm(List<Site> victims, Random random) throws IOException {
    for (int gust = 0; gust < STORM_GUSTS; gust++) {
      Site cutOff = one(victims, random).getFirst();
      Kind way = List.of(Kind.ISOLATE, Kind.MUTE, Kind.DEAFEN).get(random.nextInt(3));
      where(_ -> random.nextInt(4) > 0).forEach(other -> cut(way, cutOff, other));
      Workload.pause(Duration.ofMillis(random.nextInt(1_500)));
      cluster.freeze(one(victims.stream().filter(site -> site.sqlPort() == 0).toList(), random));
      Workload.pause(Duration.ofMillis(random.nextInt(1_500)));
      List<Site> killed = random.nextInt(3) == 0 ? one(victims, random) : List.of();
      cluster.forwarders().heal();
      Workload.pause(Duration.ofMillis(random.nextInt(500)));
      cluster.thaw();
      if (!killed.isEmpty()) {
        restart(killed, "KILL", Duration.ZERO, _ -> {});
        cluster.refresh();
      }
    }
  }

  private void cut(Kind kind, Site victim, Site other) {
    if (kind != Kind.DEAFEN) {
      cluster.forwarders().cut(new Forwarders.Link(victim.host(), other.host()));
    }
    if (kind != Kind.MUTE) {
      cluster.forwarders().cut(new Forwarders.Link(other.host(), victim.host()));
    }
  }

  private static Path backupOf(Path data) {
    return data.resolveSibling(data.getFileName() + ".old");
  }

  private void restart(List<Site> victims, String signal, Duration length, DiskChange change)
      throws IOException {
    cluster.end(victims, signal);
    for (Site victim : victims) {
      change.apply(cluster.dataOf(victim));
    }
    Workload.pause(length);
    cluster.start(victims);
  }

  private void awaitHealth() throws IOException {
    long deadline = history.nowMicros() + RECOVERY_MICROS;
    while (true) {
      Workload.pause(CALM);
      cluster.refresh();
      List<Site> dead = where(site -> !cluster.isUp(site));
      List<JsonNode> unwell =
          where(site -> site.role().equals("catalog")).stream()
              .map(cluster::statusOf)
              .filter(node -> !node.path("health").asText().equals("up"))
              .toList();
      if (history.nowMicros() > deadline) {
        throw new IllegalStateException("the cluster is still not whole: " + dead + unwell);
      } else if (!dead.isEmpty()) {
        history.add(
            new Event.Trouble(
                "by " + history.nowMicros() + " these had stopped by themselves: " + dead));
        cluster.start(dead);
      } else if (unwell.isEmpty() && !where(this::leads).isEmpty()) {
        return;
      }
    }
  }
}
