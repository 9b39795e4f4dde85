package turntable.bench.faults.inject;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A small ext4 file system of one node's own, which can really fill up or fail. Its device is a
 * sparse file in memory. It needs root.
 */
final class Volume implements Closeable {
  private static final String IMAGE_SIZE = "512M";

  interface Commands {
    Cluster.Result run(List<String> command) throws IOException;
  }

  private final Commands commands;
  private final Path backing;
  private final Path mounted;

  Volume(Path root, Commands commands) throws IOException {
    this.commands = commands;
    backing = Files.createDirectories(root.resolve("backing"));
    mounted = Files.createDirectories(root.resolve("mounted"));
  }

  /** Moves a stopped node's directory here, and leaves a link in its place. */
  void takeIn(Path data) throws IOException {
    run("mount", "-t", "tmpfs", "-o", "size=" + IMAGE_SIZE, "tmpfs", backing.toString()).checked();
    run("mkfs.ext4", "-q", "-m", "0", image(), IMAGE_SIZE).checked();
    mount();
    Disks.copy(data, mounted.resolve("data"));
    Disks.delete(data);
    Files.createSymbolicLink(data, mounted.resolve("data").toAbsolutePath());
  }

  void fill() throws IOException {
    // It takes what there is, and then fails.
    run("fallocate", "-l", IMAGE_SIZE, mounted.resolve("filler").toString());
  }

  void free() throws IOException {
    Files.delete(mounted.resolve("filler"));
  }

  /**
   * Writes still reach the page cache, but the device refuses them, so it is the sync that fails.
   */
  void breakDevice() throws IOException {
    run("fstrim", mounted.toString()).checked();
    run("sh", "-c", "cat /dev/zero > \"$0\"", backing.resolve("filler").toString());
  }

  /** As after a reboot: what the device never took is gone. The node must be stopped. */
  void mendDevice() throws IOException {
    run("umount", mounted.toString()).checked();
    Files.delete(backing.resolve("filler"));
    run("e2fsck", "-fy", image());
    mount();
  }

  private String image() {
    return backing.resolve("image").toString();
  }

  private void mount() throws IOException {
    run("mount", "-o", "loop", image(), mounted.toString()).checked();
  }

  private Cluster.Result run(String... command) throws IOException {
    return commands.run(List.of(command));
  }

  @Override
  public void close() throws IOException {
    run("umount", mounted.toString());
    run("umount", "--lazy", backing.toString());
  }
}
