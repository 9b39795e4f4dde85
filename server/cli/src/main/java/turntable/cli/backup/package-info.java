/**
 * Backups: the catalog at one log position, and the files that it names. A backup that is
 * unfinished or damaged never becomes a cluster.
 */
@NullMarked
package turntable.cli.backup;

import org.jspecify.annotations.NullMarked;
