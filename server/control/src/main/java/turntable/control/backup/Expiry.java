package turntable.control.backup;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import turntable.control.backup.Archive.Base;
import turntable.control.backup.Archive.BaseName;
import turntable.control.shapes.ShapeArchive;
import turntable.table.format.FileName;

/** Deletes what only times before the retention need. It may be interrupted at any point. */
public record Expiry(Archive archive) {
  /** Keeps every time from this one on. */
  public void keepFrom(long millis) {
    List<BaseName> bases = new Timeline(archive).bases();
    for (int first = bases.size() - 1; first >= 0; first--) {
      BaseName base = bases.get(first);
      if (base.millis() <= millis && isSound(base)) {
        keepOnly(bases.subList(first, bases.size()));
        return;
      }
    }
  }

  private boolean isSound(BaseName name) {
    return Archive.ifSound(
            () -> {
              int parts = archive.read(name.in(Archive.BASES), Archive.BASE).parts();
              for (int i = 0; i < parts; i++) {
                var _ = archive.get(name.ofPart(i));
              }
              return parts;
            })
        .isPresent();
  }

  /**
   * A file that a later time needs is in a base, or else a later command brought it. Then its name
   * is not behind that base's horizon, so this cannot race with shipping.
   */
  private void keepOnly(List<BaseName> kept) {
    Set<String> needed = new HashSet<>();
    long horizon = Long.MAX_VALUE;
    for (BaseName name : kept) {
      Base base =
          Archive.ifSound(() -> archive.read(name.in(Archive.BASES), Archive.BASE)).orElse(null);
      if (base == null) {
        horizon = 0;
      } else {
        needed.addAll(base.files());
        needed.addAll(base.controllersFiles());
        horizon = Math.min(horizon, base.horizon());
      }
    }
    BaseName first = kept.getFirst();
    deleteBefore(first.in(Archive.BASES), Archive.BASES);
    deleteBefore(first.in(Archive.CATALOGS), Archive.CATALOGS);
    deleteBefore(Archive.segment(first.run(), first.position() + 1), Archive.LOG);
    deleteBefore(Fall.nameAt(first.run(), first.position()), Archive.FALLS);
    deleteBefore(Archive.HEADS + first.run(), Archive.HEADS);
    long behind = horizon;
    delete(
        Archive.OBJECTS,
        stored -> {
          String name = stored.substring(Archive.OBJECTS.length());
          FileName file = FileName.parse(name);
          return !needed.contains(name)
              && (file == null
                  ? ShapeArchive.wasSavedBefore(name, behind)
                  : file.position() < behind);
        });
  }

  private void deleteBefore(String firstKept, String folder) {
    SideBySide.forEach(
        archive.folder().list(folder).takeWhile(name -> name.compareTo(firstKept) < 0).toList(),
        archive.folder()::delete);
  }

  private void delete(String folder, Predicate<String> unneeded) {
    SideBySide.forEach(
        archive.folder().list(folder).filter(unneeded).toList(), archive.folder()::delete);
  }
}
