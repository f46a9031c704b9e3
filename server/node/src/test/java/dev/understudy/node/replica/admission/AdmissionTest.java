package dev.understudy.node.replica.admission;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.Write;
import dev.understudy.state.calls.CallLimits;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final int HEAP_BYTES = 256 << 20;

  private final Admission admission =
      new Admission(HeapBudget.of(CallLimits.DEFAULTS.within(HEAP_BYTES)).requestBytes());

  @Test
  void openRequestsStayWithinASixteenthOfASmallHeap() {
    flood(true);
    assertTrue(admission.heldBytes() <= HEAP_BYTES / 16, admission.heldBytes() + " bytes");
  }

  @Test
  void partitionsThatCannotCommitLeaveRoomForTheLargestRequestOfOthers() {
    flood(false);
    assertFalse(admission.new Allowance(() -> false).tryTake(1000));
    assertTrue(admission.new Allowance(() -> true).tryTake(Write.MAX_COMMAND_BYTES));
  }

  private void flood(boolean canCommit) {
    for (int bytes = Write.MAX_COMMAND_BYTES; bytes > 0; bytes /= 2) {
      for (int partition = 0; partition < 20; partition++) {
        Admission.Allowance allowance = admission.new Allowance(() -> canCommit);
        allowance.tryTake(bytes);
        allowance.onTick();
      }
    }
  }
}
