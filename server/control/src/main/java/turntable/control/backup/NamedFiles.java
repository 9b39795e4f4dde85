package turntable.control.backup;

import java.util.List;
import turntable.catalog.api.Commit;
import turntable.catalog.state.Command;
import turntable.table.TableFiles.Roots;

/** The files that a command gives to tables, if it takes effect. */
final class NamedFiles {
  private NamedFiles() {}

  static List<Roots> by(Command command) {
    return switch (command) {
      case Command.Write write -> by(write.commit());
      case Command.WriteUnderLocks write -> by(write.commit());
      case Command.WriteAdding write -> by(write.commit());
      case Command.WriteAndFlip write -> by(write.commit());
      case Command.SwapCheckpoint swap ->
          List.of(Roots.ofCheckpoint(swap.tableId(), swap.checkpoint()));
      case Command.Resolve _,
          Command.Flip _,
          Command.ForceFlip _,
          Command.Reserve _,
          Command.AdvanceHorizon _,
          Command.AdvanceHorizons _,
          Command.RefuseRows _,
          Command.UseSequence _,
          Command.UseCountedSequence _,
          Command.UseSequenceIf _,
          Command.LengthenMemory _,
          Command.SetRoom _,
          Command.RaiseVersion _,
          Command.SetZoneRules _ ->
          List.of();
    };
  }

  private static List<Roots> by(Commit commit) {
    return commit.parts().stream()
        .map(part -> Roots.ofChange(part.tableId(), part.change()))
        .filter(roots -> !roots.isEmpty())
        .toList();
  }
}
