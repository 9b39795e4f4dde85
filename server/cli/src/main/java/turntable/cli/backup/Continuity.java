package turntable.cli.backup;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.IdSource;
import turntable.catalog.api.Member;
import turntable.catalog.protocol.AppliedBatch;
import turntable.cli.cluster.BackupPlaces;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.LocalCluster;
import turntable.cli.cluster.NodeDescription;
import turntable.cli.cluster.S3Service;
import turntable.control.backup.Ages;
import turntable.control.backup.Archive;
import turntable.control.backup.Claim;
import turntable.control.backup.Timeline;
import turntable.controlapi.ContinuousBackup;
import turntable.controlapi.ContinuousBackup.Place;
import turntable.controlapi.ContinuousBackup.Progress;
import turntable.controlapi.ContinuousBackup.Reach;
import turntable.controlapi.RecordWriter;
import turntable.net.Deadline;
import turntable.net.Transport;

/** Starts, shows and stops a cluster's continuous backup. */
public record Continuity(ClusterDirectory directory, LocalCluster cluster) {
  private static final Duration DEFAULT_RETENTION = Duration.ofDays(7);
  private static final Duration MAX_RETENTION = Duration.ofDays(3650);
  private static final Pattern RETENTION = Pattern.compile("([1-9][0-9]{0,6}) ?(m|min|h|d)");

  /** A command that has just started needs seconds to connect on a busy machine. */
  private static final Duration FIRST_WAIT = Duration.ofSeconds(45);

  /** Longer than a change of leader or controller takes. */
  private static final Duration MAX_TROUBLE = Duration.ofSeconds(30);

  record Gap(String after, String before) {}

  /** What --status prints. */
  record Status(
      boolean on,
      @Nullable String destination,
      @Nullable Long retentionMinutes,
      @Nullable Long position,
      @Nullable String firstTime,
      @Nullable String lastTime,
      @Nullable Double lagSeconds,
      List<Gap> gaps,
      @Nullable String problem) {}

  /** Returns once the destination has every commit that was acknowledged before. */
  public void start(String location, S3Service s3, @Nullable String retention) throws IOException {
    BackupPlaces places = new BackupPlaces(directory);
    Place place = places.named(location, s3);
    if (s3.isUnused()) {
      throw new IllegalArgumentException("--s3-endpoint is for a backup at s3://BUCKET/PREFIX");
    }
    Duration given = retention == null ? null : parseRetention(retention);
    Optional<Entry> old = cluster.withCatalog((_, catalog) -> replaceable(catalog, place));
    places.prepare(place, System.getenv());
    Reach reach =
        cluster.withCatalog((transport, catalog) -> {
          Duration kept;
          try (Archive archive = new Archive(places.open(place))) {
            new Timeline(archive).requireOwn(catalog);
            archive.mark();
            kept =
                Optional.ofNullable(given)
                    .or(() -> old.map(each -> ContinuousBackup.TYPE.read(each).retention()))
                    .or(() -> Ages.retentionOf(archive))
                    .orElse(DEFAULT_RETENTION);
            if (old.isEmpty()) {
              // The controller claims it too, but then a refusal would leave an order behind.
              var _ = Claim.stake(archive, catalog);
            }
          }
          ContinuousBackup order = new ContinuousBackup(place, kept.toMinutes());
          RecordWriter records = new RecordWriter(catalog, new IdSource(catalog));
          commit(
              records,
              old.map(each -> ContinuousBackup.TYPE.replace(each, order))
                  .orElseGet(() ->
                      ContinuousBackup.TYPE.create(ContinuousBackup.KEY, records.newId(), order)));
          places.noteOrder();
          return awaitFirst(transport, catalog);
        });
    System.out.printf(
        Locale.ROOT,
        "%s can be restored up to %s, at position %d. The cluster keeps it current.%n",
        place.location(),
        time(reach.lastMillis()),
        reach.position());
    for (NodeDescription other : cluster.description().withRole(Member.Role.CONTROLLER)) {
      if (!cluster.nodes().contains(other)) {
        System.out.printf(
            "Run this command on %s too, so that %s can take over.%n",
            other.machine(), other.name());
      }
    }
  }

  private static Duration parseRetention(String text) {
    Matcher parts = RETENTION.matcher(text);
    Duration unit =
        switch (parts.matches() ? parts.group(2) : "") {
          case "d" -> Duration.ofDays(1);
          case "h" -> Duration.ofHours(1);
          case "m", "min" -> Duration.ofMinutes(1);
          default -> null;
        };
    Duration retention = unit == null ? null : unit.multipliedBy(Long.parseLong(parts.group(1)));
    if (retention == null || retention.compareTo(MAX_RETENTION) > 0) {
      throw new IllegalArgumentException(
          "--retention needs minutes, hours or days, from 1m to " + MAX_RETENTION.toDays() + "d");
    }
    return retention;
  }

  private static Optional<Entry> order(CatalogClient catalog) {
    return ContinuousBackup.stored(catalog, Deadline.after(FIRST_WAIT));
  }

  private static Optional<Entry> replaceable(CatalogClient catalog, Place place) {
    Optional<Entry> old = order(catalog);
    if (catalog.version() < AppliedBatch.SINCE_VERSION) {
      throw new IllegalStateException(
          "a continuous backup needs cluster version %d; run: turntable upgrade finalize"
              .formatted(AppliedBatch.SINCE_VERSION));
    }
    Place used = old.map(each -> ContinuousBackup.TYPE.read(each).place()).orElse(place);
    if (!used.location().equals(place.location())) {
      throw new IllegalStateException(
          "the cluster keeps %s current; first run: turntable backup --stop"
              .formatted(used.location()));
    }
    return old;
  }

