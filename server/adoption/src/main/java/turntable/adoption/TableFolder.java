package turntable.adoption;

import java.nio.file.Files;
import java.util.function.Supplier;
import turntable.blob.ForeignStore;
import turntable.blob.SharedFolder;
import turntable.blob.SharedFolder.Links;

/**
 * The folder outside which no file of a table is read. It is stored as the table's root, whose end
 * says how strictly that holds, in a way that earlier releases read as the same folder.
 *
 * <p>They confined neither S3 nor links, and what they described must stay readable. So a root
 * without such an end still opens those files, but never serves to describe a snapshot.
 */
record TableFolder(String location, Links links) {
  private static final String STRICT = "/./.";
  private static final String LINK = "/././.";

  static TableFolder ofRoot(String root) {
    Links links =
        root.endsWith(LINK)
            ? Links.WITHIN_TARGET
            : root.endsWith(STRICT) ? Links.WITHIN : Links.ANYWHERE;
    return new TableFolder(root.substring(0, root.length() - endOf(links).length()), links);
  }

  /** A folder that is a link when it is chosen may stay one. */
  static TableFolder chosen(String location) {
    String bare = location.replaceFirst("(?<=[^/:])(/\\.?)+$", "");
    boolean isLink = !LakeAccess.isInS3(bare) && Files.isSymbolicLink(SharedFolder.at(bare).root());
    return new TableFolder(
        bare.matches("(file:)?/+") ? "/.." : bare, isLink ? Links.WITHIN_TARGET : Links.WITHIN);
  }

  /** The folder of the Iceberg table that a metadata file belongs to, going by its place alone. */
  static String around(String metadataFile) {
    return parentOf(metadataFile).replaceFirst("(?<!:/)/metadata/$", "/");
  }

  /** It ends with a slash. */
  static String parentOf(String location) {
    return location.substring(0, location.lastIndexOf('/') + 1);
  }

  /** One spelling for each place, with a slash at its end, so that prefixes are folders. */
  static String plain(String location) {
    return location
        .replaceFirst("^s3[an]://", "s3://")
        .replaceFirst("^file:(//)?(?=/)", "")
        .replaceFirst("/*$", "/");
  }

  private static String endOf(Links links) {
    return switch (links) {
      case WITHIN -> STRICT;
      case WITHIN_TARGET -> LINK;
      case ANYWHERE -> "";
    };
  }

  String root() {
    return location + endOf(links);
  }

  boolean isConfined() {
    return links != Links.ANYWHERE;
  }

  ForeignStore open(Supplier<ForeignStore> s3) {
    if (!LakeAccess.isInS3(location)) {
      return new SharedFolder(SharedFolder.at(location).root(), links);
    }
    return isConfined() ? new S3Folder(s3.get(), location) : s3.get();
  }
}
