package dev.understudy.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Address;
import dev.understudy.env.Identity;
import dev.understudy.env.Rights;
import dev.understudy.runtime.net.NettyNetwork;
import dev.understudy.runtime.tls.Keys;
import dev.understudy.runtime.tls.TlsMemory;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What callers who stall can make a server hold. */
class HeldInputTest {
  @AutoClose private final Loops loops = new Loops();

  @Test
  void unfinishedHandshakesCloseTheLongestSilent(@TempDir Path keys) throws Exception {
    Keys.generate(keys, List.of("localhost"), Duration.ofDays(1));
    Tls tls = new Tls(keys, Identity.any(Rights.SERVER), new TlsMemory(100 << 10));
    List<EmbeddedChannel> strangers = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      EmbeddedChannel channel = new EmbeddedChannel();
      channel.pipeline().addLast(tls.accept(channel, () -> {}));
      channel.writeInbound(
          Unpooled.directBuffer(16_000).writeMedium(0x160301).writeShort(16_384).writeZero(15_000));
      strangers.add(channel);
    }
    assertEquals(
        List.of(false, false, true, true, true),
        strangers.stream().map(EmbeddedChannel::isOpen).toList());
    strangers.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  @Test
  void aWaitingByteDoesNotKeepTheBufferOfTheFrameBeforeIt() throws Exception {
    Address address = Loops.freeAddress();
    RealEnvironment server = loops.start(address);
    Loops.Heard heard = new Loops.Heard();
    Loops.accept(server, heard);
    int length = 4_000_000;
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket
          .getOutputStream()
          .write(ByteBuffer.allocate(8 + length + 1).putInt(0).putInt(length).array());
      Loops.next(heard.frames);
      Loops.next(heard.frames);
      var pool = (PooledByteBufAllocator) ((NettyNetwork) server.network()).allocator;
      long held = server.call(pool::pinnedDirectMemory).join();
      assertTrue(held < length / 2, held + " bytes are held");
    }
  }
}
