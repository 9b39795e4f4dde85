package turntable.lake;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.blob.ForeignStore;

/**
 * A data file of a snapshot.
 *
 * @param rows counting those that are deleted
 * @param idBase the id of its first row
 * @param facts by column id, for the columns of which anything is known
 * @param deletes those that apply to it
 */
public record LakeFile(
    ForeignStore.Entry entry,
    long rows,
    long idBase,
    Map<Integer, List<Fact>> facts,
    List<DeleteFile> deletes) {
  public LakeFile {
    facts = facts instanceof PackedFacts ? facts : Map.copyOf(facts);
    deletes = List.copyOf(deletes);
  }

  public String location() {
    return entry.location();
  }

  /** Itself, and its delete files. */
  public Stream<ForeignStore.Entry> entries() {
    return Stream.concat(Stream.of(entry), deletes.stream().map(DeleteFile::entry));
  }

  /** The value that all its rows have in a column, as a partition's, if that is known. */
  public Fact.@Nullable Constant constantOf(int columnId) {
    for (Fact fact : factsOf(columnId)) {
      if (fact instanceof Fact.Constant constant) {
        return constant;
      }
    }
    return null;
  }

  public List<Fact> factsOf(int columnId) {
    return facts.getOrDefault(columnId, List.of());
  }
}
