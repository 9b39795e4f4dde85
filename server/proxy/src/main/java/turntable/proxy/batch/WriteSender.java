package turntable.proxy.batch;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import turntable.catalog.api.Member;
import turntable.engineapi.ReadBatch;
import turntable.engineapi.Reply;
import turntable.engineapi.WriteBatch;
import turntable.net.RpcException;
import turntable.net.Strand;
import turntable.proxy.dispatch.fleet.BatchExchange;
import turntable.proxy.dispatch.read.BatchLinks;

/** Sends a round's writes, one batch to each writer, and takes their answers. */
final class WriteSender {
  private final Round round;
  private final BatchLinks links;
  private final Strand strand;
  private final Map<Member, Frame> toSend = new HashMap<>();

  WriteSender(Round round, BatchLinks links, Strand strand) {
    this.round = round;
    this.links = links;
    this.strand = strand;
  }

  /** Returns whether it needs the round's read point, and adds what it asks that. */
  boolean start(BatchedWrite write, LongSet asked) {
    boolean leavesNow = write.assumePoint();
    boolean asks = write.ask(asked);
    if (leavesNow) {
      goOn(write);
    }
    return asks;
  }

  /** For a write that has its read point. {@link #send} must follow in the same task. */
  void goOn(BatchedWrite write) {
    if (!write.isOut()) {
      toSend.computeIfAbsent(write.chooseWriter(), _ -> new Frame()).add(write);
    }
  }

  void send() {
    // Whatever goes wrong, no frame may leave twice.
    for (var frames = toSend.entrySet().iterator(); frames.hasNext(); ) {
      Map.Entry<Member, Frame> next = frames.next();
      Member node = next.getKey();
      Frame frame = next.getValue();
      frames.remove();
      if (!frame.writes.isEmpty()) {
        round.watch(links.send(node, frame.toBatch(), strand, frame));
      }
    }
  }

  private final class Frame implements BatchExchange.Listener<WriteBatch.Answer> {
    private final long id = links.newId();
    private final List<ReadBatch.Manner> manners = new ArrayList<>(2);
    private final List<WriteBatch.Table> tables = new ArrayList<>();
    private final List<WriteBatch.Write> encoded = new ArrayList<>();
    private final List<BatchedWrite> writes = new ArrayList<>();

    void add(BatchedWrite write) {
      WriteBatch.Table table = write.table();
      int place = tables.indexOf(table);
      if (place < 0) {
        place = tables.size();
        tables.add(table);
      }
      encoded.add(write.depart(place, write.placeAmong(manners)));
      writes.add(write);
    }

    WriteBatch toBatch() {
      return new WriteBatch(id, links.self(), manners, tables, encoded);
    }

    @Override
    public void answered(WriteBatch.Answer answer) {
      Reply reply = answer.reply();
      writes.get(answer.place()).reply.complete(reply);
      round.step(writes.get(answer.place()), write -> write.hear(reply));
    }

    @Override
    public void failed(int place, RpcException why) {
      writes.get(place).reply.completeExceptionally(why);
      isOverdue(place);
    }

    @Override
    public void isOverdue(int place) {
      BatchedWrite write = writes.get(place);
      if (!write.hasEnded) {
        write.giveBack(Miss.TROUBLE, false);
      }
    }
  }
}
