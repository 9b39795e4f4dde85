package turntable.lake.source;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.blob.BlobException;
import turntable.blob.ForeignStore;
import turntable.blob.ForeignStore.Entry;
import turntable.lake.Fact;
import turntable.lake.FileErrors;
import turntable.lake.LakeColumn;
import turntable.lake.LakeFile;
import turntable.lake.LakeSnapshot;
import turntable.lake.StoredFile;
import turntable.parquet.Bounds;
import turntable.parquet.Field;
import turntable.parquet.Holding;
import turntable.parquet.Host;
import turntable.parquet.ParquetFile;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.SqlType;

/**
 * A folder of Parquet files, perhaps with Hive's partitions, described from its listing and the
 * files' footers. Columns go by name. A path's value wins over a column of that name in the file,
 * as it does in Hive, Spark and DuckDB. A file that was written again is a new file.
 */
public final class FolderSource {
  /** A Parquet file starts with this, and ends with it once it is finished. */
  private static final String MAGIC = "PAR1";

  /** A file without its end that nobody has written to for this long counts as damaged. */
  private static final Duration ABANDONED_AFTER = Duration.ofMinutes(1);

  /** What a footer says, with the facts by column name. */
  private record Found(Entry entry, long rows, List<Field> fields, Map<String, List<Fact>> facts) {
    boolean has(String column) {
      return fields.stream().anyMatch(field -> field.name().equals(column));
    }
  }

  /**
   * The data files of a folder at one time, in order of name.
   *
   * @param empty have no bytes. Writers leave such files, and make them before they write.
   * @param unfinished see {@link JobMarks#unfinished}
   */
  public record Listing(
      List<Entry> files,
      Set<String> empty,
      Map<String, Instant> unfinished,
      Map<String, Instant> writtenAt) {
    private boolean isWrittenAfter(Entry file, Instant time) {
      return requireNonNull(writtenAt.get(file.location())).isAfter(time);
    }
  }

  private final String folder;
  private final ForeignStore store;
  private final Host host;

  public FolderSource(String location, ForeignStore store, Host host) {
    folder = location.endsWith("/") ? location : location + "/";
    this.store = store;
    this.host = host;
  }

  public LakeSnapshot describe(LakeSnapshot previous) {
    return describe(list(), previous);
  }

  public Listing list() {
    JobMarks marks = new JobMarks();
    List<ForeignStore.Dated> dated =
        FileErrors.list(
            folder,
            store,
            file -> {
              marks.note(pathOf(file.entry()), file.writtenAt());
              return HivePaths.isData(pathOf(file.entry()));
            });
    List<Entry> all =
        dated.stream()
            .map(ForeignStore.Dated::entry)
            .sorted(Comparator.comparing(Entry::location))
            .toList();
    return new Listing(
        all.stream().filter(file -> file.size() > 0).toList(),
        all.stream().filter(file -> file.size() == 0).map(Entry::location).collect(toSet()),
        marks.unfinished(),
        dated.stream()
            .collect(
                toMap(
                    file -> file.entry().location(),
                    ForeignStore.Dated::writtenAt,
                    (first, _) -> first)));
  }

