package turntable.control.backup;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import turntable.blob.BlobException;
import turntable.blob.BlobStore;
import turntable.table.TableFiles;

/**
 * Copies tables' files to a backup. A manifest goes only after all that it lists, so one that is
 * there stands for them all.
 */
final class FileCopier {
  /** The cluster no longer has a file. */
  static final class Gone extends RuntimeException {
    Gone(BlobException cause) {
      super(cause.getMessage(), cause);
    }
  }

  /** Each is held twice, and the least heap of a controller is 384 MB. */
  private static final int BYTES_AT_ONCE = 48 << 20;

  /** A round of flushes makes a thousand small files, and the log waits for them all. */
  private static final int FILES_AT_ONCE = 48;

  private record File(String name, int bytes) {}

  private final BlobStore source;
  private final TableFiles tables;
  private final Archive archive;
  private final Runnable onCopy;
  private final Semaphore room = new Semaphore(BYTES_AT_ONCE, true);

  FileCopier(BlobStore source, Archive archive, Runnable onCopy) {
    this.source = source;
    this.archive = archive;
    this.onCopy = onCopy;
    tables = new TableFiles(source);
  }

  /** Copies what the destination lacks, and looks under no manifest that it has. */
  void copyNew(List<TableFiles.Roots> roots) {
    Predicate<String> there = name -> archive.folder().has(Archive.OBJECTS + name);
    var _ = copy(roots, there, there);
  }

  /** Looks for every file, so it also replaces what the destination has lost. Gives their names. */
  List<String> copyAll(List<TableFiles.Roots> roots) {
    Set<String> there = new HashSet<>(archive.folder().list(Archive.OBJECTS).toList());
    return copy(roots, _ -> false, name -> there.contains(Archive.OBJECTS + name));
  }

  private List<String> copy(
      List<TableFiles.Roots> roots, Predicate<String> complete, Predicate<String> there) {
    NavigableMap<Integer, Set<File>> byHeight = new TreeMap<>();
    try {
      SideBySide.forEach(
          roots,
          each ->
              tables.walk(
                  each,
                  (file, bytes, height) -> {
                    String name = file.toString();
                    if (height > 0 && complete.test(name)) {
                      return false;
                    }
                    synchronized (byHeight) {
                      return byHeight
                          .computeIfAbsent(height, _ -> new HashSet<>())
                          .add(new File(name, bytes));
                    }
                  }));
      List<String> names = new ArrayList<>();
      for (Set<File> level : byHeight.values()) {
        SideBySide.forEach(
            level,
            FILES_AT_ONCE,
            file -> {
              if (!there.test(file.name())) {
                copy(file);
              }
            });
        level.forEach(file -> names.add(file.name()));
      }
      return names;
    } catch (BlobException e) {
      throw e.reason() == BlobException.Reason.MISSING ? new Gone(e) : e;
    }
  }

  private void copy(File file) {
    int share = Math.min(file.bytes(), BYTES_AT_ONCE);
    room.acquireUninterruptibly(share);
    try {
      copy(file.name());
      onCopy.run();
    } finally {
      room.release(share);
    }
  }

  /** Whether the file needs no more copying. It gives way to files that something waits for. */
  boolean copyEarly(String name) {
    if (room.availablePermits() < BYTES_AT_ONCE) {
      return false;
    }
    if (!archive.folder().has(Archive.OBJECTS + name)) {
      Archive.ifSound(() -> source.getWhole(name))
          .ifPresent(contents -> archive.put(Archive.OBJECTS + name, contents));
    }
    return true;
  }

  void copy(String name) {
    archive.put(Archive.OBJECTS + name, source.getWhole(name));
  }
}
