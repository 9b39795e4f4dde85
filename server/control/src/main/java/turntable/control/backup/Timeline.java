package turntable.control.backup;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.Origin;
import turntable.catalog.api.Sighting;
import turntable.control.backup.Archive.BaseName;
import turntable.control.backup.Archive.Head;
import turntable.controlapi.ContinuousBackup.Gap;
import turntable.net.Transport;
import turntable.table.TableHistory;

/** Which runs of a backup follow each other, and the bases among them, as read at one moment. */
public final class Timeline {
  /** A number that rises, and a draw that tells rivals apart. */
  private static final Pattern RUN = Pattern.compile("[0-7][0-9a-f]{15}-[0-9a-f]{16}");

  private static final char AFTER_SLASH = '/' + 1;

  /**
   * A run's part in the timeline.
   *
   * @param head null if it is damaged
   * @param handedOverAt the position from which the next run goes on, if one does
   */
  record Span(String run, @Nullable Head head, long handedOverAt) {
    static final long NEVER = Long.MAX_VALUE;
  }

  private final Archive archive;
  private final NavigableMap<String, Optional<Head>> runs = new TreeMap<>();

  /** These two have the oldest first. */
  private final List<Span> spans = new ArrayList<>();

  private final List<BaseName> bases;

  /**
   * Whether a base has had a head, and none is left. A base that is later than every run is a first
   * copy whose head is still to come, or never came.
   */
  private final boolean hasLostOwner;

  public Timeline(Archive archive) {
    this.archive = archive;
    archive.requireKnownFormat();
    List<BaseName> stored =
        archive
            .folder()
            .list(Archive.BASES)
            .flatMap(name -> BaseName.parse(name).stream())
            .toList();
    // A run writes its head before any log, so log without a head shows damage.
    String newest = runsIn(archive, Archive.HEADS, "").reduce("", (_, later) -> later);
    // Without any head, the log since the first base tells whether there ever was one.
    Optional<String> firstBase =
        stored.stream().map(BaseName::run).findFirst().filter(_ -> newest.isEmpty());
    List<String> headless =
        Stream.concat(Stream.of(newest + AFTER_SLASH), firstBase.stream())
            .flatMap(after -> runsIn(archive, Archive.LOG, after).limit(1))
            .toList();
    SideBySide.map(
            Stream.concat(runsIn(archive, Archive.HEADS, ""), headless.stream()).distinct(),
            run ->
                Map.entry(
                    run, Archive.ifSound(() -> archive.read(Archive.HEADS + run, Archive.HEAD))))
        .forEach(run -> runs.put(run.getKey(), run.getValue()));
    trace();
    hasLostOwner =
        newestHead().isEmpty()
            && stored.stream().anyMatch(base -> runs.ceilingKey(base.run()) != null);
    bases = stored.stream().filter(base -> indexOf(base) >= 0).toList();
  }

  static boolean isRun(String word) {
    return RUN.matcher(word).matches();
  }

  /** The run of each file in a folder, after a name. */
  static Stream<String> runsIn(Archive archive, String folder, String after) {
    return archive
        .folder()
        .list(folder, folder + after)
        .map(name -> name.split("/", -1)[1])
        .filter(Timeline::isRun);
  }

  /** A deposed controller may have come further than its successor has yet. */
  private @Nullable String tip() {
    if (runs.isEmpty() || runs.lastEntry().getValue().isEmpty()) {
      return runs.isEmpty() ? null : runs.lastKey();
    }
    // An earlier release could let two clusters in, and then the newest run's went on.
    Origin owner = newestHead().orElseThrow().seen().origin();
    return runs.keySet().stream()
        .filter(run ->
            runs.getOrDefault(run, Optional.empty())
                .filter(head -> !head.seen().origin().contradicts(owner))
                .isPresent())
        .max(
            Comparator.comparing(
                    (String run) -> runs.getOrDefault(run, Optional.empty()).orElseThrow(),
                    Comparator.comparingInt(Head::recoveries).thenComparingLong(Head::position))
                .thenComparing(Comparator.naturalOrder()))
        .orElseThrow();
  }

  private void trace() {
    long handedOverAt = Span.NEVER;
    for (String run = tip(); run != null; ) {
      Head head = headOf(run);
      spans.addFirst(new Span(run, head, handedOverAt));
      String earlier = head == null ? runs.lowerKey(run) : head.earlier();
      handedOverAt = head != null && head.continues() ? head.startPosition() : Span.NEVER;
      run = earlier != null && earlier.compareTo(run) < 0 ? earlier : null;
    }
  }

  private @Nullable Head headOf(String run) {
    return runs.getOrDefault(run, Optional.empty()).orElse(null);
  }

