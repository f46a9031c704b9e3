package dev.understudy.service;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.api.GroupsAreKeys;
import dev.understudy.api.Internal;
import dev.understudy.api.KeepFor;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.SameParameterOrder;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Schemas;
import dev.understudy.service.schema.UpgradeRules;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Where a service's marks count, and who hears of them. */
class MarksTest {
  interface Open {
    interface Bank {
      @Write
      void credit(@Key String to, String from);
    }
  }

  interface Bank {
    @Internal
    void credit(@Key String to, String from);
  }

  @GroupsAreKeys
  interface Marked extends Open.Bank {}

  static class OpenBank implements Open.Bank {
    OpenBank(Store store) {}

    @Override
    public void credit(String to, String from) {}
  }

  static class Repeating implements Bank {
    Repeating(Store store) {}

    @Override
    @Internal
    @Write
    public void credit(@Key String to, String from) {}
  }

  @SameParameterOrder
  static class Misplacing implements Marked {
    Misplacing(@KeepFor(value = 1, unit = TimeUnit.HOURS) Store store) {}

    @Override
    @Internal
    @Read
    public void credit(String to, @Key String from) {}
  }

  @Test
  void eachMarkThatNothingReadsIsNamed() {
    String complaint = String.valueOf(IgnoredMarks.complaintAbout(Services.bind(Misplacing.class)));
    assertEquals(
        List.of("GroupsAreKeys", "Internal", "KeepFor", "Key", "Read", "SameParameterOrder"),
        Pattern.compile("@(\\w+) has no effect")
            .matcher(complaint)
            .results()
            .map(each -> each.group(1))
            .toList());
    assertNull(IgnoredMarks.complaintAbout(Services.bind(Repeating.class)));
  }

  @Test
  void aMethodIsInternalInTheEnabledSchemaWhileAnyNodeRefusesIt() {
    byte[] open = Services.bind(OpenBank.class).schema();
    byte[] closed = Services.bind(Repeating.class).schema();
    assertNull(UpgradeRules.objection(closed, open));
    byte[] mixed = Schemas.toEnable(List.of(open, closed), open);
    assertEquals(List.of(), Schema.decode(mixed).callableMethods());
    assertNull(UpgradeRules.objection(open, mixed));
    assertEquals(List.of(), Schema.decode(Schemas.toEnable(List.of(open), mixed)).internal());
  }
}