  private static void commit(RecordWriter records, EntryChange change) {
    if (!records.commit(change)) {
      throw new IllegalStateException(
          "someone else changed the continuous backup meanwhile; see: turntable backup --status");
    }
  }

  /** A first copy may take hours, so only lasting trouble ends the wait. */
  private static Reach awaitFirst(Transport transport, CatalogClient catalog) {
    long wanted = stillOrdered(catalog).definedAt();
    try {
      return new BackupWatch(transport, catalog, wanted)
          .await(wanted, MAX_TROUBLE, BackupWatch.NO_LIMIT, () -> {});
    } catch (BackupWatch.HeldUp e) {
      var _ = stillOrdered(catalog);
      throw new IllegalStateException(
          "the backup cannot be restored yet: %s. The cluster keeps trying until you run: turntable backup --stop --force"
              .formatted(e.getMessage()),
          e);
    }
  }

  private static Entry stillOrdered(CatalogClient catalog) {
    return order(catalog)
        .orElseThrow(() -> new IllegalStateException("someone stopped the continuous backup"));
  }

  /** Fails, and leaves the backup on, unless it comes to have every commit from before. */
  public void stop() throws IOException {
    stop(false);
  }

  /** With {@code force}, it stops at once, whatever the backup lacks. */
  public void stop(boolean force) throws IOException {
    String outcome = cluster.withCatalog((transport, catalog) -> stop(transport, catalog, force));
    new BackupPlaces(directory).forget();
    System.out.println(outcome);
  }

  private static String stop(Transport transport, CatalogClient catalog, boolean force) {
    Entry order = order(catalog).orElse(null);
    if (order == null) {
      return "There is no continuous backup.";
    }
    BackupWatch watch = new BackupWatch(transport, catalog, order.definedAt());
    Reach reach;
    try {
      reach =
          force
              ? watch.ask().reach()
              : watch.awaitLastCommits(BackupWatch.NO_LIMIT, System.out::println);
    } catch (BackupWatch.HeldUp e) {
      throw new IllegalStateException(
          "the backup may lack the last commits, so it goes on: %s. To give them up, run: turntable backup --stop --force"
              .formatted(e.getMessage()),
          e);
    }
    commit(
        new RecordWriter(catalog, new IdSource(catalog)),
        new EntryChange.Drop(order.id(), order.definedAt()));
    return "Stopped the backup to "
        + ContinuousBackup.TYPE.read(order).place().location()
        + (reach == null ? "." : ". It can be restored up to " + time(reach.lastMillis()) + ".")
        + (force ? " It may lack the last commits." : "");
  }

  /** False unless a backup is on, and nothing holds it up. */
  public boolean show(boolean json) throws IOException {
    Status status = cluster.withCatalog(Continuity::status);
    if (json) {
      System.out.println(ClusterDirectory.JSON.writeValueAsString(status));
    } else if (!status.on()) {
      System.out.println("There is no continuous backup.");
    } else {
      System.out.printf(
          Locale.ROOT,
          "The cluster keeps %s current, with a retention of %s.%n",
          status.destination(),
          written(requireNonNull(status.retentionMinutes())));
      if (status.position() != null) {
        System.out.printf(
            Locale.ROOT,
            "It can be restored from %s to %s, at position %d. It is %.1f s behind.%n",
            status.firstTime(),
            status.lastTime(),
            status.position(),
            status.lagSeconds());
      } else if (status.problem() == null) {
        System.out.println("The controller is reading it, or making a first copy.");
      }
      for (Gap gap : status.gaps()) {
        System.out.printf("It has a gap between %s and %s.%n", gap.after(), gap.before());
      }
      if (status.problem() != null) {
        System.out.println("It is held up: " + status.problem());
      }
    }
    return status.on() && status.problem() == null;
  }

  private static Status status(Transport transport, CatalogClient catalog) {
    Entry entry = order(catalog).orElse(null);
    if (entry == null) {
      return new Status(false, null, null, null, null, null, null, List.of(), null);
    }
    ContinuousBackup order = ContinuousBackup.TYPE.read(entry);
    Progress progress = new BackupWatch(transport, catalog, entry.definedAt()).ask();
    Optional<Reach> reach = Optional.ofNullable(progress.reach());
    return new Status(
        true,
        order.place().location(),
        order.retentionMinutes(),
        reach.map(Reach::position).orElse(null),
        reach.map(each -> time(each.firstMillis())).orElse(null),
        reach.map(each -> time(each.lastMillis())).orElse(null),
        progress.orderedAt() == 0 ? null : progress.lagMillis() / 1e3,
        reach.stream()
            .flatMap(each -> each.gaps().stream())
            .map(gap -> new Gap(time(gap.afterMillis()), time(gap.beforeMillis())))
            .toList(),
        progress.problem());
  }

  private static String written(long minutes) {
    Duration all = Duration.ofMinutes(minutes);
    if (all.toMinutesPart() != 0) {
      return minutes + "m";
    }
    return all.toHoursPart() == 0 ? all.toDays() + "d" : all.toHours() + "h";
  }

  private static String time(long millis) {
    return Instant.ofEpochMilli(millis).toString();
  }
}
