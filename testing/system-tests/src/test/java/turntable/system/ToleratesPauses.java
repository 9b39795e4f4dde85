package turntable.system;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;

/**
 * Marks a test of answers, which stops no node and depends on no time limit. It runs in a process
 * whose nodes take a pause of some seconds for no fault. All other tests keep the real limits.
 */
@Tag("tolerant")
@Target({ElementType.TYPE, ElementType.METHOD})
@Retention(RetentionPolicy.RUNTIME)
public @interface ToleratesPauses {}
