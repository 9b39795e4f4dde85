package turntable.control.backup;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobException;
import turntable.catalog.CatalogImage;
import turntable.catalog.api.TableLog;
import turntable.catalog.state.Command;
import turntable.control.backup.Archive.BaseName;
import turntable.control.backup.TimeFinder.Place;
import turntable.table.TableFiles;

/** Finds what a cluster held at a time in its continuous backup, or else the last time before. */
public final class Recovery {
  /**
   * The cluster at one position. Each of its {@code objects} has been checked. The position names
   * one state among those that follow as many forced {@code recoveries}.
   */
  public record Moment(
      CatalogImage catalog,
      Instant time,
      int recoveries,
      String database,
      String administrator,
      List<String> objects,
      Function<String, byte[]> contents) {}

  private static final long LAST = Long.MAX_VALUE;

  private final Archive archive;
  private final Timeline timeline;
  private final StoredObjects objects;
  private final TableFiles tables;

  public Recovery(Archive archive) {
    this.archive = archive;
    timeline = new Timeline(archive);
    objects = new StoredObjects(archive);
    tables = new TableFiles(objects);
  }

  /**
   * With the commands from before the time's millisecond, or with all if it is null. Throws
   * IllegalArgumentException to say why not.
   */
  public Moment at(@Nullable Instant time) {
    long until = time == null ? LAST : time.toEpochMilli();
    if (timeline.bases().isEmpty()) {
      throw refusal("is unfinished or damaged: it has no base", OptionalLong.empty());
    }
    Place place =
        until == LAST
            ? new Place(timeline.bases().getLast(), 0)
            : new TimeFinder(archive, timeline, until).find();
    String trouble = null;
    for (BaseName base : basesBefore(place)) {
      Replay replay;
      try {
        replay = replayTo(place, base);
      } catch (BlobException e) {
        String damage = Archive.damageIn(e);
        trouble = trouble == null ? "is damaged: " + damage : trouble;
        continue;
      }
      try {
        replay.runUntil(until, new Replay.Observer() {});
        boolean ends = replay.lastRun().equals(timeline.last().orElseThrow().run());
        if (until == LAST ? ends : replay.millis() >= until) {
          return moment(replay);
        }
        if (trouble == null) {
          trouble =
              until == LAST
                  ? "is damaged: its last run has no base"
                  : ends ? "ends before that time" : "has a gap at that time";
        }
      } catch (BlobException e) {
        trouble = "is damaged: " + Archive.damageIn(e);
      }
      break;
    }
    throw refusal(
        String.valueOf(trouble),
        basesBefore(place).stream()
            .flatMapToLong(base -> lastWholeTime(place, base, until).stream())
            .findFirst());
  }

  /** Newest first. */
  private List<BaseName> basesBefore(Place place) {
    return timeline.bases().subList(0, timeline.bases().indexOf(place.base()) + 1).reversed();
  }

  private Replay replayTo(Place place, BaseName base) {
    return new Replay(archive, timeline, base, place.position());
  }

  private Moment moment(Replay replay) {
    List<String> names = new ArrayList<>();
    SideBySide.map(replay.image().tables().stream(), this::filesOf).forEach(names::addAll);
    SideBySide.forEach(names, this::requireSound);
    // These can be gathered again, so they are not worth a refusal.
    replay.base().controllersFiles().stream()
        .filter(name -> objects.damageTo(name).isEmpty())
        .forEach(names::add);
    return new Moment(
        replay.image(),
        Instant.ofEpochMilli(replay.millis()),
        replay.recoveries(),
        replay.base().database(),
        replay.base().administrator(),
        names,
        objects::getWhole);
  }

  private List<String> filesOf(TableLog table) {
    return Archive.interpret("the list of a table's files", () -> tables.of(table));
  }

  private void requireSound(String name) {
    objects
        .damageTo(name)
        .ifPresent(damage -> {
          throw Archive.damage(damage);
        });
  }

  private IllegalArgumentException refusal(String why, OptionalLong last) {
    return new IllegalArgumentException(
        "the backup in %s %s; %s"
            .formatted(
                archive,
                why,
                last.isPresent()
                    ? "the last time that it can give is " + Instant.ofEpochMilli(last.getAsLong())
                    : "it can give no earlier time"));
  }

  private OptionalLong lastWholeTime(Place place, BaseName base, long until) {
    Optional<Replay> replay = Archive.ifSound(() -> replayTo(place, base));
    if (replay.isEmpty()) {
      return OptionalLong.empty();
    }
    WholeTimes times = new WholeTimes(replay.get().image());
    try {
      replay.get().runUntil(until, times);
    } catch (BlobException e) {
      var _ = Archive.damageIn(e);
    }
    return times.last;
  }

  /** Follows which tables lack a file. */
  private final class WholeTimes implements Replay.Observer {
    private final CatalogImage image;
    private final Set<Long> broken = new HashSet<>();
    private OptionalLong last = OptionalLong.empty();

    WholeTimes(CatalogImage image) {
      this.image = image;
      image.tables().forEach(this::check);
    }

    private void check(TableLog table) {
      boolean whole =
          Archive.ifSound(
                  () -> {
                    SideBySide.forEach(filesOf(table), Recovery.this::requireSound);
                    return table;
                  })
              .isPresent();
      var _ = whole ? broken.remove(table.head().id()) : broken.add(table.head().id());
    }

    @Override
    public void tookEffect(Command command) {
      Archive.interpret("a commit", () -> NamedFiles.by(command))
          .forEach(roots -> image.table(roots.tableId()).ifPresent(this::check));
    }

    @Override
    public void reached(long millis) {
      if (broken.stream().allMatch(id -> image.table(id).isEmpty())) {
        broken.clear();
        last = OptionalLong.of(millis);
      }
    }
  }
}
