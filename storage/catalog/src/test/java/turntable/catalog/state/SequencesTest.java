package turntable.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.SequenceLease;
import turntable.catalog.api.SequenceReply;
import turntable.catalog.api.SequenceRequest;
import turntable.catalog.api.SequenceState;
import turntable.net.Address;
import turntable.net.codec.Codec;

/** Each command is applied to a state that has just been through a snapshot. */
class SequencesTest {
  private static final long ID = 20_000;
  private static final Codec<StateChunk> CHUNK = Codec.of(StateChunk.class);
  private static final SequenceRequest.Holder HOLDER =
      new SequenceRequest.Holder(77, new Address("proxy", 1));

  private CatalogState state = new CatalogState(Limits.DEFAULT);

  private Command.Result apply(Command command) {
    state =
        new CatalogState(
            Limits.DEFAULT,
            state.snapshot().stream().map(CHUNK::toBytes).map(CHUNK::fromBytes).toList());
    return state.apply(command, 0);
  }

  private SequenceReply use(long alteration, SequenceRequest.Action action) {
    SequenceRequest request =
        new SequenceRequest(
            ID, new SequenceState(100, false, 10, 1, 1000), alteration, false, action);
    return ((Command.Result.OfSequence) apply(new Command.UseSequence(request))).reply();
  }

  private long next(long alteration) {
    return ((SequenceReply.Done) use(alteration, new SequenceRequest.Draw(1))).state().last();
  }

  private Outcome keep() {
    Commit commit =
        new Commit(
            new CommitId(state.position(), 5),
            List.of(),
            List.of(new EntryChange.KeepSequence(ID, HOLDER.alteration())));
    return ((Command.Result.Ended) apply(new Command.Write(commit))).outcome();
  }

  @Test
  void aCommitDrawsOnlyWhereItGuessedAndPassesNoClaim() {
    SequenceState start = ((SequenceReply.Done) use(0, new SequenceRequest.Draw(0))).state();
    assertThat(drawsInCommit(start)).isTrue();
    assertThat(drawsInCommit(start)).isFalse();
    assertThat(next(0)).isEqualTo(120);
    use(0, new SequenceRequest.Claim(HOLDER));
    assertThat(drawsInCommit(start.after(3))).isFalse();
  }

  private boolean drawsInCommit(SequenceState from) {
    Commit commit =
        new Commit(
            new CommitId(state.position(), state.position()),
            List.of(),
            List.of(new EntryChange.Draw(ID, from, 2)));
    return ((Command.Result.Ended) apply(new Command.Write(commit))).outcome()
        instanceof Outcome.Committed;
  }

  @Test
  void itGoesOnFromACounterOfSteps() {
    apply(new Command.Reserve(ID, 3));
    assertThat(List.of(next(0), next(0))).containsExactly(130L, 140L);
  }

  @Test
  void aValueThatIsSetTwiceIsSetOnce() {
    SequenceRequest.SetValue set = new SequenceRequest.SetValue(new CommitId(0, 1), 500, true);
    use(0, set);
    assertThat(next(0)).isEqualTo(510);
    use(0, set);
    assertThat(next(0)).isEqualTo(520);
  }

  private SequenceReply.Done draw(int count) {
    return (SequenceReply.Done) use(0, new SequenceRequest.Draw(count));
  }

  private static SequenceRequest.GiveBack lastOf(SequenceReply.Done drawn, int count) {
    return new SequenceRequest.GiveBack(drawn.state().last(), count, drawn.turn());
  }

  private SequenceLease lease(long holder, long number, long drawn) {
    SequenceLease.Holder node = new SequenceLease.Holder(HOLDER.proxy(), holder);
    return ((SequenceReply.Leased) use(0, new SequenceRequest.Lease(node, number, drawn, 32, 1)))
        .lease();
  }

  @Test
  void aLeaseKeepsOthersOffUntilItsOwnEnd() {
    assertThat(lease(1, 0, 0).reserved()).isEqualTo(32);
    assertThat(lease(2, 1, 20)).as("another's wish").isEqualTo(lease(1, 0, 0));
    assertThat(lease(1, 1, 80).reserved()).as("up to the limit").isEqualTo(91);
    assertThat(use(0, new SequenceRequest.Draw(1))).isInstanceOf(SequenceReply.Leased.class);
    use(0, new SequenceRequest.EndLease(1, 2L));
    assertThat(next(0)).isEqualTo(120);
    assertThat(lease(1, 1, 80).reserved()).as("a late wish for more").isEqualTo(32);
    use(0, new SequenceRequest.EndLease(1, 2L));
    assertThat(use(0, new SequenceRequest.Read())).isInstanceOf(SequenceReply.Leased.class);
  }

