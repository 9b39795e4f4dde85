package turntable.adoption;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.blob.ForeignStore;
import turntable.blob.ForeignStore.Dated;
import turntable.lake.FileErrors;
import turntable.parquet.Host;

/**
 * The files that have lately been written in a source's folder. A writer makes them before its
 * commit shows, so they tell a take-over that one is under way.
 *
 * @param since is well before the take-over began
 */
record WriterTraces(
    String folder, ForeignStore store, Instant since, Set<ForeignStore.Entry> seen) {
  /** Work that has not been committed for this long counts as abandoned. */
  private static final Duration ABANDONED_AFTER = Duration.ofMinutes(1);

  static WriterTraces of(SourceState source) {
    Instant since = Instant.now().minus(LaterFiles.CLOCKS_DIFFER);
    WriterTraces none = new WriterTraces(source.folder(), source.store(), since, Set.of());
    return new WriterTraces(
        source.folder(),
        source.store(),
        since,
        none.recent().stream().map(Dated::entry).collect(Collectors.toSet()));
  }

  /** A file that has been written since this was made, or null. */
  @Nullable String newFile() {
    return firstOf(this::isNew);
  }

  /** Such a file, or else one of a commit that {@code now} does not show yet. */
  @Nullable String unfinishedFile(SourceState now, Host host) {
    Instant abandoned = Instant.now().minus(ABANDONED_AFTER);
    return firstOf(file ->
        isNew(file) || (file.writtenAt().isAfter(abandoned) && now.awaits(file.entry(), host)));
  }

  private boolean isNew(Dated file) {
    return !seen.contains(file.entry());
  }

  private @Nullable String firstOf(Predicate<Dated> test) {
    return recent().stream()
        .filter(test)
        .map(file -> file.entry().location())
        .findFirst()
        .orElse(null);
  }

  /** A tag makes a metadata file, and any other commit shows in the source's state. */
  private List<Dated> recent() {
    return FileErrors.list(
        folder,
        store,
        file ->
            file.writtenAt().isAfter(since)
                && !file.entry().location().matches("(?s).*(metadata\\.json|version-hint)[^/]*"));
  }
}
