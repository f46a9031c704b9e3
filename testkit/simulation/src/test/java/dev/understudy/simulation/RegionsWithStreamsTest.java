package dev.understudy.simulation;

import dev.understudy.workload.scenario.Scenario;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Order;

/** Every story of two clusters holds if their partitions are in streams, of any counts. */
@Order(0)
class RegionsWithStreamsTest {
  @Nested
  class Switches extends TwoRegionsTest {
    @Override
    Scenario adapt(Scenario base) {
      return TwoRegions.withStreams(base);
    }
  }

  @Nested
  class Claims extends StandbyClaimsTest {
    @Override
    Scenario adapt(Scenario base) {
      return TwoRegions.withStreams(base);
    }
  }

  @Nested
  class Roles extends ClusterRoleTest {
    @Override
    Scenario adapt(Scenario base) {
      return TwoRegions.withStreams(base);
    }
  }

  @Nested
  class Discharges extends DischargeTest {
    @Override
    Scenario adapt(Scenario base) {
      return TwoRegions.withStreams(base);
    }
  }

  @Nested
  class InTouch extends StayingInTouchTest {
    @Override
    Scenario adapt(Scenario base) {
      return TwoRegions.withStreams(base);
    }
  }

  @Nested
  class Events extends ForcedPromotionEventsTest {
    @Override
    Scenario adapt(Scenario base) {
      return TwoRegions.withStreams(base);
    }
  }
}
