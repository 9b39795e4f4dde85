package turntable.adoption;

import static java.util.Comparator.comparing;
import static turntable.lake.FileErrors.list;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadata.MetadataLogEntry;
import org.jspecify.annotations.Nullable;
import turntable.blob.ForeignStore;
import turntable.blob.ForeignStore.Dated;
import turntable.lake.LakeFile;
import turntable.lake.LakeSnapshot;
import turntable.lake.source.IcebergSource;
import turntable.parquet.Host;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Finds a metadata file that is later than the one by which a table was adopted. Writers name and
 * number them as they like, so only the contents tell. Any thread may use it.
 */
final class LaterFiles {
  /** S3 refuses a client whose clock is further off than this. */
  static final Duration CLOCKS_DIFFER = Duration.ofMinutes(15);

  private static final Pattern NUMBERED = Pattern.compile("/v?([0-9]{1,7})[-.][^/]*$");

  /** About 10 MB. */
  private static final int MAX_VERDICTS = 100_000;

  /** By the fingerprint of both files, so that a look at a source that stands still reads none. */
  private final Map<Long, Boolean> verdicts =
      Collections.synchronizedMap(
          new LinkedHashMap<>() {
            @Override
            protected boolean removeEldestEntry(Map.Entry<Long, Boolean> eldest) {
              return size() > MAX_VERDICTS;
            }
          });

  /** The newest in and below {@code folder}, or null. */
  @Nullable String newest(TableMetadata own, String folder, ForeignStore store, Host host) {
    Set<String> earlier =
        own.previousFiles().stream()
            .map(entry -> TableFolder.plain(entry.file()))
            .collect(Collectors.toSet());
    String place = TableFolder.plain(own.metadataFileLocation());
    Instant since = Instant.ofEpochMilli(own.lastUpdatedMillis()).minus(CLOCKS_DIFFER);
    List<Dated> files = metadataIn(folder, store, since);
    // Unless the file itself is among them, the writer's clock says nothing about the store's.
    if (files.stream().noneMatch(file -> placeOf(file).equals(place))) {
      files = metadataIn(folder, store, Instant.MIN);
    }
    Dated adopted =
        files.stream().filter(file -> placeOf(file).equals(place)).findFirst().orElse(null);
    return files.stream()
        .filter(file -> !placeOf(file).equals(place) && !earlier.contains(placeOf(file)))
        .sorted(comparing(Dated::writtenAt).thenComparing(LaterFiles::placeOf).reversed())
        .filter(file -> isLater(file, adopted, own, store, host))
        .map(file -> file.entry().location())
        .findFirst()
        .orElse(null);
  }

  /** A writer may keep its later metadata anywhere, and then only its data shows. */
  static void requireNoLaterData(SourceState source, Supplier<LakeSnapshot> shown) {
    String folder = source.folder();
    String place = TableFolder.plain(source.adoption().path().getFirst());
    Instant committed =
        list(folder, source.store(), file -> placeOf(file).equals(place)).stream()
            .map(Dated::writtenAt)
            .findFirst()
            .orElse(Instant.MAX);
    List<Dated> later =
        list(
            folder,
            source.store(),
            file ->
                file.entry().location().endsWith(".parquet")
                    && file.writtenAt().isAfter(committed));
    if (later.isEmpty()) {
      return;
    }
    Set<String> own =
        shown.get().files().stream()
            .flatMap(LakeFile::entries)
            .map(file -> TableFolder.plain(file.location()))
            .collect(Collectors.toSet());
    for (Dated file : later) {
      if (!own.contains(placeOf(file))) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "\"%s\" is newer than the metadata file, so the source may have a later one; adopt that first, or remove this file if it was never committed"
                .formatted(file.entry().location()));
      }
    }
  }

  private static String placeOf(Dated file) {
    return TableFolder.plain(file.entry().location());
  }

  static boolean isMetadata(String location) {
    return location.endsWith(".metadata.json") || location.endsWith(".metadata.json.gz");
  }

  private static List<Dated> metadataIn(String folder, ForeignStore store, Instant since) {
    return list(
        folder,
        store,
        file -> isMetadata(file.entry().location()) && !file.writtenAt().isBefore(since));
  }

  private boolean isLater(
      Dated dated, @Nullable Dated adopted, TableMetadata own, ForeignStore store, Host host) {
    ForeignStore.Entry file = dated.entry();
    long key =
        Fingerprint.of(
            Stream.of(own.metadataFileLocation(), own.lastUpdatedMillis(), own.uuid(), file)
                .map(String::valueOf));
    Boolean known = verdicts.get(key);
    if (known == null) {
      try {
        known = follows(IcebergSource.metadataIn(file.location(), store, host), own);
      } catch (SqlException e) {
        if (e.state() != SqlState.DATA_CORRUPTED) {
          throw e;
        }
        // It may be half written, unless a writer left it behind before the adopted one.
        known = adopted == null || !precedes(dated, adopted);
      }
      verdicts.put(key, known);
    }
    return known;
  }

  /** A copy changes times, and a writer may number afresh, so both must agree. */
  private static boolean precedes(Dated file, Dated other) {
    Matcher number = NUMBERED.matcher(file.entry().location());
    Matcher otherNumber = NUMBERED.matcher(other.entry().location());
    return file.writtenAt().isBefore(other.writtenAt())
        && number.find()
        && otherNumber.find()
        && Integer.parseInt(number.group(1)) < Integer.parseInt(otherNumber.group(1));
  }

  /** Whether the log of {@code later} has the file of {@code earlier}, under whatever name. */
  static boolean logs(TableMetadata later, TableMetadata earlier) {
    String place = TableFolder.plain(earlier.metadataFileLocation());
    return later.previousFiles().stream()
        .anyMatch(entry ->
            TableFolder.plain(entry.file()).equals(place)
                || (entry.timestampMillis() == earlier.lastUpdatedMillis()
                    && entry.timestampMillis() != later.lastUpdatedMillis()));
  }

  private static boolean follows(TableMetadata other, TableMetadata own) {
    boolean newer = other.lastUpdatedMillis() > own.lastUpdatedMillis();
    if (!Objects.equals(other.uuid(), own.uuid())) {
      return newer && TableFolder.plain(other.location()).equals(TableFolder.plain(own.location()));
    }
    if (logs(other, own) || logs(own, other)) {
      return logs(other, own);
    }
    // Of two commits on one file only one succeeds, and the operator has said which.
    MetadataLogEntry parent = parentOf(own);
    if (parent != null && parent.equals(parentOf(other))) {
      return false;
    }
    return newer || other.lastSequenceNumber() > own.lastSequenceNumber();
  }

  private static @Nullable MetadataLogEntry parentOf(TableMetadata metadata) {
    return metadata.previousFiles().isEmpty() ? null : metadata.previousFiles().getLast();
  }
}