  private int indexOf(BaseName base) {
    for (int i = 0; i < spans.size(); i++) {
      if (spans.get(i).run().equals(base.run()) && base.position() <= spans.get(i).handedOverAt()) {
        return i;
      }
    }
    return -1;
  }

  Optional<Span> last() {
    return spans.isEmpty() ? Optional.empty() : Optional.of(spans.getLast());
  }

  List<BaseName> bases() {
    return bases;
  }

  /** The runs whose logs follow a base without a gap. */
  List<Span> from(BaseName base) {
    int first = indexOf(base);
    int last = first;
    while (spans.get(last).handedOverAt() != Span.NEVER) {
      last++;
    }
    return spans.subList(first, last + 1);
  }

  /**
   * From where the log after one base ends to the next base. A run without a head vouches for
   * nothing.
   */
  List<Gap> gaps() {
    List<Gap> gaps = new ArrayList<>();
    for (int i = 0; i + 1 < bases.size(); i++) {
      BaseName next = bases.get(i + 1);
      Span end = from(bases.get(i)).getLast();
      long reached =
          end.head() != null && vouchesForItsTime(end)
              ? end.head().millis()
              : Math.min(bases.get(i).millis(), next.millis() - 1);
      if (indexOf(next) > spans.indexOf(end) && reached < next.millis()) {
        gaps.add(new Gap(reached, next.millis()));
      }
    }
    return gaps;
  }

  /** Where the log after a base ends, if it does not lead to the next base. */
  @Nullable Head headBeforeGap(BaseName base, BaseName next) {
    Span end = from(base).getLast();
    Head head = end.head();
    return head != null && indexOf(next) > spans.indexOf(end) && breaksOff(head, next)
        ? head
        : null;
  }

  private boolean breaksOff(Head end, BaseName next) {
    Head later = headOf(next.run());
    return end.position() < next.position()
        || (later != null && later.recoveries() > end.recoveries());
  }

  /**
   * False if the clock was set back in the gap after it, since its time would then hide the gap.
   */
  boolean vouchesForItsTime(Span end) {
    Head head = end.head();
    return head != null
        && bases.stream()
            .filter(base -> base.run().compareTo(end.run()) > 0)
            .findFirst()
            .filter(next -> breaksOff(head, next) && Fall.isBetween(head.millis(), next.millis()))
            .isEmpty();
  }

  String nameForNextRun() {
    long number =
        Stream.concat(runs.keySet().stream(), runsIn(archive, Archive.CLAIMS, ""))
            .mapToLong(run -> Archive.numberIn(run.substring(0, 16)))
            .max()
            .orElse(0);
    return Archive.digits(number + 1)
        + "-"
        + Archive.digits(ThreadLocalRandom.current().nextLong());
  }

  /** The newest head that can be read. */
  Optional<Head> newestHead() {
    return runs.reversed().values().stream().flatMap(Optional::stream).findFirst();
  }

  /** Refuses the backup of another cluster, which a restored one or a copy is too. */
  public void requireOwn(CatalogClient catalog) {
    if (hasLostOwner) {
      throw new IllegalStateException(
          archive + " is too damaged to tell whose backup it is; use a new destination");
    }
    if (isAnothers(catalog)) {
      throw belongsToAnother();
    }
  }

  IllegalStateException belongsToAnother() {
    return new IllegalStateException(
        archive
            + " holds the backup of another cluster; a restored cluster or a copy needs a destination of its own");
  }

  /** By the heads that were read, and by the claims as they are now. */
  boolean isAnothers(CatalogClient catalog) {
    Stream<Sighting> claims =
        runsIn(archive, Archive.CLAIMS, "")
            .flatMap(run ->
                Archive.ifSound(() -> archive.read(Archive.CLAIMS + run, Archive.CLAIM)).stream());
    Stream<Head> heads = Stream.concat(newestHead().stream(), last().map(Span::head).stream());
    return Stream.concat(heads.map(Head::seen), claims)
        .map(seen -> fateOf(seen, catalog))
        .anyMatch(fate -> fate == Sighting.Fate.MISSING || fate == Sighting.Fate.FOREIGN);
  }

  static Sighting.Fate fateOf(Sighting earlier, CatalogClient catalog) {
    Transport.await(catalog.readPoint(new long[0], TableHistory.deadline()));
    return earlier.fateIn(
        sighting(catalog), seen -> Transport.await(catalog.holds(seen, TableHistory.deadline())));
  }

  /** Covers every read point that the client has had. */
  static Sighting sighting(CatalogClient catalog) {
    return catalog
        .witness()
        .current()
        .orElseThrow(() -> new IllegalStateException("the catalog has not said how far it is"));
  }
}
