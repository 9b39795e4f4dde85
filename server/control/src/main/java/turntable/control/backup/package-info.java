/**
 * Continuous backup: the controller copies the catalog's log to a destination, each stretch after
 * the files that it names, and a restore replays that log over a copy of the catalog. A destination
 * that fails costs the cluster nothing but a later clean-up. Whatever it lacks, a restore refuses.
 * docs/formats/continuous-backup.md specifies the bytes.
 */
@NullMarked
package turntable.control.backup;

import org.jspecify.annotations.NullMarked;
