package turntable.engine.write.piece;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.SequenceReply;
import turntable.catalog.api.SequenceRequest;
import turntable.catalog.api.SequenceState;
import turntable.engine.run.Services;
import turntable.engineapi.Piece;
import turntable.engineapi.SequenceClient;
import turntable.net.Deadline;
import turntable.sql.type.SequenceRef;

/** What a node's batches guess their serial values from. The catalog checks every guess. */
final class KnownSequences {
  /** Forgetting one costs a question to the catalog. */
  private static final int MOST = 10_000;

  /** Finding that it is still shared costs one rejected chain. */
  private static final Duration SHARED_FOR = Duration.ofSeconds(10);

  /**
   * Where a sequence stands once the commits on their way have applied.
   *
   * @param lead under any other, others may have drawn
   */
  record Standing(SequenceState state, long alterations, Lead lead) {}

  /** The first table of the pieces that draw, and the sum of all their tables' epochs. */
  record Lead(long tableId, long epochs) {
    static Lead of(Piece piece) {
      long epochs = 0;
      for (Piece.Table table : piece.tables()) {
        epochs += table.target().head().route().epoch();
      }
      return new Lead(piece.tables().getFirst().id(), epochs);
    }
  }

  private record Question(Lead lead, CompletableFuture<SequenceReply> reply) {}

  private final Cache<Long, Standing> standings = newCache();
  private final Cache<Long, Deadline> sharedUntil = newCache();

  private final Cache<Long, SequenceRef> lastByTable = newCache();
  private final Cache<Long, Question> askedAhead = newCache();
  private final Catalog catalog;

  KnownSequences(Catalog catalog) {
    this.catalog = catalog;
  }

  private static <V> Cache<Long, V> newCache() {
    return Caffeine.newBuilder().maximumSize(MOST).executor(Runnable::run).build();
  }

  @Nullable Standing find(long id, Lead lead) {
    Standing known = standings.getIfPresent(id);
    return known != null && known.lead().equals(lead) ? known : null;
  }

  /** While a flipped table's writer opens, starts to find where its last sequence stands. */
  void askAhead(Lead lead) {
    SequenceRef sequence = lastByTable.asMap().remove(lead.tableId());
    if (sequence != null) {
      askedAhead.put(sequence.id(), new Question(lead, draw(sequence, 0, List.of())));
    }
  }

  CompletableFuture<SequenceReply> ask(SequenceRef sequence, Lead lead) {
    lastByTable.put(lead.tableId(), sequence);
    Question asked = askedAhead.asMap().remove(sequence.id());
    return asked != null && asked.lead().equals(lead)
        ? asked.reply()
        : draw(sequence, 0, List.of());
  }

  CompletableFuture<SequenceReply> draw(
      SequenceRef sequence, int count, List<EntryChange> premises) {
    return catalog.useSequence(
        SequenceClient.request(sequence, 0, false, new SequenceRequest.Draw(count)),
        premises,
        Services.catalogDeadline());
  }

  void put(long id, Standing standing) {
    standings.put(id, standing);
  }

  /** Null unless it still stood there. */
  @Nullable Standing advance(long id, Standing from, int count) {
    Standing next = new Standing(from.state().after(count), from.alterations(), from.lead());
    return standings.asMap().replace(id, from, next) ? next : null;
  }

  void forget(long id) {
    standings.invalidate(id);
  }

  /** Whether another's draw has made a guess wrong lately. */
  boolean isShared(long id) {
    Deadline until = sharedUntil.getIfPresent(id);
    return until != null && !until.passed();
  }

  void noteShared(long id) {
    sharedUntil.put(id, Deadline.after(SHARED_FOR));
  }
}
