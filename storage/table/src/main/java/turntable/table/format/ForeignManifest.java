package turntable.table.format;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import turntable.blob.ForeignStore;
import turntable.lake.DeleteFile;
import turntable.lake.LakeFile;

/** Some of an adopted table's files, in the order of their rows' ids. */
public record ForeignManifest(List<Data> files, List<Deletes> deletes) {
  public static final Envelope<ForeignManifest> STORED =
      new Envelope<>(ForeignManifest.class, "manifest of an adopted table");

  /** A snapshot that changes one file writes this many entries again, about 100 kB. */
  public static final int MAX_FILES = 256;

  /** One state of a file. {@code rows} counts those that are deleted. */
  public record Named(String location, long size, String version, long rows) {
    static Named of(ForeignStore.Entry entry, long rows) {
      return new Named(entry.location(), entry.size(), entry.version(), rows);
    }

    public ForeignStore.Entry entry() {
      return new ForeignStore.Entry(location, size, version);
    }
  }

  /** {@code facts} are {@link StoredFacts}, and {@code deletes} places in the manifest's list. */
  public record Data(Named file, long idBase, byte[] facts, int[] deletes) {
    public long endId() {
      return idBase + file.rows();
    }
  }

  public record Deletes(Named file, List<ForeignColumn.StoredField> key) {
    static Deletes of(DeleteFile file) {
      return new Deletes(
          Named.of(file.entry(), file.rows()),
          file.key().stream().map(ForeignColumn.StoredField::of).toList());
    }

    DeleteFile toFile() {
      return new DeleteFile(
          file.entry(), file.rows(), key.stream().map(ForeignColumn.StoredField::toField).toList());
    }
  }

  public static ForeignManifest of(List<LakeFile> files) {
    Map<DeleteFile, Integer> places = new LinkedHashMap<>();
    List<Data> data = new ArrayList<>();
    for (LakeFile file : files) {
      data.add(
          new Data(
              Named.of(file.entry(), file.rows()),
              file.idBase(),
              StoredFacts.toBytes(file.facts()),
              file.deletes().stream()
                  .mapToInt(each -> places.computeIfAbsent(each, _ -> places.size()))
                  .toArray()));
    }
    return new ForeignManifest(data, places.keySet().stream().map(Deletes::of).toList());
  }

  /** One of its files. Its facts take several times as much room as the rest. */
  public LakeFile decode(Data data, boolean withFacts) {
    return new LakeFile(
        data.file().entry(),
        data.file().rows(),
        data.idBase(),
        withFacts ? StoredFacts.fromBytes(data.facts()) : Map.of(),
        Arrays.stream(data.deletes()).mapToObj(place -> deletes.get(place).toFile()).toList());
  }
}
