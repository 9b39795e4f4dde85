package turntable.system.simulation;

import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Runs a class, and the EmbeddedClusters that it starts, on the simulation's clock and threads.
 * They keep the real time limits, which a busy machine cannot use up. The class may use no other
 * process, and no socket but those of the nodes and the JDBC driver.
 */
@Tag("virtual")
@ExtendWith(VirtualTime.class)
@Inherited
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
public @interface InVirtualTime {}
