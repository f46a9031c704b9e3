package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.api.Key;
import dev.understudy.api.Read;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepliesTest extends GatewayFixture {
  public interface Serials {
    @Read
    long last(@Key String key);
  }

  RepliesTest() throws IOException {
    super(new StubCluster(Serials.class));
  }

  @ParameterizedTest
  @CsvSource({
    "PING, ''",
    "info, ''",
    "INFO, ''",
    "CLIENT SETINFO LIB-NAME ioredis, ''",
    "CLIENT SETINFO LIB-NAME node-redis, ''",
    "CLIENT SETINFO LIB-NAME jedis-for-javascript, ''",
    "CLIENT SETINFO LIB-NAME jedis, :",
    "CLIENT SETINFO LIB-NAME Lettuce(spring-data-redis), :",
    "CLIENT SETINFO LIB-NAME redis-py, :"
  })
  void aLargeNumberIsAnIntegerOnlyForALibraryThatIsKnownToHoldIt(String opening, String type)
      throws IOException {
    cluster.script = call -> call.returns(out -> out.putSigned(1799406390123148291L));
    RespClient client = connect();
    client.ask(opening);
    assertEquals(type + "1799406390123148291", client.ask("SERIALS.LAST k"));
  }

  @ParameterizedTest
  @CsvSource({
    "9007199254740944, :",
    "-9007199254740944, :",
    "9007199254740945, ''",
    "-9007199254740945, ''",
    "-9223372036854775808, ''"
  })
  void largeIsWhatAParserThatSumsCharactersInADoubleWouldRound(long number, String type)
      throws IOException {
    cluster.script = call -> call.returns(out -> out.putSigned(number));
    assertEquals(type + number, connect().ask("SERIALS.LAST k"));
  }

  @Test
  void halfASurrogatePairKeepsItsThreeBytes() {
    ByteBuf out = Unpooled.buffer();
    Replies.write("a" + (char) 0xD83D, false, 100, out);
    assertEquals("24340d0a61eda0bd0d0a", ByteBufUtil.hexDump(out));
  }
}
