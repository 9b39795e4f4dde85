package turntable.proxy.dispatch;

import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import turntable.catalog.api.Member;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Futures;
import turntable.engineapi.Request;
import turntable.engineapi.Terms;
import turntable.net.Deadline;

/** One transaction, or one lone write, as the engines know it: an id that locks are held under. */
final class LockOwner {
  private static final Duration RELEASE_WAIT = Duration.ofMillis(200);

  private final Links links;
  private final Set<Member> contacted = new HashSet<>(4);
  private long id;
  private int step;
  private Terms terms = Terms.NONE;

  LockOwner(Links links) {
    this.links = links;
  }

  /** From now on engines may hold locks for it, and clean-up stays behind {@code position}. */
  void open(long position) {
    if (id == 0) {
      id = links.newId();
    }
    links.open().open(id, position);
  }

  int step() {
    return step;
  }

  int nextStep() {
    return ++step;
  }

  /**
   * Sets the terms of its requests from now on. Those of its commit are those of its last write.
   */
  void accept(Terms next) {
    terms = next;
  }

  Exchange send(Member node, long requestId, Request.Work work) {
    contacted.add(node);
    return Exchange.start(links, node, new Request(requestId, id, links.self(), work, terms));
  }

  /** For when a node has said that it holds nothing for a lone write. */
  void forget(Member node) {
    contacted.remove(node);
  }

  /** Waits for the nodes, or a later step could find a lock still held and then lose it. */
  void releaseAfter(int kept) {
    if (kept < step) {
      EngineProtocol.Release release = new EngineProtocol.Release(id, kept + 1, step);
      Deadline deadline = Deadline.after(RELEASE_WAIT);
      contacted.stream()
          .map(node ->
              links.transport().call(node.address(), EngineProtocol.RELEASE, release, deadline))
          .toList()
          .forEach(reply -> Futures.awaitFor(reply, deadline.remainingNanos()));
    }
  }

  /** If a message is lost, the node finds out when it next asks what is still open. */
  void finish(long commit, long position, Map<Long, Long> versions) {
    if (terms.traced() && position != 0) {
      terms.log("its transaction committed at position " + position);
    }
    contacted.forEach(node ->
        links
            .transport()
            .send(
                node.address(),
                EngineProtocol.FINISH,
                new EngineProtocol.Finish(id, commit, position, versions)));
    contacted.clear();
    links.open().close(id);
    id = 0;
  }

  void abort() {
    finish(0, 0, Map.of());
  }
}
