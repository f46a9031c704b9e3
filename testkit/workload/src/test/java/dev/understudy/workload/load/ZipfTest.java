package dev.understudy.workload.load;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ZipfTest {
  @Test
  void drawsFollowTheExactWeightsInEveryPart() {
    int users = 50_000;
    for (double exponent : new double[] {0, 0.7, 0.99, 1, 1.3}) {
      for (Part part : List.of(Part.WHOLE, new Part(2, 3))) {
        Zipf zipf = new Zipf(users, exponent, part);
        double[] weights =
            IntStream.range(0, part.share(users))
                .mapToDouble(user -> Math.pow(part.global(user) + 1, -exponent))
                .toArray();
        double total = Arrays.stream(weights).sum();
        assertEquals(total, zipf.total(), total * 1e-6);
        Random random = new Random(1);
        int[] draws = IntStream.range(0, 200_000).map(i -> zipf.draw(random)).toArray();
        for (int below : new int[] {1, 10, 1024, 5000, weights.length}) {
          assertEquals(
              Arrays.stream(weights, 0, below).sum() / total,
              Arrays.stream(draws).filter(user -> user < below).count() / 2e5,
              0.005);
        }
      }
    }
  }

  @Test
  void partsHaveUsersOfTheirOwn() {
    List<Integer> all =
        IntStream.rangeClosed(1, 8)
            .mapToObj(number -> Part.parse(number + "/8"))
            .flatMap(part -> IntStream.range(0, part.share(100)).mapToObj(part::global))
            .sorted()
            .toList();
    assertEquals(IntStream.range(0, 100).boxed().toList(), all);
    assertThrows(IllegalArgumentException.class, () -> Part.parse("0/8"));
  }
}
