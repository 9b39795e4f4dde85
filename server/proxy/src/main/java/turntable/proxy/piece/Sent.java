package turntable.proxy.piece;

import turntable.proxy.execution.Call;
import turntable.proxy.planning.Planned;

/**
 * A query or a write that has arrived, with its parameters.
 *
 * @param apart whether it came in a message of its own, and so has its own text and time
 * @param guarded whether a savepoint is open, to which its client could go back after an error
 */
public record Sent(Planned statement, Call call, boolean apart, boolean guarded) {}
