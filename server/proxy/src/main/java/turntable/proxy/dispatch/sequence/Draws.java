package turntable.proxy.dispatch.sequence;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Member;
import turntable.engineapi.Reply;
import turntable.engineapi.Retrace;
import turntable.proxy.dispatch.fleet.Exchange;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.type.DrawLog;
import turntable.sql.type.SequenceRef;

/** Learns which values a statement took from sequences, for {@code currval} and {@code lastval}. */
public interface Draws {
  /** For a run that no client asked for. */
  Draws IGNORED =
      new Draws() {
        @Override
        public void drew(long sequenceId, long value) {}

        @Override
        public void lost() {}

        @Override
        public @Nullable SequenceUse use() {
          return null;
        }

        @Override
        public List<EntryChange> requirements() {
          return List.of();
        }
      };

  /** The last value that was taken of a sequence. */
  void drew(long sequenceId, long value);

  /** The statement may have drawn values, but its engine died before it said which. */
  void lost();

  /** That of the statement's transaction. */
  @Nullable SequenceUse use();

  /** As {@link SequenceUse#requirements}. */
  List<EntryChange> requirements();

  /** What the statement's calls say of that. */
  default @Nullable Retrace retrace() {
    return null;
  }

  /** The same as another, but for the methods that it overrides. */
  interface Forwarding extends Draws {
    Draws base();

    @Override
    default void drew(long sequenceId, long value) {
      base().drew(sequenceId, value);
    }

    @Override
    default void lost() {
      base().lost();
    }

    @Override
    default @Nullable SequenceUse use() {
      return base().use();
    }

    @Override
    default List<EntryChange> requirements() {
      return base().requirements();
    }

    @Override
    default void note(Reply.Drew reply) {
      base().note(reply);
    }
  }

  /** For a value that was never noted, and that no run will take. */
  default void giveBack(Reply.LastValue unseen) {
    giveBackUnseen(
        new DrawLog.Run(
            unseen.sequenceId(), new SequenceRef.Drawn(unseen.value(), 0, 1), unseen.turn()));
  }

  default void giveBackUnseen(DrawLog.Run run) {
    note(new Reply.Drew(List.of(), new Reply.Done(), List.of(), List.of(run), null));
  }

  /** Takes in all that an engine's reply tells of. */
  default void note(Reply.Drew reply) {
    reply.values().forEach(last -> drew(last.sequenceId(), last.value()));
    // The commit may come before those who listen for the reply have run.
    SequenceUse use = use();
    if (use != null) {
      use.note(reply);
    }
  }

  /** Starts a statement's request. If that may draw, the transaction keeps track of it. */
  default Exchange track(
      Statement statement, Member node, long request, long owner, Supplier<Exchange> send) {
    SequenceUse use = statement.namesSequence() ? use() : null;
    return use == null ? send.get() : use.track(node, request, owner, send);
  }
}
