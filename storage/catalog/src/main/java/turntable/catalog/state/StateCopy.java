package turntable.catalog.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The state at one position. Making one only copies arrays of references. Whoever first asks for
 * the chunks does the rest, without the state's lock.
 */
public final class StateCopy {
  private final List<StateChunk> chunks = new ArrayList<>();
  private final List<Supplier<Stream<StateChunk>>> uncut = new ArrayList<>();

  StateCopy(List<StateChunk> first) {
    chunks.addAll(first);
  }

  synchronized <T> void add(Stream<T> elements, Function<List<T>, StateChunk> chunkOf) {
    uncut.add(() -> elements.gather(Gatherers.windowFixed(StateChunk.FULL_ELEMENTS)).map(chunkOf));
  }

  synchronized <T> void addRuns(List<List<T>> runs, Function<List<T>, StateChunk> chunkOf) {
    uncut.add(() -> runs.stream().map(chunkOf));
  }

  public synchronized void add(StateChunk chunk) {
    uncut.add(() -> Stream.of(chunk));
  }

  public synchronized List<StateChunk> chunks() {
    uncut.forEach(runs -> runs.get().forEach(run -> chunks.addAll(run.cut())));
    uncut.clear();
    return List.copyOf(chunks);
  }
}
