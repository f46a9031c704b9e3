package dev.understudy.runtime.obituary;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Obituaries;
import dev.understudy.runtime.Loop;
import dev.understudy.runtime.OwnThreads;
import dev.understudy.runtime.RuntimeOptions;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One loop's obituaries. They come as datagrams to the number of its TCP port. */
public final class UdpObituaries implements Obituaries {
  private static final int MOST_QUEUED = 64;

  private final Semaphore turns = new Semaphore(MOST_QUEUED);
  private final Loop loop;
  private final RuntimeOptions options;
  private volatile @Nullable DatagramSocket socket;
  public volatile @Nullable ObituaryProcess obituaryProcess;

  public UdpObituaries(Loop loop, RuntimeOptions options) {
    this.loop = loop;
    this.options = options;
  }

  @Override
  public long seal() {
    ObituaryProcess own = obituaryProcess;
    return own == null ? NO_SEAL : own.seal;
  }

  @Override
  public void sendTo(List<Address> readers) {
    ObituaryProcess own = obituaryProcess;
    if (own != null) {
      own.setReaders(this, readers);
    }
  }

  /** A second kind of channel on the loop would throw away Netty's compiled code at a failover. */
  @Override
  public void listen(LongConsumer onEnded) {
    Address own = options.listen();
    if (own == null) {
      return;
    }
    InetSocketAddress address = options.security().bindable(own);
    try {
      DatagramSocket bound = new DatagramSocket(address);
      socket = bound;
      OwnThreads.factory(options.name() + "-obituaries")
          .newThread(() -> receive(bound, onEnded))
          .start();
    } catch (SocketException taken) {
      loop.log(
          Environment.Level.WARN,
          "cannot listen on UDP port %d, so a peer's death will be noticed later: %s"
              .formatted(address.getPort(), taken.getMessage()));
    }
  }

  private void receive(DatagramSocket from, LongConsumer onEnded) {
    byte[] secret = new byte[ObituaryProcess.SECRET_BYTES];
    // Loads the code of the hash now, and not in a failover.
    var unused = ObituaryProcess.sealOf(secret);
    try {
      while (true) {
        from.receive(new DatagramPacket(secret, secret.length));
        long seal = ObituaryProcess.sealOf(secret);
        // Anyone may send datagrams, so a flood of them must not pile up on the loop.
        turns.acquireUninterruptibly();
        loop.execute(
            () -> {
              turns.release();
              onEnded.accept(seal);
            });
      }
    } catch (IOException closed) {
      // Deaths are then noticed by their time-outs.
    }
  }

  public void close() {
    DatagramSocket open = socket;
    if (open != null) {
      open.close();
    }
  }
}
