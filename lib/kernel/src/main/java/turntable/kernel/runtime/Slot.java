package turntable.kernel.runtime;

/** A place for a value that is computed once in each run at one depth of nesting. */
public record Slot(int depth, int index) {}
