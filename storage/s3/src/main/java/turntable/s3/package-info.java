/**
 * An S3 bucket as the blob store. The client takes nothing from the environment: no region,
 * credentials, proxy or profile.
 */
@NullMarked
package turntable.s3;

import org.jspecify.annotations.NullMarked;
