package turntable.bench.faults.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A file of events, one JSON object a line, and the clock that times them. Any thread may add to
 * it.
 */
public final class History implements AutoCloseable {
  private final ObjectMapper json = new ObjectMapper();
  private final long origin = System.nanoTime();
  private final BufferedWriter file;

  public History(Path path) throws IOException {
    file = Files.newBufferedWriter(path);
  }

  public static List<Event> read(Path path) throws IOException {
    try (MappingIterator<Event> events =
        new ObjectMapper().readerFor(Event.class).readValues(path.toFile())) {
      return events.readAll();
    }
  }

  public long nowMicros() {
    return (System.nanoTime() - origin) / 1_000;
  }

  public void add(Event event) {
    try {
      file.write(json.writeValueAsString(event) + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
