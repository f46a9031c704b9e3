package dev.understudy.manager.decide;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.manager.state.PartitionNotes;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import java.util.List;
import org.junit.jupiter.api.Test;

class DraftTest {
  @Test
  void aDisplacedBackupIsDoubtedWithTheOthersAndAnOutrunOneStaysLost() {
    Member primary = new Member(0, 10, 20);
    Member backup = new Member(1, 11, 21);
    Member outrun = new Member(2, 12, Member.LOST);
    Draft draft =
        new Draft(
            Config.settled(0, 1, primary, List.of(primary), Config.Solo.FORBIDDEN),
            new PartitionNotes(0, NodeIds.NONE, List.of(backup, outrun)));

    draft.doubtBackups();

    assertEquals(List.of(primary), draft.members());
    assertEquals(List.of(backup.asDoubted(), outrun), draft.displaced());
  }
}
