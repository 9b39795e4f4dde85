package turntable.proxy.dispatch;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.engineapi.StatementText;

/** A statement in one engine's dialect, and the nodes that were last sent its text. */
final class Shipment {
  private static final int REMEMBERED_NODES = 4;

  private final StatementText text;
  private final StatementText.Hash hash;

  /** Races do no harm: a node that lacks the text says so. */
  private volatile List<Member> sentTo = List.of();

  Shipment(StatementText text) {
    this.text = text;
    this.hash = text.hash();
  }

  StatementText text() {
    return text;
  }

  StatementText.Hash hash() {
    return hash;
  }

  /** The text, unless the node should have it. */
  @Nullable StatementText textFor(Member node) {
    return sentTo.contains(node) ? null : text;
  }

  void noteCachedOn(Member node) {
    if (!sentTo.contains(node)) {
      sentTo = Stream.concat(Stream.of(node), sentTo.stream()).limit(REMEMBERED_NODES).toList();
    }
  }
}
