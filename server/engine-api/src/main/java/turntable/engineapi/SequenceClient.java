package turntable.engineapi;

import java.time.Duration;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.SequenceReply;
import turntable.catalog.api.SequenceRequest;
import turntable.catalog.api.SequenceState;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.SequenceRef;

/** Uses sequences for one statement, waiting while another transaction has altered them. */
public record SequenceClient(
    Transport transport, Catalog catalog, Duration catalogWait, Waiter waiter) {

  private static final long MAX_PAUSE_MILLIS = 100;

  /** The statement, as it waits. */
  public interface Waiter {
    /**
     * Sleeps, or throws if it should wait no longer. {@code since} is a reading of the nanosecond
     * clock.
     */
    void pause(Duration duration, long since);
  }

  public SequenceRef.Drawn draw(SequenceRef sequence, long alteration, int count) {
    SequenceReply.Done done = send(sequence, alteration, new SequenceRequest.Draw(count));
    SequenceState state = done.state();
    if (done.drawn() == 0) {
      boolean rises = state.increment() > 0;
      throw new SqlException(
          SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
          "nextval: reached %s value of sequence \"%s\" (%d)"
              .formatted(
                  rises ? "maximum" : "minimum",
                  sequence.name(),
                  rises ? state.max() : state.min()));
    }
    return new SequenceRef.Drawn(
        state.last() - (done.drawn() - 1) * state.increment(), state.increment(), done.drawn());
  }

  /** {@code alteration} is as in {@link SequenceRequest}. */
  public SequenceReply.Done send(
      SequenceRef sequence, long alteration, SequenceRequest.Action action) {
    long since = System.nanoTime();
    while (true) {
      switch (submit(sequence, alteration, action)) {
        case SequenceReply.Done done -> {
          return done;
        }
        case SequenceReply.Unknown _ -> throw unknown(sequence);
        case SequenceReply.Held(SequenceRequest.Holder holder) -> {
          awaitEnd(sequence, holder, since);
          submit(sequence, 0, new SequenceRequest.Release(holder.alteration()));
        }
      }
    }
  }

  private SequenceReply submit(
      SequenceRef sequence, long alteration, SequenceRequest.Action action) {
    SequenceState initial =
        new SequenceState(
            sequence.origin(), false, sequence.increment(), sequence.min(), sequence.max());
    try {
      return Transport.await(
          catalog.useSequence(
              new SequenceRequest(sequence.id(), initial, alteration, action),
              Deadline.after(catalogWait)));
    } catch (RpcException failure) {
      throw action instanceof SequenceRequest.SetValue ? unknown(sequence) : failure;
    }
  }

  private static SqlException unknown(SequenceRef sequence) {
    return new SqlException(
        SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
        "it is unknown whether sequence \"" + sequence.name() + "\" was set");
  }

  private void awaitEnd(SequenceRef sequence, SequenceRequest.Holder holder, long since) {
    for (long millis = 1;
        System.nanoTime() - since < TimeLimits.SEQUENCE.toNanos();
        millis = Math.min(2 * millis, MAX_PAUSE_MILLIS)) {
      if (!isOpen(holder)) {
        return;
      }
      waiter.pause(Duration.ofMillis(millis), since);
    }
    throw new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "sequence \"" + sequence.name() + "\" is being altered by another transaction");
  }

  private boolean isOpen(SequenceRequest.Holder holder) {
    try {
      return Transport.await(
                  transport.call(
                      holder.proxy(),
                      EngineProtocol.STILL_OPEN,
                      new long[] {holder.alteration()},
                      Deadline.after(TimeLimits.SILENCE)))
              .open()
              .length
          > 0;
    } catch (RpcException _) {
      return false;
    }
  }
}
