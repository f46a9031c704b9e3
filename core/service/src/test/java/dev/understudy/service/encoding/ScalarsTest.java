package dev.understudy.service.encoding;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.understudy.api.Key;
import dev.understudy.api.Write;
import dev.understudy.service.call.Contract;
import dev.understudy.service.schema.Shape;
import dev.understudy.service.schema.Signature;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScalarsTest {
  interface Meter {
    @Write
    void add(@Key String key, Map<Integer, List<Integer>> samples);
  }

  @Test
  void aMapMayNotHaveOneKeyInTwoSpellings() {
    Signature add = Contract.of(Meter.class).method("add").signature();
    Function<String, byte[]> encode =
        json -> add.encodePlain(Arrays.asList("k", add.plainArgument(1, json)));

    assertEquals(
        "[k, {1=[2, 3], 4=[]}]",
        add.plainArguments(encode.apply("{\"1\":[2,3],\"04\":[]}")).toString());
    assertThrows(IllegalArgumentException.class, () -> encode.apply("{\"1\":[2],\"01\":[]}"));
  }

  @ParameterizedTest
  @CsvSource({
    "UUID,0123456-789ab-cdef-0123-456789abcdef",
    "UUID,1-2-3-4-5",
    "FLOAT,1e39",
    "FLOAT,1e-60",
    "DOUBLE,1e400",
    "DOUBLE,10d"
  })
  void aTextThatWouldBeChangedIsRefused(Shape.Kind kind, String text) {
    assertThrows(IllegalArgumentException.class, () -> Scalars.parse(kind, text));
  }

  @ParameterizedTest
  @CsvSource({"FLOAT,Infinity", "FLOAT,-0.0", "DOUBLE,1.0E39", "DOUBLE,NaN"})
  void anEdgeValueIsTaken(Shape.Kind kind, String text) {
    assertEquals(text, Scalars.parse(kind, text).toString());
  }
}
