package turntable.blob;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's objects: a file each, in a directory for each of the first 256 groups, which also holds
 * those that were split from it. A name is listed only once its file is durable.
 */
final class ObjectDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectDirectory.class);

  /** Names become file names, with a plus for each slash. */
  private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9._/-]{0,199}");

  private final Path objects;
  private final Path incoming;
  private final Path damaged;

  /** Exists from when this disk has been filled until it loses a directory or a file. */
  private final Path filled;

  private final List<NavigableSet<String>> names = new ArrayList<>();
  private final AtomicLongArray hashes = new AtomicLongArray(Placement.MOST_GROUPS);
  private final AtomicIntegerArray counts = new AtomicIntegerArray(Placement.MOST_GROUPS);
  private final ReadMemory reads = new ReadMemory();
  private final AtomicLong uploads = new AtomicLong();

  /** Whatever makes a file shares this, and closing takes it alone. */
  private final ReentrantReadWriteLock making = new ReentrantReadWriteLock();

  private boolean closed;

  private interface Reading<T> {
    T of(Path file) throws IOException;
  }

  private interface Change {
    void run() throws IOException;
  }

  ObjectDirectory(Path root) throws IOException {
    objects = Files.createDirectories(root.resolve("objects"));
    incoming = Files.createDirectories(root.resolve("incoming"));
    damaged = Files.createDirectories(root.resolve("damaged"));
    filled = root.resolve("filled");
    for (Path unfinished : filesIn(incoming)) {
      Files.delete(unfinished);
    }
    for (int group = 0; group < Placement.LEAST_GROUPS; group++) {
      names.add(new ConcurrentSkipListSet<>());
      if (!Files.isDirectory(directory(group))) {
        Files.deleteIfExists(filled);
      }
      List<Path> files = filesIn(Files.createDirectories(directory(group)));
      for (Path file : files) {
        String name = file.getFileName().toString().replace('+', '/');
        if (isValid(name) && directoryOf(name) == group) {
          remember(name);
        }
      }
      // A crash may have come between a rename and its sync.
      if (!files.isEmpty()) {
        sync(directory(group));
      }
    }
    sync(objects);
    sync(root);
    sync(requireNonNull(root.toAbsolutePath().getParent()));
  }

  static boolean isValid(String name) {
    return NAME.matcher(name).matches();
  }

  boolean isNew() {
    return !Files.exists(filled);
  }

  void markFilled() throws IOException {
    whileOpen(() -> Files.write(filled, new byte[0]));
  }

  /** Afterwards no file appears, so the disk can be emptied or given to the next node. */
  void close() {
    making.writeLock().lock();
    try {
      closed = true;
    } finally {
      making.writeLock().unlock();
    }
  }

  private void whileOpen(Change change) throws IOException {
    making.readLock().lock();
    try {
      if (closed) {
        throw new IOException("the node has stopped");
      }
      change.run();
    } finally {
      making.readLock().unlock();
    }
  }

  void markUnfilled() {
    try {
      Files.deleteIfExists(filled);
    } catch (IOException e) {
      LOG.warn("Could not delete {}: {}", filled, e.toString());
    }
  }

  long usableBytes() {
    return objects.toFile().getUsableSpace();
  }

  /** Asks the file system about each object. */
  long heldBytes() {
    return names.stream()
        .flatMap(NavigableSet::stream)
        .mapToLong(name -> path(name).toFile().length())
        .sum();
  }

  boolean contains(String name) {
    return names.get(directoryOf(name)).contains(name);
  }

  /** A failed write or sync leaves nothing listed, so it is never taken for a copy. */
  void put(String name, byte[] contents) throws IOException {
    whileOpen(() -> write(name, contents));
  }

  private void write(String name, byte[] contents) throws IOException {
    Path upload = incoming.resolve(Long.toString(uploads.incrementAndGet()));
    try {
      ObjectFile.write(upload, name, contents);
      Files.move(upload, path(name), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      Files.deleteIfExists(upload);
      throw e;
    }
    sync(directory(directoryOf(name)));
    remember(name);
  }

  /** Null if there is no sound copy. A damaged one is set aside, so that repair replaces it. */
  byte @Nullable [] get(String name, int[] offsets, int[] lengths) {
    if (!contains(name)) {
      return null;
    }
    return reads.<byte @Nullable []>inTurn(
        offsets.length == 0
            ? path(name).toFile().length()
            : Arrays.stream(lengths).asLongStream().sum(),
        () -> ifSound(name, file -> ObjectFile.read(file, name, offsets, lengths)));
  }

  private boolean isSound(String name) {
    return ifSound(
            name,
            file -> {
              ObjectFile.verify(file, name);
              return true;
            })
        != null;
  }

  private <T> @Nullable T ifSound(String name, Reading<T> reading) {
    try {
      return reading.of(path(name));
    } catch (NoSuchFileException e) {
      if (forget(name)) {
        markUnfilled();
      }
    } catch (ObjectFile.DamagedException e) {
      markUnfilled();
      setAside(name, e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return null;
  }

  private void setAside(String name, IOException damage) {
    LOG.warn(
        "{} is damaged ({}); it goes to {}, and repair will fetch a sound copy",
        name,
        damage.getMessage(),
        damaged);
    try {
      Path aside = damaged.resolve(path(name).getFileName());
      whileOpen(() -> Files.move(path(name), aside, StandardCopyOption.ATOMIC_MOVE));
    } catch (IOException e) {
      LOG.warn("Could not move {}: {}", name, e.toString());
    }
    forget(name);
  }

  /** Gives each object a second name in {@code keep}, which is laid out as a disk. */
  void linkAllInto(Path keep) throws IOException {
    Path copy = keep.resolve(objects.getFileName());
    for (int group = 0; group < Placement.LEAST_GROUPS; group++) {
      Path links = Files.createDirectories(copy.resolve(objects.relativize(directory(group))));
      for (Path file : filesIn(directory(group))) {
        Path link = links.resolve(file.getFileName());
        if (!Files.exists(link)) {
          Files.createLink(link, file);
        }
      }
      sync(links);
    }
    sync(copy);
    sync(keep);
    sync(requireNonNull(keep.getParent()));
  }

  void delete(String name) {
    try {
      if (forget(name)) {
        Files.deleteIfExists(path(name));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  List<String> inGroup(int group, int groups) {
    return names.get(group % Placement.LEAST_GROUPS).stream()
        .filter(name -> Placement.groupOf(name, groups) == group)
        .toList();
  }

  /** Reads every object of a group, and names those that were not sound and are now gone. */
  List<String> scrub(int group, int groups) {
    return inGroup(group, groups).stream()
        .filter(name -> contains(name) && !isSound(name))
        .toList();
  }

  List<String> list(String after, int limit) {
    TreeSet<String> first = new TreeSet<>();
    for (NavigableSet<String> group : names) {
      for (String name : group.tailSet(after, false)) {
        first.add(name);
        if (first.size() > limit && name.equals(first.pollLast())) {
          break;
        }
      }
    }
    return List.copyOf(first);
  }

  /** Notices directories that were emptied under the running node, so that repair refills them. */
  private void replaceLostDirectories() throws IOException {
    for (int group = 0; group < Placement.LEAST_GROUPS; group++) {
      if (!Files.isDirectory(directory(group))) {
        names.get(group).forEach(this::forget);
        Files.deleteIfExists(filled);
        Files.createDirectories(directory(group));
        sync(objects);
        sync(requireNonNull(objects.getParent()));
      }
    }
    Files.createDirectories(incoming);
    Files.createDirectories(damaged);
  }

  BlobProtocol.Digests digests(int groups) {
    try {
      whileOpen(this::replaceLostDirectories);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Map<Integer, BlobProtocol.Digest> digests = new HashMap<>();
    for (int fine = 0; fine < Placement.MOST_GROUPS; fine++) {
      if (counts.get(fine) > 0) {
        digests.merge(
            fine % groups,
            new BlobProtocol.Digest(hashes.get(fine), counts.get(fine)),
            BlobProtocol.Digest::plus);
      }
    }
    return new BlobProtocol.Digests(digests);
  }

  private void remember(String name) {
    if (names.get(directoryOf(name)).add(name)) {
      tally(name, 1);
    }
  }

  private boolean forget(String name) {
    boolean known = names.get(directoryOf(name)).remove(name);
    if (known) {
      tally(name, -1);
    }
    return known;
  }

  private void tally(String name, int change) {
    int fine = Placement.groupOf(name, Placement.MOST_GROUPS);
    hashes.addAndGet(fine, change * hash(name));
    counts.addAndGet(fine, change);
  }

  private static int directoryOf(String name) {
    return Placement.groupOf(name, Placement.LEAST_GROUPS);
  }

  private static long hash(String name) {
    return name.chars()
        .asLongStream()
        .reduce(0, (hash, letter) -> HashCommon.murmurHash3(hash + letter));
  }

  private Path directory(int group) {
    return objects.resolve(HexFormat.of().toHexDigits((byte) group));
  }

  private Path path(String name) {
    return directory(directoryOf(name)).resolve(name.replace('/', '+'));
  }

  private static List<Path> filesIn(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }

  private static void sync(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
