/**
 * The {@code pg_*} pack as functions of real Spark 4. Their bodies are the ones that both built-in
 * engines use, so Spark must run on Java 25. The default build leaves this module out.
 */
@NullMarked
package turntable.spark;

import org.jspecify.annotations.NullMarked;
