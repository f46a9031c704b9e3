package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.api.Key;
import dev.understudy.api.Read;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class RepliesTest extends GatewayFixture {
  public interface Serials {
    @Read
    long last(@Key String key);
  }

  RepliesTest() throws IOException {
    super(new StubCluster(Serials.class));
  }

  @Test
  void aLibraryThatWouldRoundALongGetsItsDigits() throws IOException {
    cluster.script = call -> call.returns(out -> out.putSigned(1799406390123148291L));
    RespClient client = connect();
    assertEquals(":1799406390123148291", client.ask("SERIALS.LAST k"));
    client.ask("CLIENT SETINFO LIB-NAME ioredis");
    assertEquals("1799406390123148291", client.ask("SERIALS.LAST k"));
  }

  @Test
  void halfASurrogatePairKeepsItsThreeBytes() {
    ByteBuf out = Unpooled.buffer();
    Replies.write("a" + (char) 0xD83D, false, 100, out);
    assertEquals("24340d0a61eda0bd0d0a", ByteBufUtil.hexDump(out));
  }

  @Test
  void soDoesOneThatGivesNoNameAndOpensAsIoredisDoes() throws IOException {
    cluster.script = call -> call.returns(out -> out.putSigned(1799406390123148291L));
    RespClient client = connect();
    client.ask("info");
    assertEquals("1799406390123148291", client.ask("SERIALS.LAST k"));

    client.ask("CLIENT SETINFO LIB-NAME jedis");
    client.ask("info");
    assertEquals(":1799406390123148291", client.ask("SERIALS.LAST k"));
  }

  @Test
  void anInfoThatIsNotSpelledAsByIoredisLeavesLongsAsIntegers() throws IOException {
    cluster.script = call -> call.returns(out -> out.putSigned(1799406390123148291L));
    RespClient client = connect();
    client.ask("INFO");
    assertEquals(":1799406390123148291", client.ask("SERIALS.LAST k"));
  }
}
