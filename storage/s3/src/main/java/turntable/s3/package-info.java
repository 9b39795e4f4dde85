/**
 * An S3 bucket as the blob store, and others' files in S3. The client takes nothing from the
 * environment: no region, credentials, proxy or profile.
 */
@NullMarked
package turntable.s3;

import org.jspecify.annotations.NullMarked;