  public LakeSnapshot describe(Listing listing, LakeSnapshot previous) {
    for (LakeFile file : previous.files()) {
      if (listing.empty().contains(file.location())) {
        throw FileErrors.named(
            file.location(), new SqlException(SqlState.IO_ERROR, "it had rows, and is now empty"));
      }
    }
    // A new table has no earlier state to stay at.
    if (!previous.columns().isEmpty()) {
      listing.unfinished().forEach((job, over) -> requireUnchanged(job, over, listing, previous));
    }
    List<Found> files;
    try {
      files = find(listing.files(), previous);
    } catch (SqlException e) {
      if (FileErrors.isLasting(e)
          && !previous.columns().isEmpty()
          && lacksOnlyOpenFiles(listing, previous)) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE, "a file is still being written: " + e.getMessage());
      }
      throw e;
    }
    List<Field> stored = previous.columns().stream().map(LakeColumn::field).toList();
    try {
      stored = union(stored, files);
    } catch (SqlException conflict) {
      if (stored.isEmpty()) {
        throw conflict;
      }
      // A type may be that of NULLs, or of a file that has gone. Only the footers can tell,
      // and one of them mostly does.
      Stream<Found> probe =
          files.stream()
              .filter(file -> file.fields().isEmpty())
              .limit(1)
              .map(file -> footerOf(file.entry(), new HashMap<>()));
      union(List.of(), Stream.concat(probe, files.stream()).toList());
      files = find(listing.files(), LakeSnapshot.NONE);
      stored = afresh(stored, files);
    }
    if (files.isEmpty() && previous.columns().isEmpty()) {
      throw new SqlException(SqlState.IO_ERROR, "\"" + folder + "\" holds no Parquet file");
    }
    List<Map<String, String>> partitions = partitionsOf(files);
    Map<String, LakeColumn> columns = new HashMap<>();
    List<LakeColumn> ordered = numbered(withPartitions(stored, partitions));
    ordered.forEach(column -> columns.put(column.name(), column));
    Succession next = new Succession(previous);
    Map<String, Boolean> storedEarlier = new HashMap<>();
    Map<String, Boolean> padded = new HashMap<>();
    for (int i = 0; i < files.size(); i++) {
      Found file = files.get(i);
      Map<Integer, List<Fact>> facts = new HashMap<>();
      file.facts()
          .forEach((name, known) -> facts.put(requireNonNull(columns.get(name)).id(), known));
      partitions
          .get(i)
          .forEach((name, text) -> {
            LakeColumn column = requireNonNull(columns.get(name));
            // Of the files that are known already, one footer speaks for all.
            BooleanSupplier isStored =
                () ->
                    file.fields().isEmpty()
                        ? storedEarlier.computeIfAbsent(
                            name, _ -> readFooter(file.entry(), new HashMap<>()).has(name))
                        : file.has(name);
            BooleanSupplier maySpell =
                () ->
                    (column.type().equals(SqlType.INT8)
                            && padded.computeIfAbsent(
                                name, _ -> isEvenlyPadded(name, partitions, previous)))
                        || isStored.getAsBoolean();
            Fact value =
                FileErrors.naming(
                    file.entry().location(),
                    () ->
                        new Fact.Constant(
                            PartitionValues.valueOf(name, text, column.type(), maySpell)));
            facts.put(column.id(), List.of(value));
          });
      next.add(file.entry(), file.rows(), facts, List.of());
    }
    return next.finish(0, ordered);
  }

  /** Files that have just gone count too, so that 007 does not take the place of 7. */
  private boolean isEvenlyPadded(
      String column, List<Map<String, String>> partitions, LakeSnapshot previous) {
    Stream<Map<String, String>> earlier =
        previous.files().stream()
            .filter(file -> file.location().startsWith(folder))
            .map(file -> HivePaths.partitionOf(pathOf(file.entry())));
    return PartitionValues.areEvenlyPadded(
        Stream.concat(partitions.stream(), earlier)
            .flatMap(partition -> Stream.ofNullable(partition.get(column)))
            .collect(toSet()));
  }

  /** Whether {@code previous} has just the finished files, so that the source has not moved on. */
  private boolean lacksOnlyOpenFiles(Listing listing, LakeSnapshot previous) {
    Set<Entry> added = new HashSet<>(listing.files());
    for (LakeFile file : previous.files()) {
      if (!added.remove(file.entry())) {
        return false;
      }
    }
    Instant abandoned = Instant.now().minus(ABANDONED_AFTER);
    return added.stream().allMatch(file -> listing.isWrittenAfter(file, abandoned) && isOpen(file));
  }

  private boolean isOpen(Entry file) {
    try {
      return file.size() >= MAGIC.length()
          && hasMagic(file, 0)
          && (file.size() == MAGIC.length() || !hasMagic(file, file.size() - MAGIC.length()));
    } catch (SqlException _) {
      // A file that has grown since the listing cannot be read.
      return hasGrown(file);
    }
  }

  private boolean hasGrown(Entry file) {
    try {
      return store.stat(file.location()).size() > file.size();
    } catch (BlobException _) {
      return false;
    }
  }

  private boolean hasMagic(Entry file, long position) {
    byte[] found = new byte[MAGIC.length()];
    new StoredFile(store, file).read(position, found, 0, found.length);
    return new String(found, US_ASCII).equals(MAGIC);
  }

  private void requireUnchanged(String job, Instant over, Listing listing, LakeSnapshot previous) {
    Predicate<Entry> isOfJob = file -> pathOf(file).startsWith(job);
    Set<Entry> now = listing.files().stream().filter(isOfJob).collect(toSet());
    previous.files().stream()
        .map(LakeFile::entry)
        .filter(isOfJob)
        .forEach(file -> {
          if (!now.remove(file)) {
            throw unfinished(job);
          }
        });
    now.removeIf(file -> listing.isWrittenAfter(file, over));
    // A snapshot leaves out the files that have no rows.
    if (now.stream().anyMatch(file -> footerOf(file, new HashMap<>()).rows() > 0)) {
      throw unfinished(job);
    }
  }

  private SqlException unfinished(String job) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "a job has not finished; if it has failed, remove any files that are its own, and \"%s%s_temporary\""
            .formatted(folder, job));
  }

  private Found footerOf(Entry entry, Map<List<Field>, List<Field>> schemas) {
    return FileErrors.naming(entry.location(), () -> readFooter(entry, schemas));
  }

  private String pathOf(Entry file) {
    return file.location().substring(folder.length());
  }

  private List<Found> find(List<Entry> entries, LakeSnapshot previous) {
    Map<Entry, LakeFile> known =
        previous.files().stream().collect(toMap(LakeFile::entry, file -> file));
    Map<List<Field>, List<Field>> schemas = new ConcurrentHashMap<>();
    return Succession.askForEach(
        entries,
        entry -> {
          LakeFile file = known.get(entry);
          Found found = file == null ? footerOf(entry, schemas) : recall(file, previous.columns());
          host.reserve(Succession.bytesOf(found.facts(), 0));
          return found;
        },
        host);
  }

  private static Found recall(LakeFile file, List<LakeColumn> columns) {
    Map<String, List<Fact>> facts =
        columns.stream()
            .filter(column -> file.facts().containsKey(column.id()))
            .collect(toMap(LakeColumn::name, column -> file.factsOf(column.id())));
    return new Found(file.entry(), file.rows(), List.of(), facts);
  }

  /** Files with one schema share one list of {@code schemas}. */
  private Found readFooter(Entry entry, Map<List<Field>, List<Field>> schemas) {
    Holding memory = new Holding(host);
    try {
      ParquetFile file = ParquetFile.open(new StoredFile(store, entry), memory);
      List<Field> fields =
          IntStream.range(0, file.columnNames().size()).mapToObj(file::field).toList();
      Map<String, List<Fact>> facts = new HashMap<>();
      for (Field field : fields) {
        file.requireReadableTimes(field);
        Bounds bounds = file.bounds(Shapes.settled(field));
        if (bounds != null) {
          facts.put(field.name(), List.of(new Fact.Within(bounds)));
        }
      }
      return new Found(entry, file.rows(), schemas.computeIfAbsent(fields, same -> same), facts);
    } finally {
      memory.resize(0);
    }
  }

  private List<Map<String, String>> partitionsOf(List<Found> files) {
    List<Map<String, String>> partitions = new ArrayList<>();
    for (Found file : files) {
      String location = file.entry().location();
      partitions.add(
          FileErrors.naming(location, () -> HivePaths.partitionOf(pathOf(file.entry()))));
      Set<String> expected = partitions.getFirst().keySet();
      if (!partitions.getLast().keySet().equals(expected)) {
        throw FileErrors.named(
            location,
            SqlException.unsupported(
                "a path that is not partitioned by " + expected + ", as others are,"));
      }
    }
    return partitions;
  }

  /** A folder cannot say that it has dropped a column, so every earlier one stays. */
  private static List<Field> union(List<Field> earlier, List<Found> files) {
    List<Field> fields = earlier;
    for (Found file : files) {
      List<Field> before = fields;
      fields =
          FileErrors.naming(file.entry().location(), () -> Shapes.union(before, file.fields()));
    }
    return fields;
  }

  /** The earlier columns keep their places, and also their types where the files go with those. */
  private static List<Field> afresh(List<Field> earlier, List<Found> files) {
    List<Field> found = union(List.of(), files);
    return Shapes.union(
        earlier.stream()
            .map(field ->
                Shapes.goesWith(field, found) ? field : Field.named(field.name(), Shapes.OF_NULLS))
            .toList(),
        found);
  }

  private static List<Field> withPartitions(
      List<Field> fields, List<Map<String, String>> partitions) {
    List<Field> all = new ArrayList<>(fields.stream().map(Shapes::settled).toList());
    for (String name : partitions.isEmpty() ? Set.<String>of() : partitions.getFirst().keySet()) {
      if (all.stream().noneMatch(field -> field.name().equals(name))) {
        List<String> texts =
            partitions.stream().map(each -> requireNonNull(each.get(name))).distinct().toList();
        all.add(Field.named(name, new Field.Scalar(PartitionValues.typeOf(texts))));
      }
    }
    return all;
  }

  /** Columns are only ever added at the end, so their places serve as ids. */
  private static List<LakeColumn> numbered(List<Field> fields) {
    return IntStream.range(0, fields.size())
        .mapToObj(i -> new LakeColumn(i + 1, fields.get(i), false))
        .toList();
  }
}
