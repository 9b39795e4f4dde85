package turntable.control.shapes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.blob.MemoryStore;
import turntable.catalog.LocalCatalog;
import turntable.catalog.api.IdSource;
import turntable.control.entries.EntryCache;
import turntable.controlapi.Caller;
import turntable.controlapi.ControlProtocol.Observations;
import turntable.controlapi.ControlProtocol.Traffic;
import turntable.controlapi.KnownShape;
import turntable.controlapi.NeedNote;
import turntable.controlapi.RecordWriter;
import turntable.controlapi.Runs;
import turntable.net.Address;
import turntable.net.Network;

class ShapeBookTest {
  private static final KnownShape SHAPE =
      new KnownShape(
          1,
          "SELECT 1",
          List.of(),
          List.of(),
          "Z",
          false,
          true,
          KnownShape.Verdict.BLOCKED,
          0,
          "no",
          null);

  private static final Runs RUN = new Runs(SHAPE.key(), new Caller("ann", "job"), 1, 0, null);

  private final Network network = Network.listen(new Address("127.0.0.1", 0), new byte[32]);
  private final MemoryStore store = new MemoryStore();
  private final LocalCatalog catalog = new LocalCatalog();
  private final RecordWriter records = new RecordWriter(catalog, new IdSource(catalog));

  @AfterEach
  void close() {
    network.close();
  }

  private ShapeBook controller() {
    return new ShapeBook(
        store, new EntryCache(catalog, "db"), new ShapeChecks(network, catalog), records);
  }

  private void runAndTell(ShapeBook controller) {
    NeedNote note = new NeedNote(SHAPE, new long[0], RUN);
    assertThat(records.createUnlessThere(NeedNote.TYPE, RUN.id(), note, EntryCache.deadline()))
        .isTrue();
    controller.collectNotes();
  }

  @Test
  void aRunIsSavedByAControllerThatMissedItsRowsDismissal() {
    ShapeBook thawed = controller();
    runAndTell(thawed);
    assertThat(controller().dismiss(RUN.id())).isTrue();
    runAndTell(thawed);

    Usage next = new Usage();
    new ShapeArchive(store, new ShapeRegistry(), next, () -> 0).restore();
    assertThat(next.sendersOf(SHAPE).listed()).extracting(Runs::count).containsExactly(2L);
  }

  /** A proxy repeats a report whose answer it has not had, and then reaches the next controller. */
  @Test
  @ExpectedToFail(value = "recounted-runs", withExceptions = AssertionError.class)
  void aReportThatTwoControllersGetCountsOnce() {
    Observations report =
        new Observations(
            0, List.of(SHAPE), List.of(), List.of(RUN), Traffic.NONE, 0, 0, 7, List.of());
    controller().observe(report, false);
    controller().observe(report, false);

    Usage next = new Usage();
    new ShapeArchive(store, new ShapeRegistry(), next, () -> 0).restore();
    assertThat(next.sendersOf(SHAPE).listed()).extracting(Runs::count).containsExactly(1L);
  }
}