  @Test
  void aSeizedLeaseSkipsItsValuesAndIsConfirmedNoMore() {
    long lineage = lease(1, 0, 0).lineage();
    long[] question = {ReadPoint.aboutLeases(ID)};
    assertThat(state.readPoint(question).confirmsLease(ID, lineage)).isTrue();
    state.seizeLeases();
    assertThat(next(0)).isEqualTo(420);
    assertThat(state.readPoint(question).confirmsLease(ID, lineage)).isFalse();
  }

  @Test
  void valuesAreGivenBackOnlyOnceAndOnlyIfNothingHasMovedTheSequence() {
    assertThat(draw(1).turn()).as("before the version that counts turns").isZero();
    apply(new Command.RaiseVersion(SequenceRequest.GiveBack.SINCE_VERSION));

    SequenceRequest.GiveBack repeated = lastOf(draw(5), 3);
    use(0, repeated);
    assertThat(draw(3).state().last()).isEqualTo(repeated.last());
    use(0, repeated);
    assertThat(next(0)).isEqualTo(160);

    SequenceRequest.GiveBack overtaken = lastOf(draw(2), 2);
    assertThat(next(0)).isEqualTo(190);
    use(0, overtaken);
    assertThat(next(0)).isEqualTo(200);

    SequenceRequest.GiveBack set = lastOf(draw(2), 2);
    use(0, new SequenceRequest.SetValue(new CommitId(state.position(), 1), set.last(), true));
    use(0, set);
    assertThat(next(0)).isEqualTo(230);
  }

  @Test
  void aSequenceCanGetItsLeastValueBack() {
    apply(new Command.RaiseVersion(SequenceRequest.GiveBack.SINCE_VERSION));
    use(0, new SequenceRequest.SetValue(new CommitId(state.position(), 1), 1, false));
    use(0, lastOf(draw(4), 4));
    assertThat(next(0)).isEqualTo(1);
  }

  @Test
  void anAlterationThatIsSentTwiceCommitsWhatItDrew() {
    SequenceRequest.Alter restart = new SequenceRequest.Alter(HOLDER, 1, 1, 1000, 7L, null);
    use(0, restart);
    assertThat(next(HOLDER.alteration())).isEqualTo(7);
    use(0, restart);
    assertThat(use(0, new SequenceRequest.Draw(1)))
        .isEqualTo(new SequenceReply.Held(HOLDER, false));
    assertThat(keep()).isInstanceOf(Outcome.Committed.class);
    use(0, new SequenceRequest.Release(HOLDER.alteration()));
    assertThat(next(0)).isEqualTo(8);
  }

  @Test
  void aReleasedAlterationCannotCommit() {
    use(0, new SequenceRequest.Alter(HOLDER, 1, 1, 1000, 100L, null));
    use(0, new SequenceRequest.Release(HOLDER.alteration()));
    assertThat(next(0)).isEqualTo(100);
    assertThat(keep()).isInstanceOf(Outcome.Rejected.class);
    assertThat(next(0)).isEqualTo(110);
  }

  @Test
  void aClaimOutlastsOneThatWentAheadOfIt() {
    SequenceState claimed =
        ((SequenceReply.Done) use(0, new SequenceRequest.Claim(HOLDER))).state();
    SequenceRequest.Holder later =
        new SequenceRequest.Holder(HOLDER.alteration() + 1, HOLDER.proxy());
    apply(
        new Command.UseSequence(
            new SequenceRequest(ID, claimed, 0, true, new SequenceRequest.Claim(later))));
    use(0, new SequenceRequest.Alter(later, 1, 1, 1000, 7L, claimed));
    use(0, new SequenceRequest.Release(later.alteration()));
    assertThat(use(0, new SequenceRequest.Draw(1))).isEqualTo(new SequenceReply.Held(HOLDER, true));
  }

  @Test
  void anAlterationIsNotMadeOverADrawThatPassedItsClaim() {
    SequenceState claimed =
        ((SequenceReply.Done) use(0, new SequenceRequest.Claim(HOLDER))).state();
    assertThat(use(0, new SequenceRequest.Draw(1))).isEqualTo(new SequenceReply.Held(HOLDER, true));
    apply(
        new Command.UseSequence(
            new SequenceRequest(ID, claimed, 0, true, new SequenceRequest.Draw(1))));
    assertThat(use(0, new SequenceRequest.Alter(HOLDER, 1, 1, 1000, 7L, claimed)))
        .isEqualTo(new SequenceReply.Moved());
    use(0, new SequenceRequest.Release(HOLDER.alteration()));
    assertThat(next(0)).isEqualTo(110);
  }
}
