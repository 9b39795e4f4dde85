package turntable.proxy.piece;

import turntable.proxy.execution.Call;
import turntable.proxy.planning.Planned;

/** A query or a write that has arrived, with its parameters. */
public record Sent(Planned statement, Call call) {}
