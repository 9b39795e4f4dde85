/**
 * Reads tables whose files belong to somebody else. A {@link turntable.lake.LakeSnapshot} describes
 * one state of such a table in plain records, made by {@link turntable.lake.source} from metadata
 * alone. A {@link turntable.lake.LakeReader} scans it, and needs nothing but those records and the
 * store, so an engine never parses Iceberg's metadata.
 *
 * <ul>
 *   <li>No file is ever changed. One that is gone, changed or damaged gives an error that names it,
 *       and never other rows.
 *   <li>A row's id is its file's base plus its position. A file keeps its base from one snapshot to
 *       the next, and no id is used twice.
 *   <li>What cannot be read exactly is refused by name.
 * </ul>
 */
@NullMarked
package turntable.lake;

import org.jspecify.annotations.NullMarked;
