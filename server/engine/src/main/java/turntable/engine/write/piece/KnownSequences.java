package turntable.engine.write.piece;

import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.SequenceReply;
import turntable.catalog.api.SequenceRequest;
import turntable.catalog.api.SequenceState;
import turntable.catalog.api.TableHead;
import turntable.engine.run.Services;
import turntable.engineapi.Piece;
import turntable.engineapi.SequenceClient;
import turntable.net.Deadline;
import turntable.net.Transport;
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

  /** The first table of the pieces that draw. */
  record Lead(long tableId, long epoch) {
    static Lead of(Piece piece) {
      TableHead table = piece.tables().getFirst().target().head();
      return new Lead(table.id(), table.route().epoch());
    }
  }

  private record Question(long sequenceId, Lead lead) {}

  private final Cache<Long, Standing> standings = newCache();
  private final Cache<Long, Deadline> sharedUntil = newCache();

  private final Cache<Long, SequenceRef> lastByTable = newCache();
  private final Map<Question, CompletableFuture<Optional<Standing>>> questions =
      new ConcurrentHashMap<>();
  private final Catalog catalog;

  KnownSequences(Catalog catalog) {
    this.catalog = catalog;
  }

  private static <V> Cache<Long, V> newCache() {
    return Caffeine.newBuilder().maximumSize(MOST).executor(Runnable::run).build();
  }

  /** It asks the catalog if need be. Null if another transaction has the sequence. */
  @Nullable Standing find(SequenceRef sequence, Lead lead) {
    Standing known = known(sequence.id(), lead);
    if (known != null) {
      return known;
    }
    Standing told = Transport.await(ask(sequence, lead)).orElse(null);
    return told == null ? null : requireNonNullElse(known(sequence.id(), lead), told);
  }

  private @Nullable Standing known(long id, Lead lead) {
    Standing known = standings.getIfPresent(id);
    return known != null && known.lead().equals(lead) ? known : null;
  }

  /** While a flipped table's writer opens, starts to find where its last sequence stands. */
  void askAhead(Lead lead) {
    SequenceRef sequence = lastByTable.getIfPresent(lead.tableId());
    if (sequence != null && known(sequence.id(), lead) == null) {
      var _ = ask(sequence, lead);
    }
  }

  /** All who want to know at one time share one question. */
  private CompletableFuture<Optional<Standing>> ask(SequenceRef sequence, Lead lead) {
    lastByTable.put(lead.tableId(), sequence);
    Question question = new Question(sequence.id(), lead);
    CompletableFuture<Optional<Standing>> answer =
        questions.computeIfAbsent(
            question, _ -> draw(sequence, 0, List.of()).thenApply(reply -> learn(question, reply)));
    return answer.whenComplete((_, _) -> questions.remove(question, answer));
  }

  /** The answer lacks any commit that was sent after the question, so it replaces no standing. */
  private Optional<Standing> learn(Question question, SequenceReply reply) {
    if (!(reply instanceof SequenceReply.Done done)) {
      return Optional.empty();
    }
    return Optional.of(
        standings
            .asMap()
            .merge(
                question.sequenceId(),
                new Standing(done.state(), done.alterations(), question.lead()),
                (old, told) -> old.lead().equals(told.lead()) ? old : told));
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
