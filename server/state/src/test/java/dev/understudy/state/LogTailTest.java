package dev.understudy.state;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.archive.LogTail;
import dev.understudy.state.archive.PollTime;
import dev.understudy.state.machine.Position;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LogTailTest implements LogTail.Listener {
  private final World world = new World(1);
  private final Machine silent = node("silent", false);
  private final Machine successor = node("successor", true);
  private Machine primary = silent;
  private int questions;
  private boolean caughtUp;

  @Test
  void aLongSilentPrimaryIsLeftSoonAfterItIsReplaced() {
    Environment env = world.add("archiver").start();
    Switchboard switchboard = new Switchboard(env, 1, Member.NOBODY);
    env.schedule(0, () -> LogTail.start(env, switchboard, List.of(Position.EMPTY), this));
    world.await(() -> questions == 6, Duration.ofMinutes(2));

    primary = successor;

    assertTrue(world.runUntil(() -> caughtUp, Duration.ofSeconds(3)));
  }

  private Machine node(String name, boolean answers) {
    Machine machine = world.add(name);
    Channel.Handler<LogMessage> handler =
        new Channel.Handler<>() {
          @Override
          public void onMessage(Channel<LogMessage> from, LogMessage ask) {
            questions++;
            if (answers) {
              from.send(new LogMessage.Found(ask.tag(), 0, List.of(), new byte[0], 0, ""));
            }
          }

          @Override
          public void onClosed(Channel<LogMessage> closed, Channel.Ending ending, String reason) {}
        };
    new Switchboard(machine.start(), 1, Member.NOBODY)
        .accept(Hello.Purpose.LOGS, LogMessage.CODEC, () -> handler);
    return machine;
  }

  @Override
  public void locate(int partition, Consumer<List<Address>> then) {
    then.accept(List.of(primary.address()));
  }

  @Override
  public void onEntries(int partition, Entries run, byte[] schema) {}

  @Override
  public void onCaughtUp(int partition, PollTime time) {
    caughtUp = true;
  }

  @Override
  public void onBroken(int partition, LogTail.Break cause) {
    throw new AssertionError(cause);
  }
}
