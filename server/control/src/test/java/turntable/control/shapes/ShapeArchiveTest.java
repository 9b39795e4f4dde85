package turntable.control.shapes;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.blob.MemoryStore;
import turntable.controlapi.Caller;
import turntable.controlapi.Gzip;
import turntable.controlapi.KnownShape;
import turntable.controlapi.Runs;
import turntable.net.codec.Codec;
import turntable.sql.type.SqlType;

class ShapeArchiveTest {
  private static final KnownShape SHAPE =
      new KnownShape(
          1,
          "SELECT * FROM t WHERE a = $1 AND b = $2",
          List.of("public"),
          List.of(SqlType.INT8, SqlType.TEXT),
          "Z",
          false,
          true,
          KnownShape.Verdict.PASSED,
          7,
          "",
          null);

  private static final Runs RUN = new Runs(SHAPE.key(), new Caller("ann", "job"), 1, 0, null);

  private final MemoryStore store = new MemoryStore();
  private long position;

  private final class Controller {
    final Usage usage = new Usage();
    final ShapeArchive archive;

    Controller() {
      ShapeRegistry registry = new ShapeRegistry();
      registry.put(SHAPE);
      archive = new ShapeArchive(store, registry, usage, () -> ++position);
    }

    void run() {
      usage.observe(List.of(), List.of(RUN));
    }

    void dismiss() {
      archive.restore();
      usage.dismiss(RUN.id());
      archive.saveIfChanged();
    }

    String takeOver() {
      archive.restore();
      Senders senders = usage.sendersOf(SHAPE);
      return Stream.concat(senders.listed().stream(), senders.retired().stream())
              .mapToLong(Runs::count)
              .sum()
          + (senders.allDismissed() ? " dismissed" : " listed");
    }
  }

  @Test
  void anOldArchiveThatComesBackUndoesNothing() {
    Controller controller = new Controller();
    controller.run();
    controller.archive.saveIfChanged();
    String old = ShapeArchive.saved(store).getFirst();
    byte[] bytes = store.get(old, 0, Integer.parseInt(old.substring(old.lastIndexOf('-') + 1)));
    controller.dismiss();
    store.put(old, bytes);
    assertThat(controller.takeOver()).isEqualTo("1 dismissed");
  }

  @Test
  void controllersThatTakeTurnsGoOnFromWhatTheOtherSaved() {
    Controller first = new Controller();
    Controller second = new Controller();
    first.run();
    first.dismiss();
    assertThat(second.takeOver()).isEqualTo("1 dismissed");
    first.run();
    first.archive.saveIfChanged();
    assertThat(second.takeOver()).isEqualTo("2 listed");
    second.dismiss();
    assertThat(first.takeOver()).isEqualTo("2 dismissed");

    first.run();
    second.dismiss();
    assertThat(first.takeOver()).isEqualTo("3 listed");
  }

  @Test
  void aShapeThatWasDismissedInFormat3StaysSoUntilItRuns() {
    ShapeArchive.Saved saved =
        new ShapeArchive.Saved(
            new ShapeRegistry.Contents(List.of()),
            new Usage.Contents(List.of(RUN), List.of(), List.of(SHAPE.key())));
    byte[] bytes =
        Gzip.compress(new byte[] {3}, Codec.of(ShapeArchive.Saved.class, 3).toBytes(saved));
    store.put("shapes/0-" + bytes.length, bytes);
    Controller controller = new Controller();
    assertThat(controller.takeOver()).isEqualTo("1 dismissed");
    controller.run();
    assertThat(controller.takeOver()).isEqualTo("2 listed");
  }

  @Test
  void aRunThatWasGivenUpInFormat3OutweighsTheNewBuildsPass() {
    KnownShape blocked =
        SHAPE.judged(
            KnownShape.Verdict.BLOCKED, 6, "Spark cannot hold NaN in a numeric(p,s) column");
    ShapeArchive.Saved saved =
        new ShapeArchive.Saved(
            new ShapeRegistry.Contents(List.of(new ShapeRegistry.Known(blocked, List.of()))),
            new Usage.Contents(List.of(RUN), List.of(), List.of()));
    byte[] bytes =
        Gzip.compress(new byte[] {3}, Codec.of(ShapeArchive.Saved.class, 3).toBytes(saved));
    store.put("shapes/0-" + bytes.length, bytes);
    ShapeRegistry registry = new ShapeRegistry();
    new ShapeArchive(store, registry, new Usage(), () -> ++position).restore();
    assertThat(registry.put(SHAPE).needsEngineA()).isTrue();
  }

  @Test
  void sendersForWhomThereIsNoRoomStillCount() {
    Controller controller = new Controller();
    for (int i = 0; i < 100; i++) {
      controller.usage.observe(
          List.of(), List.of(new Runs(SHAPE.key(), new Caller("ann", "job " + i), 1, i, null)));
    }
    controller.archive.saveIfChanged();
    assertThat(new Controller().takeOver()).isEqualTo("100 listed");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void anEarlierFormatIsReadAndThenReplaced(int format) throws IOException {
    ShapeRegistry.Contents shapes =
        new ShapeRegistry.Contents(List.of(new ShapeRegistry.Known(SHAPE, List.of())));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(format);
      out.write(
          format == 1
              ? Codec.of(ShapeRegistry.Contents.class, 1).toBytes(shapes)
              : Codec.of(ShapeArchive.Saved.class, 2)
                  .toBytes(new ShapeArchive.Saved(shapes, new Usage().takeForSaving(shapes))));
    }
    String old = "shapes/0-" + bytes.size();
    store.put(old, bytes.toByteArray());

    Usage changed = new Usage();
    changed.dismiss(SHAPE.key());
    new ShapeArchive(store, new ShapeRegistry(), changed, () -> 1).saveIfChanged();
    assertThat(ShapeArchive.saved(store)).hasSize(1).doesNotContain(old);

    ShapeRegistry restored = new ShapeRegistry();
    new ShapeArchive(store, restored, new Usage(), () -> 2).restore();
    assertThat(restored.contents().shapes())
        .extracting(ShapeRegistry.Known::shape)
        .containsExactly(SHAPE);
  }
}
