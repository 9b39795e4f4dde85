/**
 * Answers a client's messages, from its login to its goodbye, and queues them when the proxy is
 * full.
 *
 * <p>A {@code Conversation} reads from the {@code Inbox}, waits for its {@code Admission}, and runs
 * each message. {@code Foresight} looks ahead for the commit of a transaction that has arrived
 * whole.
 */
@NullMarked
package turntable.proxy.protocol;

import org.jspecify.annotations.NullMarked;
