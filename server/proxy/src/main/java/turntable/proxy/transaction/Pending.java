package turntable.proxy.transaction;

/** Work that a write has left for the end of its statement, or of its transaction. */
public sealed interface Pending permits KeyChange, TriggerEvent {}
