package turntable.adoption;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import turntable.blob.ForeignStore;

/** The objects of an S3 service that lie below one folder. Any other is refused. */
record S3Folder(ForeignStore service, String root) implements ForeignStore {
  /** Some servers resolve these parts of a key as a file system does. */
  private static final Pattern UPWARD = Pattern.compile("[/\\\\]\\.\\.([/\\\\]|$)");

  @Override
  public boolean allows(String location) {
    return LakeAccess.isInS3(location)
        && TableFolder.plain(location).startsWith(TableFolder.plain(root))
        && !UPWARD.matcher(location).find();
  }

  private ForeignStore serving(String location) {
    if (!allows(location)) {
      throw ForeignStore.outside(root);
    }
    return service;
  }

  @Override
  public Entry stat(String location) {
    return serving(location).stat(location);
  }

  @Override
  public void requireUnchanged(Entry file) {
    serving(file.location()).requireUnchanged(file);
  }

  @Override
  public List<Dated> list(String folder, Predicate<Dated> wanted) {
    return serving(folder).list(folder, wanted);
  }

  @Override
  public void read(Entry file, long position, byte[] into, int start, int length) {
    serving(file.location()).read(file, position, into, start, length);
  }

  @Override
  public boolean isRemote() {
    return true;
  }
}
