package turntable.lake.source;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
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

/**
 * A folder of Parquet files, perhaps with Hive's partitions, described from its listing and the
 * files' footers. Columns go by name. A path's value wins over a column of that name in the file,
 * as it does in Hive, Spark and DuckDB. A file that was written again is a new file.
 */
public final class FolderSource {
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
   */
  public record Listing(List<Entry> files, Set<String> empty) {}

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
    List<Entry> all =
        FileErrors.list(folder, store, file -> HivePaths.isData(pathOf(file.entry()))).stream()
            .map(ForeignStore.Dated::entry)
            .sorted(Comparator.comparing(Entry::location))
            .toList();
    return new Listing(
        all.stream().filter(file -> file.size() > 0).toList(),
        all.stream().filter(file -> file.size() == 0).map(Entry::location).collect(toSet()));
  }

  public LakeSnapshot describe(Listing listing, LakeSnapshot previous) {
    for (LakeFile file : previous.files()) {
      if (listing.empty().contains(file.location())) {
        throw FileErrors.named(
            file.location(), new SqlException(SqlState.IO_ERROR, "it had rows, and is now empty"));
      }
    }
    List<Found> files = find(listing.files(), previous);
    if (files.isEmpty() && previous.columns().isEmpty()) {
      throw new SqlException(SqlState.IO_ERROR, "\"" + folder + "\" holds no Parquet file");
    }
    List<Map<String, String>> partitions = partitionsOf(files);
    Map<String, LakeColumn> columns = new HashMap<>();
    List<LakeColumn> ordered = numbered(fieldsOf(previous, files, partitions));
    ordered.forEach(column -> columns.put(column.name(), column));
    Succession next = new Succession(previous);
    Map<String, Boolean> storedEarlier = new HashMap<>();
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
            Fact value =
                FileErrors.naming(
                    file.entry().location(),
                    () ->
                        new Fact.Constant(
                            PartitionValues.valueOf(name, text, column.type(), isStored)));
            facts.put(column.id(), List.of(value));
          });
      next.add(file.entry(), file.rows(), facts, List.of());
    }
    return next.finish(0, ordered);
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
          Found found =
              file == null
                  ? FileErrors.naming(entry.location(), () -> readFooter(entry, schemas))
                  : recall(file, previous.columns());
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
  private static List<Field> fieldsOf(
      LakeSnapshot previous, List<Found> files, List<Map<String, String>> partitions) {
    List<Field> fields = previous.columns().stream().map(LakeColumn::field).toList();
    for (Found file : files) {
      List<Field> before = fields;
      fields =
          FileErrors.naming(file.entry().location(), () -> Shapes.union(before, file.fields()));
    }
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
