package turntable.table.format;

import java.util.List;

/** Copies of what a look-up in one index reads of a checkpoint's runs before it reads a page. */
public record IndexGuide(List<Listing> manifests, List<Directory> directories, List<Sorted> small) {
  public static final Envelope<IndexGuide> STORED = new Envelope<>(IndexGuide.class, "index guide");

  public record Listing(FileName file, int bytes, Manifest manifest) {}

  public record Directory(FileName file, IndexDirectory directory) {}

  /** The entries of a run that is too small to store them, which has this root. */
  public record Sorted(FileName file, List<byte[]> entries) {}
}
