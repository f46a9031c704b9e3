package dev.understudy.state.copy;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.CopyProgress;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.wire.Switchboard;
import java.util.List;
import java.util.function.Supplier;

/** The full copies that one node sends and receives. */
public final class Copies {
  /**
   * Starts serving copies.
   *
   * @param ballastBytes modelled state that the emulator charges for in each copy
   */
  public Copies(
      Environment env,
      Switchboard switchboard,
      Snapshots snapshots,
      CopySettings settings,
      long ballastBytes,
      Observer observer) {}

  /**
   * Fetches a partition's state until an import has finished, and then runs {@code done}. A call
   * for a partition that is being fetched replaces the arguments, and keeps what has arrived.
   */
  public void receive(
      int partition,
      long minIndex,
      Supplier<List<Address>> sources,
      boolean urgent,
      Runnable done) {}

  /** Stops fetching a partition, if it is being fetched, and abandons its import. */
  public void cancel(int partition) {}

  /** Takes the latency of a live write. It is cheap enough to call for each. */
  public void observeWriteLatency(long nanos) {}

  /** The copies that are being received, or wait for their turn. */
  public List<CopyProgress> progress() {
    return List.of();
  }
}
