package turntable.proxy.batch;

import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.catalog.api.TableHead;
import turntable.engineapi.PlanHash;
import turntable.engineapi.ReadBatch;
import turntable.metadata.Item;
import turntable.proxy.dispatch.statement.Odds;
import turntable.proxy.plan.TableArguments;
import turntable.sql.schema.Relation;

/** A table under one definition, with what batches have seen of it. Races do no harm. */
final class KnownTable {
  /** A question about a key costs far less than a second run. */
  private static final int RUNS_TO_ASK = 128;

  /** Equal for tables on which a statement has the same plan. */
  record Likeness(TableArguments.Structure structure, int hash) {
    @Override
    public int hashCode() {
      return hash;
    }
  }

  final Item item;
  final Relation relation;
  final Likeness likeness;
  final byte[] encoded;
  final PlanHash hash;
  final Odds early = new Odds();

  /** As a recent read point had it. It only guides early reads. */
  @Nullable TableHead seen;

  /** The last two nodes that were sent its definition, one of which may spill to the other. */
  private @Nullable Member sentTo;

  private @Nullable Member sentBefore;
  private int runsToAsk;

  KnownTable(Item item, TableArguments.Argument argument) {
    this.item = item;
    this.relation = argument.table();
    this.likeness = new Likeness(argument.structure(), argument.structureHash());
    this.encoded = argument.encoded();
    this.hash = PlanHash.ofRelation(encoded);
  }

  void note(TableHead head) {
    TableHead known = seen;
    // Storing each one would make work for the collector.
    if (known == null
        || known.route().engine() != head.route().engine()
        || Math.abs(known.rows() - head.rows()) > known.rows() / 16) {
      seen = head;
    }
  }

  ReadBatch.Slot slotFor(Member node, long version, boolean resend) {
    if (!resend && (node.equals(sentTo) || node.equals(sentBefore))) {
      return new ReadBatch.Slot(hash, version, null);
    }
    sentBefore = sentTo;
    sentTo = node;
    return new ReadBatch.Slot(hash, version, encoded);
  }

  /** For an early read that found an older version than its read point. */
  void noteOvertaken() {
    runsToAsk = RUNS_TO_ASK;
  }

  /** Whether it is written so often that a read point should be asked about the key. */
  boolean worthAskingAboutKey() {
    int left = runsToAsk;
    if (left > 0) {
      runsToAsk = left - 1;
    }
    return left > 0;
  }
}
