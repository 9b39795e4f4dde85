package turntable.engineapi;

import java.util.List;

/**
 * Some of the answers to a batch. The first reply has at least one, and the proxy asks again until
 * it has them all. A reply with none says that the node has forgotten the batch.
 */
public interface BatchReply<A extends BatchReply.Placed> {
  interface Placed {
    /** That of its statement in the batch. */
    int place();
  }

  List<A> ready();
}
