/** Runs a typed plan over data sources. It knows no dialect, no storage and no network. */
@NullMarked
package turntable.kernel;

import org.jspecify.annotations.NullMarked;
