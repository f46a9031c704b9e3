package dev.understudy.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.understudy.log.LogSettings;
import dev.understudy.state.StateSettings;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryBudgetTest {
  private static final long MIB = 1 << 20;

  @ParameterizedTest
  @CsvSource({"640,160,1,1", "1024,512,1,1", "8192,2048,2,2", "8192,7000,1,4", "131072,2048,1,2"})
  void theSharesStayWithinTheLimit(long limitMib, long heapMib, int loops, int workers) {
    MemoryBudget budget = new MemoryBudget(limitMib * MIB, heapMib * MIB, loops, workers);
    budget.requireEnough(true);
    long storesMib = budget.storeBytes() * loops * workers / MIB;
    assertTrue(storesMib <= heapMib && heapMib + storesMib + 160 < limitMib, storesMib + " MiB");

    StateSettings state = budget.fit(StateSettings.DEFAULTS);
    long loopBytes =
        state.idBytes()
            + budget.fit(LogSettings.DEFAULTS).cacheBytes()
            + workers * (budget.storeBytes() / 8 + state.calls().readBytes());
    assertTrue(loops * loopBytes < heapMib * MIB / 2, loopBytes + " bytes");
  }

  @ParameterizedTest
  @CsvSource({"160,1,1,32", "256,1,1,92", "320,2,1,32", "2048,2,2,256"})
  void theCachesLeaveConnectionsTheirDirectMemory(
      long heapMib, int loops, int workers, long cacheMib) {
    MemoryBudget budget = new MemoryBudget(65_536 * MIB, heapMib * MIB, loops, workers);
    assertEquals(cacheMib * MIB, budget.fit(StateSettings.DEFAULTS).cacheBytes());
  }

  @Test
  void theLogKeepsItsAge() {
    LogSettings brief = new LogSettings(1 << 20, MIB, MIB, MIB, MIB, 1);
    assertEquals(brief, new MemoryBudget(1024 * MIB, 512 * MIB, 1, 1).fit(brief));
  }

  @Test
  void aJdkWithoutMaxRamStatesNoLimit() {
    HotSpotDiagnosticMXBean jvm =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    assertTrue(MemoryBudget.statedLimit(name -> jvm.getVMOption("Dropped" + name)).isEmpty());
  }

  @Test
  void aSmallWriteBackThatWasSetIsKept() {
    MemoryBudget budget = new MemoryBudget(8192 * MIB, 2048 * MIB, 1, 1);
    StateSettings set = StateSettings.DEFAULTS.withWriteBackBytes(MIB);
    assertEquals(MIB, budget.fit(set).writeBackBytes());
  }

  @ParameterizedTest
  @CsvSource({
    "512,128,1,Give it 640 MiB",
    "1024,256,2,Give it 1280 MiB",
    "1024,900,1,needs 1180 with its heap of 900"
  })
  void tooLittleIsRefusedWithWhatIsNeeded(long limitMib, long heapMib, int loops, String advice) {
    MemoryBudget budget = new MemoryBudget(limitMib * MIB, heapMib * MIB, loops, 1);
    String message =
        String.valueOf(
            assertThrows(IllegalArgumentException.class, () -> budget.requireEnough(true))
                .getMessage());
    assertTrue(message.contains(advice), message);
  }
}
