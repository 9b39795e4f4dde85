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
  private long millis;

  /**
   * By the segments so far. It counts only where the log ends, since a command that was on its way
   * then has an earlier time, and is in the next segment.
   */
  private long acknowledgedBefore;

  /** Throws if the base is damaged. */
  Replay(Archive archive, Timeline timeline, BaseName name) {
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
    observer.reached(millis);
    for (Span span : spans) {
      if (millis < until) {
        run(span, until, observer);
      }
    }
  }

  private void run(Span span, long until, Observer observer) {
    Iterator<Supplier<Segment>> segments =
        SideBySide.map(
                archive
                    .folder()
                    .list(
                        Archive.segmentsOf(span.run()),
                        Archive.segment(span.run(), image.position()))
                    .filter(name -> Archive.isNumber(name.substring(name.lastIndexOf('/') + 1))),
                this::fetch)
            .iterator();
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
          reach(Math.min(batch.timeMillis(), until), observer);
          if (millis >= until) {
            return;
          }
          apply(batch, observer);
        }
      }
      if (segment.batches().stream().allMatch(batch -> batch.last() <= image.position())) {
        acknowledgedBefore = Math.max(acknowledgedBefore, segment.millis());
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
    } else {
      reach(Math.min(Math.max(head.millis(), acknowledgedBefore), until), observer);
    }
  }

  /** Throws unless the log before the damage has all that was acknowledged by the time. */
  private void endAt(String damage, long until, Observer observer) {
    reach(Math.min(acknowledgedBefore, until), observer);
    if (millis < until) {
      throw Archive.damage(damage);
    }
  }

  /** It reads ahead, so damage is kept until the replay comes to it. */
  private Supplier<Segment> fetch(String name) {
    try {
      Segment segment = archive.read(name, Archive.SEGMENT);
      return () -> segment;
    } catch (BlobException e) {
      return () -> {
        throw e;
      };
    }
  }

  private String lackIn(Span span) {
    return Archive.segmentsOf(span.run())
        + " lacks the commands after position "
        + image.position();
  }

  private void reach(long time, Observer observer) {
    if (time > millis) {
      millis = time;
      observer.reached(time);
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
