package turntable.system.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import turntable.catalog.protocol.Request;
import turntable.catalog.state.StateChunk;
import turntable.catalog.store.Identity;
import turntable.catalog.store.LogRecord;
import turntable.catalog.store.Snapshot;
import turntable.net.codec.Since;
import turntable.sql.schema.StoredObject;
import turntable.sql.type.NonFinite;
import turntable.sql.type.TypeKind;

/** Holds every message and every stored record to its listing. */
class TagsTest {
  @Test
  void theBuildFitsItsListing() throws Exception {
    Listing listing = new Listing();
    Roots.ALL.forEach(listing::add);
    for (Class<?> type :
        List.of(
            Request.Commands.class,
            StateChunk.class,
            LogRecord.class,
            Snapshot.Header.class,
            Identity.class)) {
      listing.add(Listing.LOGGED + type.getSimpleName(), type);
    }
    List.of(TypeKind.class, NonFinite.class, Class.forName("turntable.sql.type.ValueBytes$Tag"))
        .forEach(listing::addOrder);
    check(listing, Path.of("src/test/tags.txt"));
  }

  @Test
  void storedRecordsChangeOnlyWithTheirFormats() throws Exception {
    Listing listing = new Listing();
    listing.addStored("StoredObject", StoredObject.class, 1);
    Roots.stored().forEach((name, root) -> listing.addStored(name, root.type(), root.format()));
    check(listing, Path.of("src/test/stored.txt"));
  }

  private static void check(Listing listing, Path file) throws IOException {
    String mode = System.getProperty("listing", "");
    if (!mode.equals("break")) {
      assertThat(Breaks.between(Files.readString(file), listing.text()))
          .as(
              "changes that break a rolling upgrade; if no release has the old form, use -Dlisting=break")
          .isEmpty();
    }
    if (!mode.isEmpty()) {
      Files.writeString(file, listing.text());
    }
    assertThat(file)
        .as("the changes are safe; list them with -Dlisting=update")
        .hasContent(listing.text());
  }

  enum Side {
    LEFT
  }

  enum MoreSides {
    LEFT,
    RIGHT
  }

  enum LaterSides {
    LEFT,
    @Since(5)
    RIGHT
  }

  record Point(long x, long y, Side side) {}

  record Longer(long x, long y, MoreSides side, String label, @Nullable Side other) {}

  record Swapped(long y, long x, Side side) {}

  record Retyped(long x, List<Long> y, Side side, Side other) {}

  record Later(long x, long y, LaterSides side) {}

  @Test
  void onlyAdditionsWithDefaultsAreSafeInAMessage() {
    assertThat(breaks("request point", Longer.class)).isEmpty();
    assertThat(breaks("request point", Swapped.class)).contains("has lost 1 x", "has lost 2 y");
    assertThat(breaks("request point", Retyped.class))
        .contains("another type for 2 y", "no default for 4 other");
  }

  @Test
  void onlyKindsOfALaterVersionAreSafeInTheLog() {
    assertThat(breaks("logged point", Later.class)).isEmpty();
    assertThat(breaks("logged point", Longer.class))
        .contains("needs @Since on RIGHT", "cannot gain 4 label");
  }

  record Labelled(long x, long y, Side side, @Since(2) @Nullable String label) {}

  @Test
  void aStoredRecordGainsAComponentOnlyInANewFormat() {
    assertThat(breaksInFormat(1, Labelled.class)).isEmpty();
    assertThat(breaksInFormat(2, Labelled.class)).contains("needs a format above 2 for 4 label");
    assertThat(breaksInFormat(1, Longer.class)).contains("needs a format above 1 for 4 label");
  }

  private static String breaksInFormat(int format, Class<?> changed) {
    Listing before = new Listing();
    before.addStored("point", Point.class, format);
    Listing after = new Listing();
    after.addStored("point", changed, format);
    return String.join("\n", Breaks.between(before.text(), after.text()));
  }

  private static String breaks(String root, Class<?> changed) {
    Listing before = new Listing();
    before.add(root, Point.class);
    Listing after = new Listing();
    after.add(root, changed);
    return String.join("\n", Breaks.between(before.text(), after.text()));
  }
}
