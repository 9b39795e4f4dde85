/** Results as DataRow messages. The proxy passes on an engine's rows undecoded wherever it can. */
@NullMarked
package turntable.proxy.rows;

import org.jspecify.annotations.NullMarked;
