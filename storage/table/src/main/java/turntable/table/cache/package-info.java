/**
 * What a node remembers of files and versions. Files never change, so nothing here goes stale.
 *
 * <p>The {@code FileStore} fetches manifests and pages through one {@code SharedCache}, where pages
 * are kept packed. The {@code Preloader} fills it before a table moves here.
 */
@NullMarked
package turntable.table.cache;

import org.jspecify.annotations.NullMarked;
