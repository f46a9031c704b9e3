package dev.understudy.conversion;

import dev.understudy.state.engine.Engine;
import dev.understudy.state.engine.HeapConverter;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.work.Turns;
import dev.understudy.state.work.WorkQueue;

/** What the conversions of a loop's partitions share. */
public final class Converter implements HeapConverter {
  final Host host;
  final Engine engine;
  final WorkQueue queue;

  /** Each holds several copies of a state. With two, one that hangs does not hold up the rest. */
  final Turns replays = new Turns(2);

  final Turns installations = new Turns(16);

  public Converter(Host host, Engine engine) {
    this.host = host;
    this.engine = engine;
    queue = new WorkQueue(host.env(), host.settings().calls().timeNanos(), () -> () -> {});
  }

  @Override
  public Converting takeOver(int partition, LiveState stored, Owner owner) {
    return new Unconverted(this, partition, stored, owner);
  }
}
