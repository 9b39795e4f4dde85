/** The stored bytes: data files, manifests, checkpoints and the changes that ride in the log. */
@NullMarked
package turntable.table.format;

import org.jspecify.annotations.NullMarked;
