package turntable.proxy.execution;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A write that computes and writes each row when a later step asks for it. Between two rows it
 * holds nothing back, and so is not open.
 */
final class WriteInTurns {
  private final PiecedWrite write;
  private final ChangeSink sink;
  private final Deque<@Nullable Object[]> computed = new ArrayDeque<>();
  private @Nullable ValueRows changes;
  private boolean ended;

  private WriteInTurns(PiecedWrite write, ChangeSink sink) {
    this.write = write;
    this.sink = sink;
  }

  /** The rows of its RETURNING. The write is complete once they have all been read. */
  static ValueRows of(PiecedWrite write, ChangeSink sink) {
    WriteInTurns turns = new WriteInTurns(write, sink);
    return new ValueRows(turns::next, turns::close);
  }

  private @Nullable List<@Nullable Object[]> next() {
    while (!ended) {
      write.whileOpen(sink, this::writeOne);
      if (ended) {
        var _ = sink.end();
      }
      List<@Nullable Object[]> rows = write.takeReturned();
      if (!rows.isEmpty()) {
        return rows;
      }
    }
    return null;
  }

  private void writeOne() {
    if (changes == null) {
      sink.begin();
      changes = write.changes(null);
    }
    if (computed.isEmpty()) {
      List<@Nullable Object[]> lot = changes.lots().get();
      ended = lot == null;
      computed.addAll(lot == null ? List.of() : write.asWritten(lot));
    }
    if (!computed.isEmpty()) {
      sink.take(Collections.singletonList(computed.remove()));
    }
  }

  private void close() {
    try (sink) {
      if (changes != null) {
        changes.close();
      }
    }
  }
}
