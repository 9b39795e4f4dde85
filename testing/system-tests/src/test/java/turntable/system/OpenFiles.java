package turntable.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;

/** Damages the temporary files of this process, which have no name to open them by. */
public final class OpenFiles {
  private OpenFiles() {}

  /** Returns whether any file with that in its former path had the text. */
  public static boolean replace(String inPath, String text, String damaged) throws IOException {
    boolean found = false;
    try (Stream<Path> open = Files.list(Path.of("/proc/self/fd"))) {
      for (Path file : open.toList()) {
        try {
          if (Files.readSymbolicLink(file).toString().contains(inPath)) {
            String contents = Files.readString(file, ISO_8859_1);
            if (contents.contains(text)) {
              Files.writeString(
                  file, contents.replace(text, damaged), ISO_8859_1, StandardOpenOption.WRITE);
              found = true;
            }
          }
        } catch (NoSuchFileException _) {
          // It was closed meanwhile.
        }
      }
    }
    return found;
  }
}
