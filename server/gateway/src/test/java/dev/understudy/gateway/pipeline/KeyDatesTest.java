package dev.understudy.gateway.pipeline;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class KeyDatesTest {
  /** It has room for some 10,000 keys. */
  private final Budget budget = new Budget(1_000_000);

  @Test
  void aNewConnectionGetsTheRoomOfAnOldOneThatHoldsMuch() {
    KeyDates modest = dated(100);
    KeyDates old = dated(8000);
    KeyDates fresh = dated(8000);

    assertEquals(Long.MIN_VALUE, fresh.get("another"));
    assertEquals(7000, fresh.get("k7000"));
    assertEquals(50, modest.get("k50"));
    assertEquals(8000, old.get("k50"));
  }

  @Test
  void beyondAllRoomNoDateIsTooEarly() {
    KeyDates dates = dated(50_000);
    for (int key = 1; key <= 50_000; key++) {
      assertEquals(key, Math.min(key, dates.get("k" + key)));
    }
  }

  private KeyDates dated(int keys) {
    KeyDates dates = new KeyDates(budget.dates);
    for (int key = 1; key <= keys; key++) {
      dates.raise("k" + key, key);
    }
    return dates;
  }
}
