/** Time, threads and files, behind interfaces so that a simulation can stand in for them. */
@NullMarked
package turntable.catalog.host;

import org.jspecify.annotations.NullMarked;
