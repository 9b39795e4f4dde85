package turntable.catalog.simulation;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import turntable.catalog.host.Disk;

/** Files in memory, which remember how much of each was synced. */
public final class SimulatedDisk implements Disk {
  /** What a write throws once the disk has been told to fail. */
  public static final class Failure extends IOException {
    Failure() {
      super("No space left on device");
    }
  }

  /**
   * The bytes from {@code synced} to {@code abandoned} can be read, but no sync will write them.
   */
  private record File(byte[] bytes, int synced, int abandoned) {
    File(byte[] bytes, int synced) {
      this(bytes, synced, synced);
    }
  }

  private final TreeMap<String, File> files = new TreeMap<>();
  private long writesLeft = Long.MAX_VALUE;
  private long freeBytes = Long.MAX_VALUE;
  private Runnable onSync = () -> {};

  public SimulatedDisk copy() {
    SimulatedDisk copy = new SimulatedDisk();
    copy.files.putAll(files);
    return copy;
  }

  /** Each file keeps some of what was not synced, and may end in zeros. */
  public void losePower(RandomGenerator random) {
    files.replaceAll((_, file) -> {
      if (file.abandoned() > file.synced()) {
        byte[] holed = file.bytes().clone();
        Arrays.fill(holed, file.synced(), file.abandoned(), (byte) 0);
        return new File(holed, holed.length);
      }
      int length = random.nextInt(file.synced(), file.bytes().length + 1);
      byte[] left =
          Arrays.copyOf(
              Arrays.copyOf(file.bytes(), length),
              random.nextBoolean() ? length : file.bytes().length);
      return new File(left, left.length);
    });
  }

  public int length(String name) {
    return files.get(name).bytes().length;
  }

  public void flipBit(String name, int offset) {
    byte[] bytes = files.get(name).bytes().clone();
    bytes[offset] ^= 1;
    files.put(name, new File(bytes, bytes.length));
  }

  public void damage(RandomGenerator random) {
    List<String> names = list("").stream().filter(name -> length(name) > 0).toList();
    if (!names.isEmpty()) {
      String name = names.get(random.nextInt(names.size()));
      if (random.nextBoolean()) {
        files.remove(name);
      } else {
        flipBit(name, random.nextInt(length(name)));
      }
    }
  }

  /** Lets this many more writes and syncs succeed. */
  public void failAfter(long writes) {
    writesLeft = writes;
  }

  /** It changes only what the disk says. */
  void leaveFree(long bytes) {
    freeBytes = bytes;
  }

  @Override
  public long freeBytes() {
    return freeBytes;
  }

  void onSync(Runnable listener) {
    onSync = listener;
  }

  private void spendWrite() throws Failure {
    if (writesLeft-- <= 0) {
      throw new Failure();
    }
  }

  @Override
  public List<String> list(String prefix) {
    return files.keySet().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  @Override
  public InputStream open(String name) {
    return new ByteArrayInputStream(files.get(name).bytes());
  }

  @Override
  public Output create(String name) throws IOException {
    spendWrite();
    files.put(name, new File(new byte[0], 0));
    return new Output() {
      @Override
      public void append(byte[] more) throws IOException {
        spendWrite();
        File file = files.get(name);
        byte[] bytes = Arrays.copyOf(file.bytes(), file.bytes().length + more.length);
        System.arraycopy(more, 0, bytes, file.bytes().length, more.length);
        files.put(name, new File(bytes, file.synced(), file.abandoned()));
      }

      @Override
      public void sync() throws IOException {
        onSync.run();
        truncate(name, length(name));
      }

      @Override
      public void close() {}
    };
  }

  /** Cuts a file to a length, and syncs it. */
  public void truncate(String name, long length) throws IOException {
    File file = files.get(name);
    byte[] left = Arrays.copyOf(file.bytes(), (int) length);
    // As on Linux, a failed sync leaves its pages readable and marked as written.
    files.put(name, new File(left, file.synced(), left.length));
    spendWrite();
    files.put(
        name,
        file.abandoned() > file.synced()
            ? new File(left, file.synced(), Math.min(file.abandoned(), left.length))
            : new File(left, left.length));
  }

  @Override
  public void rename(String from, String to) throws IOException {
    spendWrite();
    files.put(to, files.remove(from));
  }

  @Override
  public void delete(String name) throws IOException {
    spendWrite();
    files.remove(name);
  }
}
