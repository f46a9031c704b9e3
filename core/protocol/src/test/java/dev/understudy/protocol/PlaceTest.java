package dev.understudy.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class PlaceTest {
  /** As the release of the first feature level encoded it. */
  private static final String RELEASED =
      "0001020c030400000000000000050600000000000000050107080000000000000009000000000000000a0100";

  private static byte[] requestAt(Place place) {
    Write write = new Write(4, 5, 6, 0, new byte[] {7}).at(place);
    return CallMessage.CODEC.toBytes(new CallMessage.WriteRequest(1, 2, false, 3, write));
  }

  @Test
  void withoutAConditionItKeepsItsReleasedBytes() {
    assertEquals(
        RELEASED, HexFormat.of().formatHex(requestAt(new Place(8, 9, 10, true, false, null))));
  }

  @Test
  void aConditionArrivesWhole() {
    Place place =
        new Place(
            8, 9, 10, true, false, new Condition(true, false, new Condition.Predecessor(1, 2, 3)));
    var read = (CallMessage.WriteRequest) CallMessage.CODEC.fromBytes(requestAt(place));
    assertEquals(place, read.write().place());
  }
}
