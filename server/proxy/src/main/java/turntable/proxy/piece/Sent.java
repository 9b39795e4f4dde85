package turntable.proxy.piece;

import turntable.proxy.execution.Call;
import turntable.proxy.planning.Planned;

/**
 * A query or a write that has arrived, with its parameters.
 *
 * @param apart whether it came in a message of its own, and so has its own text and time
 */
public record Sent(Planned statement, Call call, boolean apart) {}
