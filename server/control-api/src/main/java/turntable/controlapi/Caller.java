package turntable.controlapi;

/** Who sent a statement. */
public record Caller(String role, String application) {}
