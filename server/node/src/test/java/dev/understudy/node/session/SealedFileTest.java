package dev.understudy.node.session;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.marks.ExpectedToFail;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SealedFileTest {
  private final World world = new World(1);
  private final Machine machine = world.add("node");

  @Test
  @ExpectedToFail(value = "each change takes two syncs of its own", with = "^those stored")
  void changesThatComeFasterThanSyncsShareThem() {
    machine.drive().slow(ofSeconds(1));
    SealedFile file = new SealedFile(machine.start(), "file", 1);
    List<Integer> durable = new ArrayList<>();
    for (int change = 0; change < 50; change++) {
      int value = change;
      file.set(out -> out.putInt(value));
      file.write(() -> durable.add(value));
      world.runFor(ofMillis(200));
    }
    world.runFor(ofMillis(2200));
    assertEquals(IntStream.range(0, 50).boxed().toList(), durable, "those stored");

    machine.powerLoss();
    List<Integer> found = new ArrayList<>();
    new SealedFile(machine.start(), "file", 1)
        .read((in, format) -> found.add(in.getInt()), () -> {});
    world.runFor(ofSeconds(1));
    assertEquals(List.of(49), found);
  }
}
