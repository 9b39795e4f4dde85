package turntable.kernel.runtime;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import turntable.kernel.DataSource;
import turntable.kernel.Resources;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.memory.WorkMemory;
import turntable.sql.type.Environment;

/**
 * The state of one run of a query, shared by the threads that work on it. A correlated subquery
 * gets a nested run for each outer row, and a recursion one for each round.
 */
public final class Run implements AutoCloseable {
  /** What the caller supplied. */
  public record Inputs(
      IntFunction<DataSource> sources,
      List<@Nullable Object> parameters,
      Environment environment,
      Resources resources) {}

  /** Something to free when the run closes, unless it was freed before. */
  public interface Held {
    void free();
  }

  private static final Object[] NOTHING = {};

  private final Inputs inputs;
  private final @Nullable Run parent;
  private final int depth;
  private final WorkMemory memory;

  /** False if the memory is that of an enclosing run, or of a statement that may run more. */
  private final boolean ownsMemory;

  /** Null unless the session limits a statement's memory. */
  private final @Nullable Charge allowance;

  private final @Nullable Object[] bound;
  private final @Nullable Object[] slots;
  private final List<Held> held = new ArrayList<>();

  public Run(Inputs inputs, int slots) {
    this(inputs, null, NOTHING, slots);
  }

  private Run(Inputs inputs, @Nullable Run parent, @Nullable Object[] bound, int slots) {
    this.inputs = inputs;
    this.parent = parent;
    this.depth = parent == null ? 0 : parent.depth + 1;
    this.bound = bound;
    MemoryAccount account = inputs.resources.memory();
    WorkMemory given = parent != null ? parent.memory : WorkMemory.current();
    if (given != null && given.standsFor(account)) {
      this.memory = given;
      this.ownsMemory = false;
    } else {
      this.memory = new WorkMemory(account, inputs.environment::checkCancelled);
      this.ownsMemory = true;
    }
    this.allowance = parent != null ? parent.allowance : allowanceOf(inputs.environment);
    this.slots = new Object[slots];
  }

  private static @Nullable Charge allowanceOf(Environment environment) {
    return environment.memoryLimit() == 0
        ? null
        : new MemoryAccount(environment.memoryLimit()).open("this query");
  }

  public WorkMemory memory() {
    return memory;
  }

  @Nullable Charge allowance() {
    return allowance;
  }

  /** A run one level deeper, which sees these outer values. */
  public Run nest(@Nullable Object[] values, int slotCount) {
    return new Run(inputs, this, values, slotCount);
  }

  /** An operator's rows in a nested run, which is closed when they end, or else with this run. */
  public RowStream stream(Operator operator, @Nullable Object[] values, int slotCount) {
    Run nested = nest(values, slotCount);
    Held closer = nested::close;
    hold(closer);
    return operator.open(nested).then(() -> free(closer));
  }

  /** This run, or the one that encloses it at a lesser depth. */
  public Run at(int wantedDepth) {
    Run run = this;
    while (run.depth > wantedDepth) {
      run = requireNonNull(run.parent);
    }
    return run;
  }

  public @Nullable Object bound(int index) {
    return bound[index];
  }

  public @Nullable Object parameter(int index) {
    return inputs.parameters.get(index);
  }

  public DataSource source(int slot) {
    return inputs.sources.apply(slot);
  }

  public Environment environment() {
    return inputs.environment;
  }

  public Resources resources() {
    return inputs.resources;
  }

  /** Threads race on this without harm, as long as the slot holds only immutable values. */
  public @Nullable Object peek(Slot slot) {
    return at(slot.depth()).slots[slot.index()];
  }

  public void put(Slot slot, Object value) {
    at(slot.depth()).slots[slot.index()] = value;
  }

  /** The slot's value, which the first thread to ask computes in the run that owns the slot. */
  @SuppressWarnings("unchecked") // One piece of code owns each slot.
  public <T> T once(Slot slot, Function<Run, T> compute) {
    Run owner = at(slot.depth());
    Lazy<T> lazy;
    synchronized (owner) {
      lazy = (Lazy<T>) owner.slots[slot.index()];
      if (lazy == null) {
        lazy = new Lazy<>(() -> compute.apply(owner));
        owner.slots[slot.index()] = lazy;
      }
    }
    return lazy.get();
  }

  public synchronized void hold(Held resource) {
    held.add(resource);
  }

  /** Frees a resource now, if this run still holds it. */
  public synchronized void free(Held resource) {
    int index = held.lastIndexOf(resource);
    if (index >= 0) {
      held.remove(index).free();
    }
  }

  @Override
  public synchronized void close() {
    while (!held.isEmpty()) {
      held.removeLast().free();
    }
    if (ownsMemory) {
      memory.finish();
    }
  }
}
