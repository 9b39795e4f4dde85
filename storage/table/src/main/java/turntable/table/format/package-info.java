/**
 * The stored bytes: data files, manifests, checkpoints and the changes that ride in the log.
 *
 * <p>A {@code Checkpoint} lists a table's runs. Each run's {@code Manifest} names its data files,
 * which the {@code ParquetWriter} makes and the {@code PageDecoder} reads. An adopted table's
 * oldest run has a {@code ForeignManifest} instead.
 */
@NullMarked
package turntable.table.format;

import org.jspecify.annotations.NullMarked;
