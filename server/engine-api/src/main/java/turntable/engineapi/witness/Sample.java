package turntable.engineapi.witness;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.net.codec.Codec;
import turntable.sql.plan.Program;

/**
 * All that one engine made of a statement that it only tried.
 *
 * @param answers one for each query in {@link #order}, as far as the first that failed or was
 *     stopped
 * @param cpuMicros the processor time that this took
 * @param usualCpuMicros what the node has lately spent on a client's statement
 * @param ofRecomputations whether it has instead one answer for each of those that were asked for.
 *     A node of an earlier release ignores them.
 * @param asPlanned false if its build made another plan of the text than the proxy's did. Null from
 *     a node of an earlier release.
 */
public record Sample(
    List<Answer> answers,
    long cpuMicros,
    double usualCpuMicros,
    boolean ofRecomputations,
    @Nullable Boolean asPlanned) {
  /** For an engine that gave no more than this. */
  public Sample(Answer answer, long cpuMicros) {
    this(List.of(answer), cpuMicros, 0, false, true);
  }

  public static final Codec<Sample> CODEC = Codec.tagged(Sample.class);

  /** A program's queries, each after those whose rows it reads. */
  public static <Q> List<Q> order(Program<Q> program) {
    List<Q> queries = new ArrayList<>(program.queries());
    if (program instanceof Program.Write<Q> write) {
      Collections.rotate(queries, write.saved().size());
    }
    return queries;
  }
}
