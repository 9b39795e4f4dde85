package turntable.controlapi;

import java.time.Duration;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.net.Method;
import turntable.net.codec.Codec;
import turntable.sql.schema.StoredObject;

/**
 * Where an adopted table comes from. It is one of the table's marks, so it goes wherever the table
 * does, and with it. Which snapshot the table shows is in its contents.
 *
 * @param lake its name among the {@link Lakes}
 * @param path a catalog's namespace and the table's name there, or else one location
 * @param uuid the Iceberg table's own, which tells it from a later one of the same name
 * @param root no file outside this folder is read
 * @param taken null while the table is followed
 */
public record Adoption(
    Kind kind, String lake, List<String> path, String uuid, String root, @Nullable Taken taken) {
  /** The cluster version from which there are adopted tables. */
  public static final int SINCE = 7;

  /** Takes the ids of adopted tables. */
  public static final Method<long[], Statuses> STATUS =
      Method.of("adoption.status", long[].class, Statuses.class);

  /** Takes the ids of followed tables, and gives those that may not be read as current. */
  public static final Method<long[], Behinds> BEHIND =
      Method.of("adoption.behind", long[].class, Behinds.class);

  /** A table passes for current this long without a look, which outlasts a controller's restart. */
  public static final Duration UNWATCHED_LIMIT = Duration.ofMinutes(1);

  /** A table that is taken over keeps its mark as a partition, which is a view. */
  public static final List<Entry.Kind> KINDS = List.of(Entry.Kind.TABLE, Entry.Kind.VIEW);

  public static final String UNWATCHED = "no controller is running, so the source is not watched";

  /** Its last word is the version of the format. */
  private static final String MARK = "adopted 1 ";

  private static final Codec<Adoption> CODEC = Codec.of(Adoption.class, 1);

  public enum Kind {
    CATALOG,
    METADATA_FILE,
    FOLDER
  }

  /**
   * The source as the take-over found it.
   *
   * @param tag keeps the snapshot from expiring there, unless it is null
   */
  public record Taken(long snapshotId, long state, @Nullable String tag) {}

  /**
   * {@code snapshotId} is 0 if the source has none. {@code lagSeconds} is the time since the table
   * was last seen to have all of its source, if this controller has seen that.
   */
  public record Status(
      long tableId, long snapshotId, @Nullable String error, @Nullable Double lagSeconds) {}

  public record Statuses(List<Status> all) {}

  /** {@code movedOn} if the source is known to have changed, and not just out of reach. */
  public record Behind(long tableId, String reason, boolean movedOn) {}

  public record Behinds(List<Behind> all) {}

  public static @Nullable Adoption of(StoredObject.Rel table) {
    for (String option : table.options()) {
      if (option.startsWith(MARK)) {
        return CODEC.fromBytes(Base64.getDecoder().decode(option.substring(MARK.length())));
      }
    }
    return null;
  }

  /** A mark has no equals sign, so this one goes without padding. */
  public StoredObject.Rel marking(StoredObject.Rel table) {
    String mark = MARK + Base64.getEncoder().withoutPadding().encodeToString(CODEC.toBytes(this));
    return table
        .withOptions(table.options().stream().filter(each -> !each.startsWith(MARK)).toList())
        .marked(mark, true)
        .marked(StoredObject.Rel.FOLLOWED, taken == null);
  }

  public Adoption in(String tableUuid, String newRoot) {
    return new Adoption(kind, lake, path, tableUuid, newRoot, taken);
  }

  public Adoption takenAt(Taken now) {
    return new Adoption(kind, lake, path, uuid, root, now);
  }

  /** As users see it. */
  public String source() {
    return kind == Kind.CATALOG ? lake + " " + String.join(".", path) : path.getFirst();
  }
}
