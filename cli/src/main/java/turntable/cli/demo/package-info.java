/**
 * Plants a fault in engine B, in a cluster made for the purpose, to show the drift checks at work.
 */
@NullMarked
package turntable.cli.demo;

import org.jspecify.annotations.NullMarked;
