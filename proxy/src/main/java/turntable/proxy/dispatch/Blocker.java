package turntable.proxy.dispatch;

/** A statement that could not go to engine B, and the rewriter's reason. */
public record Blocker(Statement statement, String reason) {}
