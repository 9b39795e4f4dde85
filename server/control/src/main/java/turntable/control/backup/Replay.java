package turntable.control.backup;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import turntable.blob.BlobException;
import turntable.catalog.CatalogImage;
import turntable.catalog.protocol.AppliedBatch;
import turntable.catalog.state.Command;
import turntable.catalog.state.StateChunk;
import turntable.control.backup.Archive.BaseName;
import turntable.control.backup.Archive.Head;
import turntable.control.backup.Archive.Segment;
import turntable.control.backup.Timeline.Span;

/** Takes the catalog from a base forward through the log, as far as a time. It is used once. */
final class Replay {
  interface Observer {
    /** The catalog now stands as it did at this time. */
    default void reached(long millis) {}

    default void tookEffect(Command command) {}
  }

  private final Archive archive;
  private final Archive.Base base;
  private final CatalogImage image;
  private final List<Span> spans;
  private final Timeline timeline;

  /** No time ends the replay before this position, since the clock was wrong if one is late. */
  private final long floor;

  private long millis;

  /**
   * By the segments so far. It counts only where the log ends, since a command that was on its way
   * then has an earlier time, and is in the next segment.
   */
  private long acknowledgedBefore;

  /** Throws if the base is damaged. */
  Replay(Archive archive, Timeline timeline, BaseName name, long floor) {
    this.timeline = timeline;
    this.floor = floor;
    this.archive = archive;
    spans = timeline.from(name);
    millis = name.millis();
    base = archive.read(name.in(Archive.BASES), Archive.BASE);
    List<StateChunk> chunks = new ArrayList<>();
    for (int i = 0; i < base.parts(); i++) {
      String part = name.ofPart(i);
      for (byte[] chunk : archive.read(part, Archive.PART).chunks()) {
        chunks.add(Archive.unpack(part, BaseCopy.CHUNK, chunk));
      }
    }
    if (chunks.isEmpty()
        || !(chunks.getFirst() instanceof StateChunk.Header header)
        || header.position() != name.position()) {
      throw Archive.damage(name.in(Archive.BASES) + " holds another position");
    }
    image = Archive.interpret(name.in(Archive.CATALOGS), () -> whole(new CatalogImage(chunks)));
  }

  /** Throws if a table lacks its definition. */
  private static CatalogImage whole(CatalogImage image) {
    var _ = image.tables();
    return image;
  }

  Archive.Base base() {
    return base;
  }

  CatalogImage image() {
    return image;
  }

  /** The last time that the catalog is known to have stood as it does now. */
  long millis() {
    return millis;
  }

  int recoveries() {
    Head head = spans.getLast().head();
    return head == null ? 0 : head.recoveries();
  }

  String lastRun() {
    return spans.getLast().run();
  }

  /**
   * Applies the commands from before a time, or all that follow the base without a gap. Throws if
   * damage comes first.
   */
  void runUntil(long until, Observer observer) {
    if (millis > until || image.position() < floor) {
      millis = Math.min(millis, until - 1);
    }
    observer.reached(millis);
    for (Span span : spans) {
      if (millis < until) {
        run(span, until, observer);
      }
    }
  }

  private void run(Span span, long until, Observer observer) {
    Iterator<Supplier<Segment>> segments = archive.segmentsAfter(span.run(), image.position());
    while (image.position() < span.handedOverAt() && segments.hasNext()) {
      Segment segment;
      try {
        segment = segments.next().get();
      } catch (BlobException e) {
        endAt(Archive.damageIn(e), until, observer);
        return;
      }
      for (AppliedBatch batch : segment.batches()) {
        if (batch.after() > image.position()) {
          endAt(lackIn(span), until, observer);
          return;
        }
        if (batch.last() > image.position() && image.position() < span.handedOverAt()) {
          show(batch.timeMillis(), until, observer);
          if (millis >= until) {
            return;
          }
          apply(batch, observer);
        }
      }
      if (segment.batches().stream().allMatch(batch -> batch.last() <= image.position())) {
        acknowledgedBefore = Fall.timeAfter(acknowledgedBefore, segment.millis());
      }
    }
    Head head = span.head();
    if (span.handedOverAt() != Span.NEVER) {
      if (image.position() < span.handedOverAt()) {
        endAt(lackIn(span), until, observer);
      }
    } else if (head == null) {
      endAt(Archive.HEADS + span.run() + " is missing or fails its checksum", until, observer);
    } else if (image.position() < head.position()) {
      endAt(lackIn(span), until, observer);
    } else if (timeline.vouchesForItsTime(span)) {
      show(
          image.position() == head.position()
              ? Fall.timeAfter(acknowledgedBefore, head.millis())
              : Math.max(acknowledgedBefore, head.millis()),
          until,
          observer);
    }
  }

  /** Throws unless the log before the damage has all that was acknowledged by the time. */
  private void endAt(String damage, long until, Observer observer) {
    show(Math.max(millis, acknowledgedBefore), until, observer);
    if (millis < until) {
      throw Archive.damage(damage);
    }
  }

  private String lackIn(Span span) {
    return Archive.segmentsOf(span.run())
        + " lacks the commands after position "
        + image.position();
  }

  /** The clock showed this time while the catalog stood as it does now. */
  private void show(long time, long until, Observer observer) {
    long next = Math.min(Fall.timeAfter(millis, time), until);
    if (next != millis && (next < until || image.position() >= floor)) {
      millis = next;
      observer.reached(next);
    }
  }

  private void apply(AppliedBatch batch, Observer observer) {
    String what = "the log after position " + image.position();
    List<Command> commands = Archive.interpret(what, batch::commands);
    if (commands.size() != batch.count()) {
      throw Archive.damage(what + " cannot be read");
    }
    for (int i = (int) (image.position() - batch.after()); i < commands.size(); i++) {
      Command command = commands.get(i);
      Command.Result result =
          Archive.interpret(what, () -> image.replay(command, batch.timeMillis()));
      if (AppliedBatch.isInVain(result, image.position()) != batch.wasInVain(i)) {
        throw Archive.damage(
            "the command at position " + image.position() + " ends otherwise than it did");
      }
      if (!batch.wasInVain(i)) {
        observer.tookEffect(command);
      }
    }
  }
}
