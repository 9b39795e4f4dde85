package turntable.control.backup;

import java.util.List;
import java.util.stream.Stream;
import turntable.blob.BlobStore;

/** A folder in a store that lets an object be replaced, as S3 does. */
public record BucketFolder(BlobStore store) implements Folder {
  private static final int NAMES_PER_PAGE = 1_000;

  @Override
  public void put(String name, byte[] contents) {
    store.put(name, contents);
  }

  @Override
  public byte[] get(String name) {
    return store.getWhole(name);
  }

  @Override
  public boolean has(String name) {
    int end = name.length() - 1;
    String justBefore = name.substring(0, end) + (char) (name.charAt(end) - 1) + "~";
    return store.list(justBefore, 1).contains(name);
  }

  @Override
  public Stream<String> list(String prefix, String after) {
    return Stream.iterate(
            store.list(after, NAMES_PER_PAGE),
            page -> !page.isEmpty(),
            page ->
                page.getLast().startsWith(prefix)
                    ? store.list(page.getLast(), NAMES_PER_PAGE)
                    : List.of())
        .flatMap(List::stream)
        .filter(name -> name.startsWith(prefix));
  }

  @Override
  public void delete(String name) {
    store.delete(name);
  }

  @Override
  public void close() {
    store.close();
  }

  @Override
  public String toString() {
    return store.toString();
  }
}
