package turntable.catalog.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.catalog.api.Origin;
import turntable.catalog.api.Sighting;

class SightingFilesTest {
  /** Later notes are not synced, so a power cut could keep the old length with the new bytes. */
  @Test
  void theNoteKeepsItsLength(@TempDir Path directory) throws IOException {
    SightingFiles.writeSeen(directory, new Sighting(new Origin(1, 1), 1, 1, 1, 1));
    long length = Files.size(directory.resolve("seen"));
    long most = Long.MIN_VALUE;
    Sighting longest = new Sighting(new Origin(most, most), Integer.MAX_VALUE, most, most, most);
    SightingFiles.writeSeen(directory, longest);
    assertThat(directory.resolve("seen")).hasSize(length);
    assertThat(SightingFiles.readSeen(directory)).contains(longest);
  }
}
